package shard

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/placement"
	"github.com/sluicedb/sluice/internal/shard/election"
)

// The primary of shard 0 spreads all primaries, so that no two plans cross. It keeps no plan from one round to the next.
const (
	methodSuccessors = "member.successors"
	methodMove       = "member.move"
	methodResume     = "member.resume"

	spreadInterval = 2 * time.Second
	// askTime bounds the questions of a round.
	askTime = 5 * time.Second
	// returnPatience is how long a plan waits for a member that it would give a primary.
	returnPatience = 45 * time.Second
	// pinTime is how long a primary stays where an operator has put it.
	pinTime = time.Minute
)

func siteOf(m topology.Member) placement.Site {
	_, addr := link.SplitNamed(m.Addr)
	return placement.SiteOf(addr, m.Zone)
}

// spread runs until ctx ends.
func (n *node) spread(ctx context.Context) {
	var even int64
	// unevenSince is zero while the spread is even, or this member does not plan.
	var unevenSince time.Duration
	var relief placement.Relief
	var surveyedAt time.Duration
	for rest(ctx, spreadInterval) {
		if status, _ := n.current(); !status.Serving {
			unevenSince, surveyedAt, relief = 0, 0, placement.Relief{}
			continue
		}
		if now := alarm.Now(); surveyedAt == 0 || now >= surveyedAt+surveyInterval {
			surveyedAt = now
			n.relieve(ctx, &relief)
		}
		layout := n.topology.Current()
		if layout.Revision == even {
			continue
		}
		shards, addrs := servedShards(layout)
		if placement.Even(shards) {
			even = layout.Revision
		}
		if relief.Restrict(shards); layout.Revision == even || placement.Even(shards) {
			unevenSince = 0
			n.patience.End()
			continue
		}
		unevenSince = cmp.Or(unevenSince, alarm.Now())
		n.askSuccessors(ctx, shards, addrs)
		// Moves that only make do without some member would be undone when that is back.
		if moves := placement.Plan(shards); len(moves) > 0 && (placement.Settles(shards, moves) || alarm.Now() > unevenSince+returnPatience) {
			var order moveOrder
			order.Patience, order.Insists = n.patience.Round(alarm.Now())
			round := placement.FirstRound(shards, moves)
			n.briefSuccessor(ctx, round, addrs)
			n.makeMoves(ctx, methodMove, order, round, addrs)
		}
	}
}

// briefSuccessor tells the member that a round makes the planner, if there is one, how long the rounds have waited.
func (n *node) briefSuccessor(ctx context.Context, round []placement.Move, addrs []string) {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	if i := slices.IndexFunc(round, func(m placement.Move) bool { return addrs[m.Shard] == n.peer(n.id.Index).Addr }); i >= 0 {
		_ = n.dialer.Call(ctx, n.peer(round[i].To).Addr, methodResume, n.patience.Waited(alarm.Now()), &struct{}{}) // or else it waits anew
	}
}

func (n *node) answerResume(_ context.Context, waited time.Duration) (none struct{}, _ error) {
	n.patience.Resume(alarm.Now(), waited)
	return none, nil
}

// servedShards returns the shards that have primaries, as if every standby could take over, and the primaries' addresses.
func servedShards(layout *topology.Map) (shards []placement.Shard, addrs []string) {
	for number, record := range layout.Shards[:layout.Settled()] {
		primary, ok := record.Member(record.Primary)
		if !ok {
			continue
		}
		var shard placement.Shard
		for i, member := range record.Members {
			shard.Members = append(shard.Members, siteOf(member))
			if member == primary {
				shard.Primary = i
			} else {
				shard.Able = append(shard.Able, i)
			}
		}
		shards = append(shards, shard)
		addrs = append(addrs, primary.Named(number).Addr)
	}
	return shards, addrs
}

