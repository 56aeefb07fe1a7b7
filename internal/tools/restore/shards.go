package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/meta/topology"
	steps "github.com/sluicedb/sluice/internal/restore"
)

const (
	// shardsAtOnce bounds the calls under way.
	shardsAtOnce = 256
	// maxFailures is how often members may fail to settle. Each failure restarts a PostgreSQL, which may have been killed.
	maxFailures = 3
)

func onAll(ctx context.Context, count int, f func(context.Context, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(shardsAtOnce)
	for i := range count {
		group.Go(func() error { return f(ctx, i) })
	}
	return group.Wait()
}

// restoreShards takes all steps again whenever one is cut short, since a member may have come back empty.
func (j *job) restoreShards(ctx context.Context) error {
	for failures := 0; ; {
		if err := j.await(ctx, j.recovered); err != nil {
			return err
		}
		layout := j.topology.Current()
		if !slices.ContainsFunc(layout.Shards, func(record topology.Shard) bool { return record.Restore.Pending() }) {
			return nil
		}
		renewals, err := j.settle(ctx, layout)
		if err == nil {
			crashpoint.Reach("restore-shared")
			return j.release(ctx, renewals)
		}
		if errors.As(err, new(steps.Failure)) {
			if failures++; failures == maxFailures {
				return err
			}
		}
		j.progress.say("Trying again: %v.", err)
		if err := j.pause(ctx); err != nil {
			return err
		}
	}
}

// recovered has all members recover, and returns how far they are until all have.
// A member that is renewed already takes the part of the first, which may have lost its data.
func (j *job) recovered(ctx context.Context) (lacking string, err error) {
	layout := j.topology.Current()
	j.firsts = make([]int, layout.Founded)
	renewed := make([]bool, layout.Founded)
	var mu sync.Mutex
	var sum tally
	var asks errgroup.Group
	order := steps.Order{Run: j.run, Patience: j.Patience, Measures: j.progress.due()}
	for i, record := range layout.Shards[:layout.Founded] {
		switch {
		case record.Restore.ID != j.plan.ID && record.Restore.Attempt >= j.plan.Attempt:
			err = errOvertaken
		case record.Restore.ID != j.plan.ID:
			lacking = "Waiting for the meta nodes."
		case record.Restore.Done():
			continue
		case len(record.Members) < layout.Replicas && lacking == "":
			lacking = fmt.Sprintf("Waiting for the nodes of shard %d: %d of %d have been started.", i, len(record.Members), layout.Replicas)
		}
		for k, member := range record.Members {
			asks.Go(func() error {
				p, err := steps.Recover.Call(ctx, j.dialer, member.Named(i).Addr, j.plan.ID, order)
				if errors.As(err, new(steps.Failure)) {
					return fmt.Errorf("%s: %w", member.Name, err)
				}
				mu.Lock()
				defer mu.Unlock()
				sum.add(member.Name, p, err)
				if p.Stage == steps.Renewed && (!renewed[i] || k < j.firsts[i]) {
					j.firsts[i], renewed[i] = k, true
				}
				return nil
			})
		}
	}
	if failure := asks.Wait(); failure != nil || err != nil {
		return "", errors.Join(failure, err)
	}
	if !sum.done() {
		lacking = sum.String() + " " + lacking
	}
	return lacking, nil
}

// settle finishes the prepared transactions of the shards that are pending, and renews those.
func (j *job) settle(ctx context.Context, layout *topology.Map) ([]topology.Renewal, error) {
	j.progress.say("All members have reached the point. Finishing the transactions that were prepared.")
	prepared, renewals := make([][]steps.Prepared, layout.Founded), make([]topology.Renewal, layout.Founded)
	onPending := func(f func(context.Context, int) error) error {
		return onAll(ctx, layout.Founded, func(ctx context.Context, i int) error {
			if !layout.Shards[i].Restore.Pending() {
				return nil
			}
			return f(ctx, i)
		})
	}
	// A home's outcome rows do not depend on what it finishes itself, so no shard waits for another's turn.
	err := onPending(func(ctx context.Context, i int) (err error) {
		if prepared[i], err = onMember(ctx, j, i, j.firsts[i], steps.ListPrepared, struct{}{}); err != nil || len(prepared[i]) == 0 {
			return err
		}
		if prepared[i], err = j.judge(ctx, layout, prepared[i]); err != nil {
			return err
		}
		_, err = onMember(ctx, j, i, j.firsts[i], steps.Finish, prepared[i])
		return err
	})
	if err != nil {
		return nil, err
	}
	all := slices.Concat(prepared...)
	committed := slices.DeleteFunc(slices.Clone(all), func(t steps.Prepared) bool { return !t.Committed })
	j.progress.say("Committed: %d. Rolled back: %d. Writing the shards to disk.", len(committed), len(all)-len(committed))
	crashpoint.Reach("restore-settled")
	return renewals, onPending(func(ctx context.Context, i int) (err error) {
		renewals[i], err = j.renew(ctx, i, layout.Shards[i].Members)
		return err
	})
}

// renew returns once all of a shard's members have the same renewal.
func (j *job) renew(ctx context.Context, i int, members []topology.Member) (topology.Renewal, error) {
	source, err := onMember(ctx, j, i, j.firsts[i], steps.Renew, struct{}{})
	if err != nil {
		return source.Renewal, err
	}
	source.Addr = members[j.firsts[i]].Named(i).Addr
	return source.Renewal, onAll(ctx, len(members), func(ctx context.Context, k int) (err error) {
		if k != j.firsts[i] {
			_, err = onMember(ctx, j, i, k, steps.Share, source)
		}
		return err
	})
}

// judge returns the transactions with their homes' answers.
func (j *job) judge(ctx context.Context, layout *topology.Map, list []steps.Prepared) (judged []steps.Prepared, err error) {
	byHome := map[int][]steps.Prepared{}
	for _, t := range list {
		byHome[t.Home] = append(byHome[t.Home], t)
	}
	for home, theirs := range byHome {
		if !layout.Record(home).Restore.Pending() {
			return nil, steps.Failure(fmt.Sprintf("shard %d can no longer tell the outcome of %s: restore again, onto empty nodes", home, theirs[0].Attempt))
		}
		if theirs, err = onMember(ctx, j, home, j.firsts[home], steps.Judge, theirs); err != nil {
			return nil, err
		}
		judged = append(judged, theirs...)
	}
	return judged, nil
}

// onMember has a shard's kth member take a step. That takes as long as the data is large,
// so it is given up only for a member that has been replaced, or no longer answers other calls.
func onMember[Request, Response any](ctx context.Context, j *job, i, k int, step steps.Step[Request, Response], request Request) (Response, error) {
	member := j.topology.Current().Shards[i].Members[k].Named(i)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(askTime):
			}
			asking, stop := context.WithTimeout(ctx, askTime)
			_, err := steps.Recover.Call(asking, j.dialer, member.Addr, j.plan.ID, steps.Order{Run: j.run, Patience: j.Patience})
			if stop(); err != nil {
				cancel(err)
			}
		}
	}()
	response, err := step.Call(ctx, j.dialer, member.Addr, j.plan.ID, request)
	if err != nil {
		err = fmt.Errorf("%s: %w", member.Name, err)
	}
	return response, err
}
