// Package clients puts a cluster under load and records what happens.
//
// It judges nothing. Each transaction is sent once, and its replies, errors and
// times go into a history as they came. Readers aim at the cells of transfers
// that are just committing, since that is where half a commit would show.
package clients

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"strings"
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
	Servers client.Servers
	Seed    uint64
	// Clients run short transactions, and Exporters stream large results.
	Clients, Exporters int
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
	committing atomic.Pointer[[]int64] // the cells of the latest transfer to reach its commit
	workers    []*worker

	mu      sync.Mutex
	txns    []*history.Txn
	lookups []history.Lookup
	beats   [][]history.Time
}

// Prepare creates and fills the tables.
func Prepare(ctx context.Context, config Config) (*Load, error) {
	layout, err := drive.Discover(ctx, config.Servers)
	if err != nil {
		return nil, err
	}
	l := &Load{Config: config, env: &drive.Env{Servers: config.Servers, Layout: layout, Reload: true, Log: io.Discard}}
	l.width = int64(cellsPerShard * max(layout.Shards, 4))
	l.generations = max(int64((config.Duration+time.Minute)/generationLife), l.exportGenerations())
	l.beats = make([][]history.Time, layout.Shards)
	dataset := drive.Dataset{Name: "verify", Tables: []drive.Table{{
		Name: "verify_cells", Key: "id", Rows: l.generations * l.width,
		Columns:   "id bigint PRIMARY KEY, version int NOT NULL, writer bigint NOT NULL, balance bigint NOT NULL, writers bigint[] NOT NULL",
		AppendRow: func(b []byte, id int64) []byte { return append(drive.AppendInts(b, id, 0, 0, 0), "\t{}"...) },
	}, {
		Name: "verify_beats", Key: "id", Rows: l.width,
		Columns:   "id bigint PRIMARY KEY, beats bigint NOT NULL",
		AppendRow: func(b []byte, id int64) []byte { return drive.AppendInts(b, id, 0) },
	}}}
	err = dataset.Prepare(ctx, l.env)
	l.began = time.Now()
	return l, err
}

// Now returns the time on the history's clock.
func (l *Load) Now() history.Time { return time.Since(l.began) }

// Began returns when the history's clock started.
func (l *Load) Began() time.Time { return l.began }

// Count returns how many transactions have been started.
func (l *Load) Count() int64 { return l.numbers.Load() }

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

func (l *Load) record(txns ...*history.Txn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.txns = append(l.txns, txns...)
}

// Finish reads the final lists, once Run has returned and the cluster is whole, and returns the history.
func (l *Load) Finish(ctx context.Context) (*history.History, error) {
	l.lookUpAgain(ctx)
	h := &history.History{Txns: l.txns, Lookups: l.lookups}
	err := l.env.Retry(ctx, 0, func(c *client.Conn) error {
		h.Final = map[int64][]int64{}
		var rows int64
		_, err := c.Stream("SELECT id, writers FROM verify_cells", func(row client.Row) error {
			rows++
			for field := range strings.FieldsFuncSeq(string(row.Text(1)), func(r rune) bool { return strings.ContainsRune("{,}", r) }) {
				n, err := strconv.ParseInt(field, 10, 64)
				if err != nil {
					return err
				}
				h.Final[row.Int(0)] = append(h.Final[row.Int(0)], n)
			}
			return nil
		})
		if err == nil && rows != l.generations*l.width {
			h.Stuck = append(h.Stuck, fmt.Sprintf("the table ended with %d of its %d rows", rows, l.generations*l.width))
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(errors.New("the final lists could not be read"), err)
	}
	return h, nil
}
