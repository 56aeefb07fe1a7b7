package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/trace"
)

// lockedPatience is how long a replayable attempt keeps its locks while it waits for another shard.
const lockedPatience = 250 * time.Millisecond

// Send starts a batch. The caller must Close the Run.
func (t *Txn) Send(b Batch) (*Run, error) {
	if t.core.Doomed() {
		return nil, attempt.ErrFailed
	}
	r := t.newRun(b)
	if len(b.Statements) == 0 {
		return r, nil
	}
	t.mu.Lock()
	t.chain.extend(time.Since(epoch))
	t.mu.Unlock()
	// Each wait comes while the attempt holds the least.
	if cluster := t.manager.config.Shards; cluster.Far() && t.manager.config.Gate.Congested() {
		cluster.Space(t.manager.convoys.spacing(t.chain.sentAt))
	} else {
		cluster.Space(0)
		t.awaitConvoy(&r.core.Batch)
	}
	err := t.link(&r.core.Batch)
	if err == nil {
		err = t.makeWayFor(&r.core.Batch)
	}
	if err == nil {
		err = t.announce(&r.core.Batch)
	}
	if err == nil && !t.Started() && r.core.Runs() {
		err = t.open(r)
	}
	if err == nil {
		err = t.order(&r.core.Batch)
	}
	if errors.Is(err, admit.ErrCongested) {
		t.reuse.takeBack(r)
	}
	if err != nil {
		return nil, t.fail(err)
	}
	err = t.do(func() error {
		r.core.Alone = len(t.active) == 0
		return t.core.Send(&r.core)
	})
	if err != nil {
		return nil, err
	}
	t.active = append(t.active, r)
	return r, nil
}

func (t *Txn) newRun(b Batch) *Run {
	r := t.reuse.take()
	r.txn = t
	r.core.Batch, r.core.Owner = b, r
	r.results, r.answers = r.oneResult[:], r.oneAnswer[:0]
	if len(b.Statements) != 1 {
		r.results = make([]result, len(b.Statements))
	}
	for i := range r.results {
		r.results[i].backlog = t.manager.config.Budget.NewQueue()
	}
	return r
}

func laneFor(bulk bool) shards.Lane {
	if bulk {
		return shards.Bulk
	}
	return shards.Short
}

// link makes sure of the links that a batch needs.
func (t *Txn) link(b *Batch) error {
	cluster, lane := t.manager.config.Shards, laneFor(b.Flags.Has(shardwire.Bulk))
	var missing []int
	for _, parts := range [][]Statement{b.Statements, b.Later} {
		for i := range parts {
			shard := parts[i].Shard
			if shard < 0 || shard >= topology.MaxShards {
				return sqlerr.New(sqlerr.CodeInternal, "there is no shard %d", shard)
			}
			if cluster.Linked(shard, lane) == nil && !slices.Contains(missing, shard) {
				missing = append(missing, shard)
			}
		}
	}
	return t.connect(lane, missing)
}

// connect opens links to the given shards, holding the work through a failover.
func (t *Txn) connect(lane shards.Lane, missing []int) error {
	if missing == nil {
		return nil
	}
	t.mu.Lock()
	t.configure()
	limit, locked := t.core.Patience(), t.core.HasStreams() && t.replayable
	lost := t.core.Lost(missing)
	t.unlock()
	if lost != nil {
		return lost
	}
	if locked {
		limit = lockedPatience
	}
	defer t.waited(trace.Failover, missing[0], time.Now())
	t.place.WaitsFor(missing[0])
	return t.block(limit, func(ctx context.Context) error {
		var dialing errgroup.Group
		for _, shard := range missing {
			t.manager.config.Shards.Conduct(shard).Asked(shards.Now())
			dialing.Go(func() error {
				_, err := t.manager.config.Shards.Link(ctx, shard, lane)
				switch {
				case err != nil && locked:
					return attempt.ShardLost(shard, "no primary answers")
				case err != nil:
					return attempt.FinalRestart(err.Error())
				case lane == shards.Short:
					t.manager.config.Gate.Excuse()
				}
				return nil
			})
		}
		dialed := make(chan error, 1)
		go func() { dialed <- dialing.Wait() }()
		for {
			if err := t.makeWay(missing...); err != nil {
				return err
			}
			select {
			case err := <-dialed:
				return err
			case <-t.wake:
			}
		}
	})
}
