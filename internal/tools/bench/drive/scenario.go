// Package drive is the frame that every benchmark scenario runs on.
//
// A scenario says which transactions to run and how to check them. The frame
// owns the sessions, the schedule, restarts and outcome lookups, and every
// figure, so all scenarios and all kinds of server are timed by the same code.
//
// In an open loop latency runs from a transaction's scheduled start, so time
// spent waiting for a free session counts. A refused or abandoned transaction
// counts as infinitely late. Only committed transactions count as goodput.
package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/local"
)

// Scenario is one benchmark. Command turns it into a subcommand.
type Scenario interface {
	// Prepare loads the data if it is missing, and undoes earlier runs if not.
	Prepare(context.Context, *Env) error
	// Workload starts a run on freshly prepared data.
	Workload(context.Context, *Env) (*Workload, error)
}

// Workload is what one run does.
type Workload struct {
	Kinds []Kind
	// MeanStatements for each transaction turns an offered rate into a schedule.
	MeanStatements float64
	// Shape, unless nil, multiplies the offered rate at a time since the start.
	Shape func(time.Duration) float64
	// Literal, unless nil, says which sessions send literal text instead of prepared statements.
	Literal func(session int) bool
	// Next makes a session's next transaction. Sessions call it concurrently. An error ends the run.
	Next func(*Session) (Transaction, error)
	// Beside are run alongside the transactions, until their context ends.
	Beside []func(context.Context)
	// Check looks at the database after the run, and reports through Env.Wrong.
	Check func(context.Context) error
}

// Kind is a sort of transaction whose latency is reported by itself.
type Kind struct {
	Name       string
	MultiShard bool
}

// Session is one client.
type Session struct {
	client.Session
	// Index counts sessions from 0, over all processes of the run.
	Index int
	Rand  *rand.Rand

	run *run
	id  []byte
}

// Moved counts rows of bulk work toward the current second.
func (s *Session) Moved(rows int64) { s.run.second(time.Now()).rows.Add(rows) }

// Transaction is one unit of work, which the frame runs until it commits or is given up.
type Transaction struct {
	// Kind indexes Workload.Kinds.
	Kind int
	// Statements is what it adds to goodput. BEGIN and COMMIT do not count.
	Statements int
	// Writes says that a lost reply needs an outcome lookup.
	Writes bool
	// Run makes one attempt, and checks the answers. The frame rolls back after an error.
	Run func(*client.Conn) error
	// Done, unless nil, is told the final outcome.
	Done func(Outcome)
}

// Outcome is how a transaction ended.
type Outcome byte

// The outcomes.
const (
	// Pending has not ended.
	Pending Outcome = iota
	Committed
	// Aborted changed nothing.
	Aborted
	// Unknown may have committed: the reply was lost and no lookup answered.
	Unknown
)

// ErrDeclined is returned by Run for a right answer that ends the transaction
// without a commit, such as a seat that someone else has bought.
var ErrDeclined = errors.New("declined")

// Env is what a scenario knows of the run, and where it reports.
type Env struct {
	Servers client.Servers
	Layout  *Layout
	// Seed is shared by all processes of a run.
	Seed uint64
	// Process counts from 0 to Processes-1. Checks of the whole database are left to process 0.
	Process, Processes int
	// Reload asks Prepare to load the data anew.
	Reload bool
	// Start is when the measured time begins. It is set before Next is first called.
	Start time.Time
	// Log takes progress messages.
	Log io.Writer
	// Local is the cluster that --dir names, or nil.
	Local *local.Cluster

	// outages counts their beginnings and ends.
	outages  atomic.Int64
	mu       sync.Mutex
	findings Findings
	trace    Trace
}

// Findings is what a run found beside latency and goodput.
type Findings struct {
	// Wrong counts wrong answers, broken invariants and unexpected errors.
	Wrong int64 `json:"wrong"`
	// Examples describes the first few.
	Examples []string `json:"wrong_examples,omitempty"`
	// Missed names the scenario's own conditions on speed that did not hold.
	Missed []string `json:"missed,omitempty"`
	// Counts are summed over processes.
	Counts map[string]int64 `json:"counts"`
	// Worst holds the highest value of each figure.
	Worst map[string]float64 `json:"worst"`
}

const maxExamples = 20

// Wrong records a wrong answer. It fails the run, once that has ended.
func (e *Env) Wrong(format string, args ...any) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.findings.Wrong++; len(e.findings.Examples) < maxExamples {
		e.findings.Examples = append(e.findings.Examples, fmt.Sprintf(format, args...))
	}
}

// Miss records that the run was too slow to count.
func (e *Env) Miss(format string, args ...any) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.findings.Missed = append(e.findings.Missed, fmt.Sprintf(format, args...))
}

// Count adds n to a counter in the report.
func (e *Env) Count(name string, n int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.findings.Counts[name] += n
}

// Observe keeps the highest value of a figure for the report.
func (e *Env) Observe(name string, value float64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.findings.Worst[name] = max(e.findings.Worst[name], value)
}

// Torn records a read that saw part of a transaction. Citus promises nothing
// else, so there it is only counted.
func (e *Env) Torn(format string, args ...any) {
	if e.Layout.System == Citus {
		e.Count("torn_reads", 1)
	} else {
		e.Wrong(format, args...)
	}
}

func newFindings() Findings {
	return Findings{Counts: map[string]int64{}, Worst: map[string]float64{}}
}

// Retry runs work, which must be safe to repeat, until it ends with something other than a passing fault.
func (e *Env) Retry(ctx context.Context, server int, work func(*client.Conn) error) error {
	const attempts = 20
	session := client.Session{Servers: e.Servers, At: server}
	defer session.Close()
	for attempt := 1; ; attempt++ {
		connecting, cancel := context.WithTimeout(ctx, time.Minute)
		conn, err := session.Conn(connecting)
		cancel()
		if err != nil {
			return err
		}
		stop := context.AfterFunc(ctx, conn.Interrupt)
		err = work(conn)
		stop()
		if err == nil || classify(err) == unexpected || attempt == attempts || !alarm.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
		_ = conn.Rollback() // a failure loses the connection, and the next attempt makes another
	}
}

// Exec runs statements one by one, each under Retry.
func (e *Env) Exec(ctx context.Context, statements ...string) error {
	for _, sql := range statements {
		err := e.Retry(ctx, 0, func(c *client.Conn) error {
			_, err := c.Query(sql)
			return err
		})
		if err != nil {
			return fmt.Errorf("%.80s: %w", sql, err)
		}
	}
	return nil
}

// Int returns the one integer that sql selects, under Retry.
func (e *Env) Int(ctx context.Context, sql string) (n int64, err error) {
	err = e.Retry(ctx, 0, func(c *client.Conn) error {
		result, err := c.Query(sql)
		n = result.Int()
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("%s: %w", sql, err)
	}
	return n, nil
}
