package shard

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/election"
)

const (
	// switchTries is how often one switch may stop the shard.
	switchTries = 3
	// followTime is how long a member that was passed over may take to follow the winner.
	followTime = 30 * time.Second
	// replayTime is how far behind the member that is to take over may be.
	replayTime = 5 * time.Second
	// longTransaction is the age from which a transaction is worth waiting for, before a switch ends it.
	longTransaction = time.Second
)

// takeOver makes this member the primary. Load alone can make it too late for the election, so it may ask again.
func (n *node) takeOver(ctx context.Context, _ struct{}) (none struct{}, err error) {
	ctx, cancel := context.WithTimeout(ctx, switchTime)
	defer cancel()
	n.pin()
	defer n.pin()
	for try := 1; ; try++ {
		passedOver, err := n.askForHandover(ctx)
		if !passedOver || try == switchTries || !n.followsAgain(ctx) {
			return none, err
		}
		slog.Warn("asking for the switch again", "error", err)
	}
}

// askForHandover returns when the shard has a new primary. passedOver means that the very next term went to another member.
func (n *node) askForHandover(ctx context.Context) (passedOver bool, err error) {
	before, _ := n.current()
	switch {
	case before.Serving:
		return false, nil
	case !before.CaughtUp || before.Leader == election.ID{}:
		return false, fmt.Errorf("%s has not caught up with a primary", n.Name)
	}
	if err := n.dialer.Call(ctx, n.peer(before.Leader.Index).Addr, methodYield, n.id.Index, &struct{}{}); err != nil {
		return false, err
	}
	after, err := n.await(ctx, func(s election.Status) bool { return s.Serving || s.Term > before.Term && s.Leader != election.ID{} })
	if err != nil || after.Serving {
		return false, err
	}
	return after.Term == before.Term+1, fmt.Errorf("%s was further ahead or quicker, and became the primary instead", n.peer(after.Leader.Index).Name)
}

// followsAgain reports whether this member soon follows a serving primary, with no need to mend its data.
func (n *node) followsAgain(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, followTime)
	defer cancel()
	status, err := n.await(ctx, func(s election.Status) bool {
		return s.Task == election.Follow && s.CaughtUp || s.Task == election.Rejoin || s.Task == election.Copy
	})
	if err != nil || status.Task != election.Follow {
		return false
	}
	for alarm.Sleep(ctx, election.Heartbeat) {
		if winner, err := AskStatus(ctx, n.dialer, n.peer(status.Leader.Index).Addr); err == nil && winner.Primary {
			return true
		}
	}
	return false
}

// prepareHandover does, while the primary still serves, what clients would otherwise wait for.
func (n *node) prepareHandover(ctx context.Context, to int) error {
	// The second round does what came up during the first.
	for range 2 {
		if err := n.postgres.Checkpoint(ctx); err != nil {
			return err
		}
		if err := n.awaitReplay(ctx, to); err != nil {
			return fmt.Errorf("the member is too far behind: %w", err)
		}
	}
	return nil
}

func (n *node) awaitReplay(ctx context.Context, member int) error {
	ctx, cancel := context.WithTimeout(ctx, replayTime)
	defer cancel()
	return n.postgres.AwaitReplay(ctx, member)
}

// awaitLongTransactions returns when none is open, or else false once patience has run out. One that
// holds no backend here counts too, since a new primary could not give it its snapshot.
func (n *node) awaitLongTransactions(ctx context.Context, patience time.Duration) (ended bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		earlier, err := n.service.Oracle().Tick(ctx)
		if err != nil || !rest(ctx, longTransaction) {
			return false
		}
		oldest, _ := n.service.Oracle().Horizon(ctx) // it fails only when ctx ends
		if oldest.Less(earlier) {
			continue
		}
		if open, _ := n.postgres.HasTransactionOlderThan(ctx, longTransaction); !open {
			return ctx.Err() == nil
		}
	}
}
