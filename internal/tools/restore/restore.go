// Package restore makes a new cluster of empty nodes from a point in an archive, by the steps of internal/restore.
//
// It keeps nothing itself. What it has decided is in the shards' records, and what members have done is in their directories.
package restore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	steps "github.com/sluicedb/sluice/internal/restore"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/shard"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	// lead is how far the new cluster's clock is set ahead of the old one's, which may still run.
	// The old cluster's ids then always look expired to the new one, whose fences would call them aborted.
	lead = 180 * 24 * time.Hour
	// pollInterval is the time between two looks at what the command waits for, and askTime bounds one.
	pollInterval, askTime = 50 * time.Millisecond, 3 * time.Second
	// noteTime bounds the wait for the meta nodes of a run that has failed.
	noteTime = 30 * time.Second
)

// Latest is a moment after every point.
var Latest = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// Source says what to restore.
type Source struct {
	Archive archive.Dir
	Moment  time.Time
	// Patience is for how long an object store may fail a read, once the restore has begun.
	Patience time.Duration
	// Progress, if set, gets lines for the operator.
	Progress io.Writer
}

// Target is a cluster whose nodes are empty, or have been left by an earlier run. They need not be running yet.
type Target struct {
	Meta   []string
	Secret secret.Secret
}

// Run returns the time of the point once every shard serves, and the connection strings of the gateways that do.
// It waits for nodes that are away.
//
// It goes on with the point of an interrupted run that had the same archive and moment. Otherwise it begins anew, unless a shard has served.
func Run(ctx context.Context, source Source, target Target) (at time.Time, dsns []string, err error) {
	j := &job{Source: source, Target: target, check: func() error { return nil }}
	err = j.restore(ctx, j.awaitShards, j.awaitGateways)
	return j.plan.Time, j.dsns, err
}

