package shard

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/split"
	"github.com/sluicedb/sluice/internal/wal"
)

// This file is a member's life before its shard has been split off another; see package split.

// trailPause is the wait before a member tries its parent again.
const trailPause = 200 * time.Millisecond

// errVoid makes a node start afresh.
var errVoid = errors.New("the attempt at a split has been given up")

// youth is how far such a member has come. It is replaced whole.
type youth struct {
	state   string
	attempt uint64
	// trailed is the parent's term whose log it follows, or zero.
	trailed  uint64
	upstream postgres.Upstream
	// server is set while it copies or follows.
	server *postgres.Server
}

// awaitOrigin returns once the node's shard exists. Until then the node is a spare, which keeps no data.
func (n *node) awaitOrigin(ctx context.Context, server *postgres.Server, home *home) (topology.Origin, error) {
	for n.Shard >= n.topology.Current().Founded {
		changed := n.topology.Changed()
		record, err := n.topology.Read(ctx, n.Shard)
		if err != nil {
			return topology.Origin{}, err
		}
		origin := record.Origin
		if split.Discards(origin, home.Attempt) {
			if err := server.Discard(); err != nil {
				return origin, err
			}
			home.Attempt, home.Incarnation = origin.Attempt, 0 // a new split counts those anew
			if err := home.save(); err != nil {
				return origin, err
			}
		}
		if (origin.Forming() || origin.Stage == topology.Done) && n.record().Revision >= record.Revision {
			n.youth.Store(&youth{state: "waiting for the other members", attempt: origin.Attempt})
			return origin, nil
		}
		n.youth.Store(&youth{state: "waiting for a split"})
		select {
		case <-changed:
		case <-ctx.Done():
			return origin, ctx.Err()
		}
	}
	return topology.Origin{}, nil
}

// until returns a context that ends with cause once done, which looks at the topology, says so.
func (n *node) until(ctx context.Context, cause error, done func() bool) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for changed := n.topology.Changed(); !done(); changed = n.topology.Changed() {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
		cancel(cause)
	}()
	return ctx, cancel
}

// trailParent keeps a copy of the parent up to date until the fork, and returns the record from which to elect.
func (n *node) trailParent(ctx context.Context, server *postgres.Server, origin topology.Origin, index int) (election.Record, error) {
	copying, stop := n.until(ctx, nil, func() bool { return n.record().Origin.Stage != topology.Copying })
	defer stop(nil)
	for copying.Err() == nil {
		if err := n.trailTerm(copying, server, origin, index); err != nil && copying.Err() == nil {
			slog.Warn("cannot follow the parent", "parent", origin.Parent, "error", err)
			n.youth.Store(&youth{state: fmt.Sprintf("cannot follow shard %d: %v", origin.Parent, err), attempt: origin.Attempt})
			alarm.Sleep(copying, trailPause)
		}
	}
	shard := n.record()
	if shard.Origin.Attempt != origin.Attempt {
		return election.Record{}, errVoid
	}
	crashpoint.Reach("split-forked")
	record := electionRecord(shard)
	record.Led = true // no lease is to be waited out: this attempt has had no primary
	return record, ctx.Err()
}

// trailTerm follows one primary of the parent, or takes a copy of it.
func (n *node) trailTerm(ctx context.Context, server *postgres.Server, origin topology.Origin, index int) error {
	parent := n.topology.Current().Record(origin.Parent)
	primary, ok := parent.Member(parent.Primary)
	if !ok {
		return errors.New("it has no primary")
	}
	primary = primary.Named(origin.Parent)
	ctx, stop := n.until(ctx, errTermOver, func() bool { return n.topology.Current().Record(origin.Parent).Term != parent.Term })
	defer stop(nil)
	var history wal.History
	if err := n.dialer.Call(ctx, primary.Addr, split.MethodLend, index, &history); err != nil {
		return err
	}
	upstream := postgres.Upstream{Addr: primary.PostgresAddr, Slot: postgres.ChildSlot(index, history.Timeline)}
	at, err := server.Fence(ctx)
	if err == nil && history.Contains(at) {
		following := youth{state: fmt.Sprint("following shard ", origin.Parent), attempt: origin.Attempt}
		err = server.Trail(ctx, upstream, func() {
			attached := following
			attached.trailed, attached.upstream, attached.server = history.Timeline, upstream, server
			n.youth.Store(&attached)
			crashpoint.Reach("split-trailing")
		})
		n.youth.Store(&following)
	}
	if err != nil && !postgres.NeedsCopy(err) {
		return err
	}
	n.youth.Store(&youth{state: fmt.Sprint("copying shard ", origin.Parent), attempt: origin.Attempt, server: server})
	if err := server.Discard(); err != nil {
		return err
	}
	return server.Copy(ctx, upstream)
}

func (n *node) answerChildReplay(ctx context.Context, target split.Target) (none struct{}, err error) {
	y := n.youth.Load()
	if y == nil || y.server == nil || y.attempt != target.Attempt || y.trailed != target.At.Timeline {
		return none, fmt.Errorf("%s does not follow the parent's primary", n.Name)
	}
	return none, y.server.AwaitOwnReplay(ctx, y.upstream, target.At.LSN)
}

func (n *node) answerChildServes(ctx context.Context, target split.Target) (none struct{}, err error) {
	if _, err := n.await(ctx, func(s election.Status) bool { return s.Serving }); err != nil {
		return none, err
	}
	history, err := n.servedHistory()
	if y := n.youth.Load(); err == nil && (y == nil || y.attempt != target.Attempt || !history.Contains(target.At)) {
		err = fmt.Errorf("%s lacks the end of the parent's log", n.Name)
	}
	return none, err
}

// describeYouth adds to a status how far a split has come.
func (n *node) describeYouth(status *Status) {
	y := n.youth.Load()
	if y == nil || n.record().Origin.Stage == topology.Done {
		return
	}
	status.State, status.Forming = y.state, true
	if y.server != nil {
		status.Copied = y.server.CopiedBytes()
	}
}
