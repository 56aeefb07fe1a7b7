package micro

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// jobsForEachSession leaves so many jobs unlocked that a claim which finds none is wrong.
const jobsForEachSession = 10

type queue struct{ jobs int64 }

func queueCommand() *cobra.Command {
	q := &queue{}
	cmd := drive.Command("queue", "Claim the oldest free job with SKIP LOCKED, delete it, and add a new one", 16, q)
	cmd.Flags().Int64Var(&q.jobs, "jobs", 10_000, "jobs that wait at any time")
	return cmd
}

func (q *queue) dataset() *drive.Dataset {
	return &drive.Dataset{Name: "bench_queue", Tables: []drive.Table{{
		Name: "bench_jobs", Key: "id", Rows: q.jobs, Columns: "id bigint PRIMARY KEY, tag bigint NOT NULL",
		AppendRow: func(b []byte, id int64) []byte { return drive.AppendInts(b, id, Tag(id)) },
	}}}
}

// Prepare always loads the jobs anew, since a run replaces them.
func (q *queue) Prepare(ctx context.Context, env *drive.Env) error {
	if q.jobs < jobsForEachSession || q.jobs > 10_000_000 {
		return fmt.Errorf("--jobs lies between %d and 10,000,000", jobsForEachSession)
	}
	env.Reload = true
	return q.dataset().Prepare(ctx, env)
}

var (
	claimJob  = client.NewStatement("SELECT id, tag FROM bench_jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
	deleteJob = client.NewStatement("DELETE FROM bench_jobs WHERE id = $1")
	insertJob = client.NewStatement("INSERT INTO bench_jobs VALUES ($1, $2)")
)

func (q *queue) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	if err := errors.Join(alone(env), q.dataset().Require(ctx, env)); err != nil {
		return nil, err
	}
	if last, err := env.Int(ctx, "SELECT max(id) FROM bench_jobs"); err != nil {
		return nil, err
	} else if last != q.jobs-1 {
		return nil, errors.New("an earlier run has changed the data; run --step prepare first")
	}
	waiting := &jobs{copies: map[int64]int{}}
	for id := range q.jobs {
		waiting.copies[id] = 1
	}
	var added atomic.Int64
	return &drive.Workload{
		Kinds: []drive.Kind{{Name: "queue", MultiShard: true}}, MeanStatements: 3,
		Next: func(s *drive.Session) (drive.Transaction, error) {
			if int64(s.Index) >= q.jobs/jobsForEachSession {
				return drive.Transaction{}, fmt.Errorf("each session needs %d --jobs", jobsForEachSession)
			}
			var claimed int64
			fresh := q.jobs + added.Add(1) - 1
			return drive.Transaction{
				Statements: 3, Writes: true,
				Run:  func(c *client.Conn) (err error) { claimed, err = replaceJob(c, fresh); return err },
				Done: func(outcome drive.Outcome) { waiting.record(outcome, claimed, fresh) },
			}, nil
		},
		Check: func(ctx context.Context) error { return waiting.check(ctx, env) },
	}, nil
}

func replaceJob(c *client.Conn, fresh int64) (claimed int64, err error) {
	if _, err := c.Do(client.BeginReadCommitted); err != nil {
		return 0, err
	}
	result, err := c.Do(claimJob)
	if err != nil {
		return 0, err
	}
	if len(result.Rows) != 1 || result.Rows[0].Int(1) != Tag(result.Int()) {
		return 0, fmt.Errorf("a claim gave %d jobs, or one with another's tag", len(result.Rows))
	}
	claimed = result.Int()
	if err = drive.NewStep(deleteJob, claimed).Run(c); err == nil {
		err = drive.NewStep(insertJob, fresh, Tag(fresh)).Run(c)
	}
	if err == nil {
		_, err = c.Do(client.Commit)
	}
	return claimed, err
}

// jobs is the client's own record of the queue.
type jobs struct {
	mu sync.Mutex
	// copies is how often each job was added, less how often it was done, unless that is 0.
	// A claim may be recorded before the transaction that added its job.
	copies  map[int64]int
	unknown bool
}

func (j *jobs) record(outcome drive.Outcome, claimed, fresh int64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	switch outcome {
	case drive.Unknown:
		j.unknown = true
	case drive.Committed:
		j.count(claimed, -1)
		j.count(fresh, 1)
	}
}

func (j *jobs) count(id int64, change int) {
	if j.copies[id] += change; j.copies[id] == 0 {
		delete(j.copies, id)
	}
}

// check compares the table with the record, if the record is the whole story.
func (j *jobs) check(ctx context.Context, env *drive.Env) error {
	if j.unknown {
		return nil
	}
	return env.Retry(ctx, 0, func(c *client.Conn) error {
		result, err := c.Query("SELECT id FROM bench_jobs")
		if err != nil {
			return err
		}
		for _, row := range result.Rows {
			j.count(row.Int(0), -1)
		}
		for id, copies := range j.copies {
			if copies > 0 {
				env.Wrong("job %d is gone, and was never done", id)
			} else {
				env.Wrong("job %d was done twice, is still there or was never added", id)
			}
		}
		return nil
	})
}