// restore lets all shards hold their first elections, and then takes some further steps.
func (j *job) restore(ctx context.Context, further ...step) (err error) {
	if j.label, err = j.Archive.Label(); err != nil {
		return err
	}
	if j.label.Cluster == shard.ClusterID(j.Secret) {
		return errors.New("that is the secret of the archive's own cluster, whose nodes could then join the new one: make another with `sluice secret`")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	j.run, j.progress, j.dialer = rand.Text(), progress{out: j.Progress, at: time.Now()}, link.NewDialer(j.Secret)
	defer j.dialer.Close()
	j.topology = topology.NewClient(j.Meta, j.dialer)
	go j.topology.Run(ctx) //nolint:errcheck // it returns only nil
	for _, step := range append([]step{j.awaitMeta, j.begin, j.advanceClock, j.restoreShards}, further...) {
		if err := step(ctx); errors.As(err, new(steps.Failure)) {
			return errors.Join(err, j.noteRefusal(ctx))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// noteRefusal keeps a later run from taking this one's point for the latest.
func (j *job) noteRefusal(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, noteTime)
	defer cancel()
	return j.change(ctx, 0, func(_ int, record *topology.Shard) error {
		if record.Restore.ID != j.plan.ID {
			return errOvertaken
		}
		record.Restore.Refused = true
		return nil
	})
}

type step func(context.Context) error

// job is one run of the command.
type job struct {
	Source
	Target
	// check ends any wait with its error.
	check    func() error
	label    archive.Label
	dialer   *link.Dialer
	topology *topology.Client
	run      string
	progress progress
	// plan is shard 0's, once the restore has begun.
	plan topology.Restore
	// firsts has the place of the member that settles each shard.
	firsts []int
	dsns   []string
}

// await polls until lacking returns no line for the operator, or an error.
func (j *job) await(ctx context.Context, lacking func(context.Context) (string, error)) error {
	for {
		due := j.progress.due()
		asking, cancel := context.WithTimeout(ctx, askTime)
		line, err := lacking(asking)
		if cancel(); line == "" || err != nil {
			return err
		}
		if due {
			j.progress.say("%s", line)
		}
		if err := j.pause(ctx); err != nil {
			return err
		}
	}
}

func (j *job) pause(ctx context.Context) error {
	if !alarm.Sleep(ctx, pollInterval+time.Duration(len(j.topology.Current().Shards))*time.Millisecond) {
		return fmt.Errorf("%w: run the same command again to go on", context.Cause(ctx))
	}
	return j.check()
}

// awaitMeta tells an operator who has started nothing yet what the point needs.
func (j *job) awaitMeta(ctx context.Context) error {
	line := "Waiting for the meta nodes."
	// An earlier run's point may be the one to go on with, so a failure counts only later.
	if point, err := j.Archive.Find(j.Moment); err == nil {
		line += fmt.Sprintf(" The point needs `shards: %d`, and PostgreSQL %d.", len(point.Shards), j.label.Postgres)
	}
	return j.await(ctx, func(context.Context) (string, error) {
		if j.topology.Current().Revision == 0 {
			return line, nil
		}
		return "", nil
	})
}

// begin leaves the same restore in every shard's record.
func (j *job) begin(ctx context.Context) (err error) {
	records := make([]topology.Shard, j.topology.Current().Founded)
	if err := onAll(ctx, len(records), func(ctx context.Context, i int) (err error) {
		records[i], err = j.topology.Read(ctx, i)
		return err
	}); err != nil {
		return err
	}
	last := records[0].Restore
	differs := func(record topology.Shard) bool { return record.Restore.ID != last.ID }
	same := last.Archive == j.Archive && last.Asked.Equal(j.Moment) && !slices.ContainsFunc(records, differs)
	used := slices.ContainsFunc(records, func(record topology.Shard) bool { return !record.Unused() })
	if same && (used || !last.Refused) {
		return j.resume(last)
	} else if used {
		return errUsed
	}
	point, err := j.Archive.Find(j.Moment)
	if err != nil {
		return err
	} else if same && point.Time.Equal(last.Time) {
		return j.resume(last)
	}
	if len(point.Shards) != len(records) {
		return fmt.Errorf("the point at %s needs `shards: %d`, and the meta nodes have %d: stop all nodes, and start them anew on empty directories",
			archive.Stamp(point.Time), len(point.Shards), len(records))
	}
	clock := timestamp.Timestamp{Tick: point.Tick}.Elapsed() + max(time.Since(point.Time), 0) + lead
	if (clock + 2*txid.SeriesLife).Seconds() > math.MaxInt32 {
		return errors.New("this cluster descends from so many restores that its transaction ids have run out")
	}
	j.plan = topology.Restore{
		ID: rand.Text(), Attempt: last.Attempt + 1, Archive: j.Archive, Asked: j.Moment, Time: point.Time, Postgres: j.label.Postgres, Clock: clock,
	}
	j.progress.say("Restoring the point at %s.", archive.Stamp(point.Time))
	return j.changeAll(ctx, func(i int, record *topology.Shard) error {
		switch {
		case !record.Unused():
			return errUsed
		case record.Restore.Attempt >= j.plan.Attempt && record.Restore.ID != j.plan.ID:
			return errOvertaken
		}
		record.Restore = j.plan
		record.Restore.Place = point.Shards[i]
		return nil
	}, func() { crashpoint.Reach("restore-begun") })
}

func (j *job) resume(plan topology.Restore) error {
	j.plan = plan
	j.progress.say("Going on with the restore of the point at %s.", archive.Stamp(plan.Time))
	return nil
}

var (
	errUsed = errors.New("this cluster has already run, and a restore makes a new one: " +
		"start other nodes on empty directories, the meta nodes too, and the shard nodes with --await-restore")
	errOvertaken = errors.New("another restore of this cluster has begun")
)

// changeAll changes every shard's record. Shard 0's comes first, and so decides between two commands.
func (j *job) changeAll(ctx context.Context, change func(int, *topology.Shard) error, between func()) error {
	if err := j.change(ctx, 0, change); err != nil {
		return err
	}
	between()
	return onAll(ctx, j.topology.Current().Founded-1, func(ctx context.Context, i int) error { return j.change(ctx, i+1, change) })
}

func (j *job) change(ctx context.Context, i int, change func(int, *topology.Shard) error) error {
	record, err := j.topology.Read(ctx, i)
	for swapped := false; err == nil && !swapped; {
		if err = change(i, &record); err == nil {
			record, swapped, err = j.topology.Swap(ctx, i, record)
		}
	}
	return err
}

// advanceClock puts the new cluster's ticks above the old one's.
func (j *job) advanceClock(ctx context.Context) error {
	try := 0
	return j.await(ctx, func(ctx context.Context) (string, error) {
		addrs := j.topology.Metas()
		if try++; oracle.Advance(ctx, j.dialer, addrs[try%len(addrs)], uint64(j.plan.Clock.Microseconds())) != nil {
			return "Waiting for the meta nodes.", nil
		}
		return "", nil
	})
}

// release lets the shards hold elections. Served keeps one from starting with data that has not been renewed.
func (j *job) release(ctx context.Context, renewals []topology.Renewal) error {
	return j.changeAll(ctx, func(i int, record *topology.Shard) error {
		if record.Restore.ID != j.plan.ID {
			return errOvertaken
		}
		if record.Restore.Pending() {
			record.Restore.Renewal, record.Term, record.Served = renewals[i], renewals[i].Timeline, renewals[i].Timeline
		}
		return nil
	}, func() { crashpoint.Reach("restore-released") })
}
