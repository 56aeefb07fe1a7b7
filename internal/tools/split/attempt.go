package split

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	steps "github.com/sluicedb/sluice/internal/split"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// transact runs the split's transaction.
func (j *job) transact(ctx context.Context, fork func(txid.Key) error) error {
	return j.asGateway(ctx, func(r *ddl.Runner, cluster *shards.Cluster, now timestamp.Timestamp) error {
		review := func(one, two *catalog.Catalog) error { return j.review(ctx, cluster, one, two) }
		return r.Split(ctx, now, j.Shard, j.Child, review, fork)
	})
}

// asGateway runs work for which this process is a gateway with one session.
func (j *job) asGateway(ctx context.Context, work func(*ddl.Runner, *shards.Cluster, timestamp.Timestamp) error) error {
	budget, err := boundary.NewBudget(boundary.Config{})
	if err != nil {
		return err
	}
	defer budget.Close()
	var background sync.WaitGroup
	defer background.Wait()
	links, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	cluster, clock := shards.New(j.topology, j.Secret), oracle.NewClient(j.topology.Metas(), j.dialer)
	background.Go(func() { cluster.Run(links) })
	background.Go(func() { _ = clock.Run(links) }) // it returns only nil
	txns := txn.NewManager(txn.Config{Shards: cluster, Oracle: clock, Budget: budget, Gate: admit.NewGate(budget, j.Child, 0)})
	now, err := clock.Tick(ctx)
	if err != nil {
		return err
	}
	return work(ddl.NewRunner(txns), cluster, now)
}

// rehearse runs the transaction up to the fork, so that a split that would be refused copies nothing.
func (j *job) rehearse(ctx context.Context) error {
	if err := j.transact(ctx, func(txid.Key) error { return errors.New("rehearsed") }); refused(err) {
		return explain(err)
	}
	return ctx.Err()
}

// attempt tries to commit the split. The record is Copying, and its members have all but caught up.
func (j *job) attempt(ctx context.Context, record topology.Shard) error {
	var sealed time.Time
	err := j.transact(ctx, func(transaction txid.Key) error {
		// The schema's lock may have taken long to get.
		if _, err := j.replay(ctx, record); err != nil {
			return err
		}
		sealed = time.Now()
		return j.fork(ctx, record, transaction)
	})
	if sealed.IsZero() {
		return err
	}
	j.Pause = max(j.Pause, time.Since(sealed))
	if err != nil {
		j.failures++
		return err
	}
	crashpoint.Reach("split-committed")
	j.progress.say("Shard %d serves. Writes to shard %d paused for %.2f s.", j.Child, j.Shard, time.Since(sealed).Seconds())
	return nil
}

// fork seals the parent, and returns once the child serves with all of its data.
func (j *job) fork(ctx context.Context, record topology.Shard, transaction txid.Key) error {
	ctx, cancel := context.WithTimeout(ctx, steps.SealLimit)
	defer cancel()
	if err := j.askPrimary(ctx, j.Shard, steps.MethodSeal, steps.Seal{Transaction: transaction, Child: j.Child}, &struct{}{}); err != nil {
		return err
	}
	target, err := j.replay(ctx, record)
	if err != nil {
		return err
	}
	crashpoint.Reach("split-replayed")
	if _, swapped, err := j.topology.Swap(ctx, j.Child, steps.Fork(record, target.At)); !swapped {
		return errors.Join(err, fmt.Errorf("the record of shard %d has changed", j.Child))
	}
	serves := make(chan error, len(record.Members))
	for _, member := range record.Members {
		go func() {
			serves <- j.dialer.Call(ctx, member.Named(j.Child).Addr, steps.MethodServe, target, &struct{}{})
		}()
	}
	for range record.Members {
		if err = <-serves; err == nil {
			crashpoint.Reach("split-serving")
			return nil
		}
	}
	return fmt.Errorf("shard %d did not begin to serve: %w", j.Child, err)
}

// replay returns once all the child's members have replayed all that the parent had logged before the call.
func (j *job) replay(ctx context.Context, record topology.Shard) (steps.Target, error) {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	target := steps.Target{Attempt: record.Origin.Attempt}
	if err := j.askPrimary(ctx, j.Shard, steps.MethodEnd, struct{}{}, &target.At); err != nil {
		return target, err
	}
	replaying, ctx := errgroup.WithContext(ctx)
	for _, member := range record.Members {
		replaying.Go(func() error {
			return j.dialer.Call(ctx, member.Named(j.Child).Addr, steps.MethodReplay, target, &struct{}{})
		})
	}
	return target, replaying.Wait()
}
