// Package clients puts a cluster under load and records what happens.
//
// It judges nothing. Each transaction is sent once, and its replies, errors and
// times go into a history as they came. Readers aim at the cells of transfers
// that are just committing, since that is where half a commit would show.
package clients

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

const (
	generationLife = 500 * time.Millisecond
	cellsPerShard  = 32 // in a generation
	exportRows     = 20_000
	// silence is how long a client waits for a reply. It is longer than any fault, retry or lookup should take.
	silence = 45 * time.Second
)

// Config describes the load.
type Config struct {
	// Splits lists the shards that may be split during the run, in order.
	Splits  []int
	Servers client.Servers
	Seed    uint64
	// Clients run short transactions, and Exporters stream large results.
	Clients, Exporters int
	// BulkMB is the size of the largest bulk load, or 0 for none.
	BulkMB int
	// Feed publishes the cells, and reads the change feed.
	Feed bool
	// Duration is how long the load is expected to run. It may run longer.
	Duration time.Duration
}

// Load is the clients of one run.
type Load struct {
	Config
	env         *drive.Env
	width       int64 // cells in a generation
	generations int64
	began       time.Time

	numbers    atomic.Int64
	committing atomic.Pointer[history.Txn] // the latest writer of several shards to reach its commit
	workers    []*worker
	loading    atomic.Bool
	served     []atomic.Int64 // by shard

	listening     sync.WaitGroup
	stopListening context.CancelFunc
	consumer      *consumer

	mu        sync.Mutex
	listeners []history.Listener
	txns      []*history.Txn
	reads     int
	lookups   []history.Lookup
	beats     [][]history.Time
}

// Prepare creates and fills the tables.
func Prepare(ctx context.Context, config Config) (*Load, error) {
	layout, err := drive.Discover(ctx, config.Servers)
	if err != nil {
		return nil, err
	}
	// Keys that end on one shard are together all along, and on that shard from when it exists.
	layout = layout.After(config.Splits)
	l := &Load{Config: config, env: &drive.Env{Servers: config.Servers, Layout: layout, Reload: true, Log: io.Discard}}
	l.width = int64(cellsPerShard * max(layout.Shards, 4))
	l.generations = max(int64((config.Duration+time.Minute)/generationLife), l.exportGenerations())
	l.beats = make([][]history.Time, layout.Shards)
	l.served = make([]atomic.Int64, layout.Shards)
	// An earlier run's view and foreign key would keep their tables from being dropped.
	if err := l.env.Exec(ctx, "DROP VIEW IF EXISTS verify_viewed", "DROP TABLE IF EXISTS verify_passes"); err != nil {
		return nil, err
	}
	if err := l.dataset().Prepare(ctx, l.env); err != nil {
		return nil, err
	}
	statements := slices.Concat(storedCode, countingCode, sharedCode)
	if layout.System == drive.Sluice { // others have no keys or code across shards
		statements = slices.Concat(statements, keyConstraints, bookCode, additiveColumns)
	}
	if l.Feed {
		statements = append(statements, publishing...)
	}
	err = l.env.Exec(ctx, statements...)
	l.began = time.Now()
	return l, err
}

// Now returns the time on the history's clock.
func (l *Load) Now() history.Time { return time.Since(l.began) }

// Began returns when the history's clock started.
func (l *Load) Began() time.Time { return l.began }

// Count returns how many transactions have been started.
func (l *Load) Count() int64 { return l.numbers.Load() }

// Loading reports whether a bulk load is under way.
func (l *Load) Loading() bool { return l.loading.Load() }

// Served returns when the latest write that a shard is known to have committed was sent.
func (l *Load) Served(shard int) history.Time { return history.Time(l.served[shard].Load()) }

func (l *Load) generation() int64 { return min(int64(l.Now()/generationLife), l.generations-1) }

func (l *Load) exportGenerations() int64 { return (exportRows + l.width - 1) / l.width }

func (l *Load) session(server int) client.Session {
	return client.Session{Servers: l.Servers, At: server, Timeout: silence}
}

func (l *Load) random(stream int) *rand.Rand { return rand.New(rand.NewPCG(l.Seed, uint64(stream))) }

// Run runs the clients until ctx ends, and lets each finish what it has begun.
func (l *Load) Run(ctx context.Context) {
	var group sync.WaitGroup
	for i := range l.Clients {
		l.workers = append(l.workers, l.newWorker(i))
	}
	for _, w := range l.workers {
		group.Go(func() { w.run(ctx) })
	}
	for i, job := range l.specialists() {
		group.Go(func() { job(l.newWorker(l.Clients+i), ctx) })
	}
	l.startListeners(ctx)
	if l.Feed {
		l.startConsumer(ctx)
	}
	for i := range l.Exporters {
		group.Go(func() { l.export(ctx, i) })
	}
	if l.env.Layout.System == drive.Sluice {
		for gateway := range l.Servers {
			group.Go(func() { l.probe(ctx, gateway) })
		}
	}
	for shard := range l.beats {
		group.Go(func() { l.beat(ctx, shard) })
	}
	group.Wait()
}

// specialists returns the jobs of the clients that do only one thing.
func (l *Load) specialists() []func(*worker, context.Context) {
	jobs := []func(*worker, context.Context){(*worker).migrate, (*worker).drainInbox, (*worker).lockRows, (*worker).draw,
		(*worker).stageHeldCommits, (*worker).stageRetries}
	for range sellers {
		jobs = append(jobs, (*worker).sell)
	}
	for range cashiers {
		jobs = append(jobs, (*worker).cash)
	}
	if l.env.Layout.System == drive.Sluice {
		jobs = append(jobs, slices.Repeat([]func(*worker, context.Context){(*worker).contend}, joiners)...)
		jobs = append(jobs, (*worker).issuePasses, (*worker).sellSerially, (*worker).sellSerially)
	}
	if l.BulkMB > 0 {
		jobs = append(jobs, (*worker).loadBulk)
	}
	for gateway := range l.Servers {
		for _, padding := range paddings {
			jobs = append(jobs, func(w *worker, ctx context.Context) { w.writeAlone(ctx, gateway, padding) })
		}
	}
	return jobs
}

func (l *Load) record(txns ...*history.Txn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.txns = append(l.txns, txns...)
	for _, t := range txns {
		l.reads += t.Reads()
	}
}

// Reads counts those of the recorded transactions.
func (l *Load) Reads() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.reads
}