func (n *node) askSuccessors(ctx context.Context, shards []placement.Shard, addrs []string) {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	var asking sync.WaitGroup
	for i := range shards {
		asking.Go(func() {
			var able []int
			_ = n.dialer.Call(ctx, addrs[i], methodSuccessors, struct{}{}, &able) // a primary that does not answer stays
			shards[i].Able = slices.DeleteFunc(shards[i].Able, func(member int) bool { return !slices.Contains(able, member) })
		})
	}
	asking.Wait()
}

// moveOrder asks a primary to hand over once no long transaction is open. If one outlasts the Patience, it stays unless the order Insists.
type moveOrder struct {
	To       int
	Patience time.Duration
	Insists  bool
}

// makeMoves gives each the same order but for its To, and returns when all have ended.
func (n *node) makeMoves(ctx context.Context, method string, order moveOrder, moves []placement.Move, addrs []string) {
	ctx, cancel := context.WithTimeout(ctx, switchTime)
	defer cancel()
	makeMove := func(move placement.Move) {
		if err := n.dialer.Call(ctx, addrs[move.Shard], method, moveOrder{move.To, order.Patience, order.Insists}, &struct{}{}); err != nil {
			slog.Info("a primary was not moved", "addr", addrs[move.Shard], "error", err)
		}
	}
	var moving sync.WaitGroup
	for _, move := range moves {
		if addrs[move.Shard] == n.peer(n.id.Index).Addr {
			// This one makes another node the planner, which must not begin while moves are under way.
			defer makeMove(move)
		} else {
			moving.Go(func() { makeMove(move) })
		}
	}
	moving.Wait()
}

// answerSuccessors returns the standbys to which this primary would hand over for the sake of an even spread.
func (n *node) answerSuccessors(ctx context.Context, _ struct{}) (able []int, _ error) {
	n.mu.Lock()
	stays := !n.status.Serving || alarm.Now() < n.pinnedUntil || n.member.Rejoining()
	n.mu.Unlock()
	if stays {
		return nil, nil
	}
	var own placement.Pace
	var measuring sync.WaitGroup
	measuring.Go(func() { own = n.pace(ctx) })
	offers := n.offers(ctx)
	measuring.Wait()
	for i, pace := range offers {
		if pace.AboutAsQuickAs(own) {
			able = append(able, i)
		}
	}
	return able, nil
}

func (n *node) answerMove(ctx context.Context, order moveOrder) (none struct{}, _ error) {
	return none, n.moveTo(ctx, order, func() error { return nil })
}

// moveTo waits for long transactions and hands over to a standby, unless there is an objection at the last moment.
func (n *node) moveTo(ctx context.Context, order moveOrder, objection func() error) error {
	to := order.To
	if !n.canYield(to) {
		return errors.New("the member cannot take over")
	}
	// A checkpoint may take long, and should not use up a pause between exports.
	if err := n.postgres.Checkpoint(ctx); err != nil {
		return err
	}
	if !n.awaitLongTransactions(ctx, order.Patience) && !order.Insists {
		return errors.New("a long transaction is open")
	}
	if err := objection(); err != nil {
		return err
	}
	if able, _ := n.answerSuccessors(ctx, struct{}{}); !slices.Contains(able, to) {
		return errors.New("the member can no longer take over")
	}
	slog.Info("handing over, to spread the primaries", "successor", n.peer(to).Name)
	if _, err := n.yield(ctx, to); err != nil {
		return err
	}
	// A plan that missed this shard would be made for the wrong counts.
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	_, err := n.await(ctx, func(s election.Status) bool { return s.Serving || s.Task == election.Follow && s.CaughtUp })
	return err
}

func (n *node) pin() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.pinnedUntil = alarm.Now() + pinTime
}

// setBack keeps primaries from being moved to this member for a while.
func (n *node) setBack(wait time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.setbacks.Add(time.Now(), wait)
}

// welcomesPrimary reports whether this standby is in no trouble, and has been in none lately.
func (n *node) welcomesPrimary() bool {
	if n.needs().any() != nil {
		return false
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.status.Task == election.Follow && n.status.CaughtUp && n.collation == "" && n.setbacks.Over(time.Now())
}
