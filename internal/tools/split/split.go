// Package split drives the steps of package internal/split on a running cluster.
//
// It keeps no state of its own. If it dies the cluster serves on, and the same command goes on from where things stand.
package split

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
	steps "github.com/sluicedb/sluice/internal/split"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
)

const (
	// metaTime is how long the meta nodes may take to answer at first.
	metaTime = 30 * time.Second
	// askTime bounds one question about progress.
	askTime = 10 * time.Second
	// lookPause is the time between two of them.
	lookPause = 100 * time.Millisecond
	// recruitPause keeps a node that cannot run from being started in a tight loop.
	recruitPause = 3 * time.Second
	// maxBackoff is the longest wait after an attempt that held writes back in vain.
	maxBackoff = 30 * time.Second
)

// Options describe a split.
type Options struct {
	Meta   []string
	Secret secret.Secret
	Shard  int
	// Force lets the first split go ahead although stored code or views may then be refused.
	Force bool
	// Progress gets a line whenever there is news.
	Progress io.Writer
	// Recruit, if set, starts those of the new shard's nodes that are down. Otherwise the operator does.
	Recruit func(child int) error
}

// Result describes a finished split.
type Result struct {
	Child int
	// Pause is the longest that this run held the shard's writes back.
	Pause time.Duration
}

// job is one run of the command.
type job struct {
	Options
	Result
	dialer    *link.Dialer
	topology  *topology.Client
	progress  progress
	recruited time.Time
	// failures counts the attempts that sealed the parent in vain.
	failures int
	// lagging counts the looks that found the members too far behind.
	lagging int
}

func start(ctx context.Context, o Options) (j *job, stop func(), err error) {
	ctx, cancel := context.WithCancel(ctx)
	j = &job{Options: o, dialer: link.NewDialer(o.Secret), progress: progress{out: o.Progress}}
	j.topology = topology.NewClient(o.Meta, j.dialer)
	go j.topology.Run(ctx) //nolint:errcheck // it returns only nil
	stop = func() {
		cancel()
		j.dialer.Close()
	}
	waiting, cancelWait := context.WithTimeout(ctx, metaTime)
	defer cancelWait()
	if _, err = j.topology.Await(waiting); err == nil {
		err = j.topology.Current().Level.Admit()
	}
	if err != nil {
		stop()
	}
	return j, stop, err
}

// Run splits a shard, or finishes a split of it that was interrupted, and returns once both halves serve all statements.
func Run(ctx context.Context, o Options) (Result, error) {
	j, stop, err := start(ctx, o)
	if err != nil {
		return Result{}, err
	}
	defer stop()
	if err := j.begin(ctx); err != nil {
		return j.Result, err
	}
	crashpoint.Reach("split-begun")
	err = j.commit(ctx)
	if err == nil {
		err = j.finish(ctx)
	}
	if err != nil && !errors.Is(err, errAbandoned) {
		err = fmt.Errorf("%w\nThe cluster serves on. Finish with `sluice split %d`, or give up with `sluice split %[2]d --abandon`", err, j.Shard)
	}
	return j.Result, err
}

// latest returns the record of the last split if no run has seen that through, and else the next free one.
func (j *job) latest(ctx context.Context) (topology.Shard, error) {
	layout := j.topology.Current()
	for j.Child = max(layout.Settled()-1, layout.Founded); ; j.Child++ {
		record, err := j.topology.Read(ctx, j.Child)
		origin := record.Origin
		if err != nil || origin.Stage != topology.Done || origin.Parent == j.Shard && !origin.Reported {
			return record, err
		}
	}
}

// begin finds or makes the child's record.
func (j *job) begin(ctx context.Context) error {
	for {
		record, err := j.latest(ctx)
		if err != nil {
			return err
		}
		if j.Shard < 0 || j.Shard >= j.Child {
			return fmt.Errorf("there is no shard %d: the cluster has shards 0 to %d", j.Shard, j.Child-1)
		}
		if origin := record.Origin; origin.Parent == j.Shard && (origin.Forming() || origin.Stage == topology.Done) {
			j.progress.say("Going on with the split of shard %d into shards %[1]d and %d.", j.Shard, j.Child)
			return nil
		}
		if record, err = steps.Begin(record, j.Shard); err != nil {
			return err
		}
		if err := j.rehearse(ctx); err != nil {
			return err
		}
		if _, swapped, err := j.topology.Swap(ctx, j.Child, record); swapped || err != nil {
			j.progress.say("Splitting shard %d into shards %[1]d and %d.", j.Shard, j.Child)
			return err
		}
	}
}

var errAbandoned = errors.New("the split has been abandoned")

// commit makes attempts until the record says that one has committed.
func (j *job) commit(ctx context.Context) error {
	for {
		record, err := j.topology.Read(ctx, j.Child)
		if err != nil {
			return err
		}
		pause := lookPause
		switch origin := record.Origin; {
		case origin.Stage == topology.Abandoned || origin.Parent != j.Shard:
			return errAbandoned
		case origin.Stage == topology.Done:
			return nil
		case origin.Stage == topology.Forked:
			pause /= 10
		case j.caughtUp(ctx, record):
			err = j.attempt(ctx, record)
		default:
			if err := j.recruit(); err != nil {
				return err
			}
		}
		if refused(err) {
			return explain(err)
		} else if err != nil && ctx.Err() == nil {
			pause = min(time.Second<<min(j.failures, 5)/2, maxBackoff)
			j.progress.say("An attempt failed, and will be repeated: %v.", err)
		}
		if !alarm.Sleep(ctx, pause) {
			return context.Cause(ctx)
		}
	}
}

func (j *job) recruit() error {
	if j.Recruit == nil || time.Since(j.recruited) < recruitPause {
		return nil
	}
	j.recruited = time.Now()
	return j.Recruit(j.Child)
}

func refused(err error) bool { return err != nil && sqlerr.From(err).Code == sqlerr.CodeUnsupported }

func explain(refusal error) error {
	e := sqlerr.From(refusal)
	return fmt.Errorf("%s. %s", e.Message, e.Hint)
}

// finish waits until both halves have deleted each other's rows, and notes that the split has been seen through.
func (j *job) finish(ctx context.Context) error {
	for !j.swept(ctx) {
		if err := j.recruit(); err != nil {
			return err
		}
		if !alarm.Sleep(ctx, lookPause) {
			return context.Cause(ctx)
		}
	}
	crashpoint.Reach("split-swept")
	end := func(r *ddl.Runner, _ *shards.Cluster, now timestamp.Timestamp) error {
		return r.EndSplit(ctx, now, j.Child+1)
	}
	for err := j.asGateway(ctx, end); err != nil && !refused(err); err = j.asGateway(ctx, end) {
		if !alarm.Sleep(ctx, lookPause) {
			return context.Cause(ctx)
		}
		j.progress.say("Waiting to tell the gateways: %v.", err)
	}
	record, err := j.topology.Read(ctx, j.Child)
	for err == nil && !record.Origin.Reported {
		record.Origin.Reported = true
		record, _, err = j.topology.Swap(ctx, j.Child, record)
	}
	return err
}

// askPrimary puts a question to a shard's primary, and gives up if that changes.
func (j *job) askPrimary(ctx context.Context, shard int, method string, question, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, askTime)
	defer cancel()
	if err := j.topology.CallPrimary(ctx, shard, method, question, answer); err != nil {
		return fmt.Errorf("shard %d: %w", shard, err)
	}
	return nil
}
