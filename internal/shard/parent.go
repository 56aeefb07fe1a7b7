package shard

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/split"
	"github.com/sluicedb/sluice/internal/wal"
)

// This file is a primary's part in the split of its shard; see package split.

const childInterval = time.Second

// parenting is what a node keeps for that.
type parenting struct {
	// history is that of the last term that it served.
	history atomic.Pointer[wal.History]
	// lent says that WAL may be kept for a child.
	lent atomic.Bool
}

func (n *node) registerSplit(mux *link.Mux) {
	link.HandleCall(mux, split.MethodState, func(ctx context.Context, _ struct{}) (split.State, error) { return n.service.SplitState(ctx) })
	link.HandleCall(mux, split.MethodEnd, n.answerEnd)
	link.HandleCall(mux, split.MethodLend, n.answerLend)
	link.HandleCall(mux, split.MethodReplay, n.answerChildReplay)
	link.HandleCall(mux, split.MethodServe, n.answerChildServes)
}

func (n *node) servedHistory() (*wal.History, error) {
	status, _ := n.current()
	if history := n.parenting.history.Load(); status.Serving && history != nil && history.Timeline == status.Term {
		return history, nil
	}
	return nil, errors.New("this node is not the shard's primary")
}

func (n *node) answerEnd(ctx context.Context, _ struct{}) (wal.Position, error) {
	history, err := n.servedHistory()
	log := n.leadingLog()
	if err != nil || log == nil {
		return wal.Position{}, errors.Join(err, errTermOver)
	}
	if err := log.Sync(ctx); err != nil {
		return wal.Position{}, err
	}
	at := wal.Position{System: history.System, Timeline: history.Timeline, LSN: log.Durable()}
	// That may lie within a record, which replay passes only once the rest is flushed.
	return at, log.Sync(ctx)
}

func (n *node) answerLend(ctx context.Context, index int) (wal.History, error) {
	history, err := n.servedHistory()
	if err != nil {
		return wal.History{}, err
	}
	if _, _, ok := n.child(); !ok || index < 0 || index >= election.MaxMembers {
		return wal.History{}, split.ErrNone
	}
	defer n.parenting.lent.Store(true)
	return *history, n.postgres.Reserve(ctx, postgres.ChildSlot(index, history.Timeline).Member, history.Timeline)
}

// child returns the shard that is being split off this one, as last heard.
func (n *node) child() (number int, record topology.Shard, ok bool) {
	layout := n.topology.Current()
	number = layout.Settled()
	record = layout.Record(number)
	return number, record, record.Origin.Forming() && record.Origin.Parent == n.Shard
}

// tendChild settles each attempt at a split, and lets its WAL go, until the term ends.
func (n *node) tendChild(ctx context.Context, term uint64) {
	for ctx.Err() == nil {
		changed := n.topology.Changed()
		number, record, forming := n.child()
		var err error
		if forming && record.Origin.Stage == topology.Forked {
			err = n.settle(ctx, number, record)
		} else if n.parenting.lent.Swap(false) {
			if err = n.postgres.ReleaseChildren(ctx, term, !forming); forming || err != nil {
				n.parenting.lent.Store(true)
			}
		}
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot see to a split", "child", number, "error", err)
		}
		var again <-chan time.Time
		if forming || err != nil {
			again = time.After(childInterval)
		}
		select {
		case <-changed:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// settle writes down whether a forked child's split has committed. If the record has changed since it was read, it does nothing.
func (n *node) settle(ctx context.Context, child int, record topology.Shard) error {
	state, err := n.service.SplitState(ctx)
	if err != nil {
		return err
	}
	crashpoint.Reach("split-decided")
	committed := state.Shards > child
	_, swapped, err := n.topology.Swap(ctx, child, split.Settle(record, committed))
	if swapped {
		slog.Info("split settled", "child", child, "committed", committed)
	}
	return err
}
