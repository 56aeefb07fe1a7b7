// Package failover breaks the members of one shard while clients write and
// read, and checks that no acknowledged write is lost and no read is stale.
package failover

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

var lastID atomic.Int64

// load is a few clients that each insert a row and read back the newest that any has been told of.
type load struct {
	t       testing.TB
	cluster *testcluster.Cluster
	done    atomic.Bool
	clients sync.WaitGroup

	mu           sync.Mutex
	acknowledged []int64
	refused      []int64
	errors       []error
	lastCommit   time.Time
	longestGap   time.Duration
}

func startLoad(t testing.TB, c *testcluster.Cluster) *load {
	t.Helper()
	l := &load{t: t, cluster: c, lastCommit: time.Now()}
	if _, err := c.Connect(t, 0).Exec(t.Context(), "CREATE TABLE IF NOT EXISTS rows (id bigint PRIMARY KEY, padding text)"); err != nil {
		t.Fatal(err)
	}
	for range 4 {
		conn := c.Connect(t, 0)
		l.clients.Go(func() {
			for !l.done.Load() && !conn.IsClosed() {
				l.step(conn)
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	t.Cleanup(l.stop)
	l.awaitCommits()
	return l
}

func (l *load) step(conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	id := lastID.Add(1)
	_, err := conn.Exec(ctx, "INSERT INTO rows (id) VALUES ($1)", id)
	l.mu.Lock()
	if err != nil {
		if l.errors = append(l.errors, err); testcluster.SQLState(err) == "40001" {
			l.refused = append(l.refused, id)
		}
		l.mu.Unlock()
		return
	}
	l.acknowledged = append(l.acknowledged, id)
	l.longestGap, l.lastCommit = max(l.longestGap, time.Since(l.lastCommit)), time.Now()
	l.mu.Unlock()

	time.Sleep(time.Millisecond)
	l.mu.Lock()
	id = l.acknowledged[len(l.acknowledged)-1]
	l.mu.Unlock()
	if err := conn.QueryRow(ctx, "SELECT id FROM rows WHERE id = $1", id).Scan(&id); errors.Is(err, pgx.ErrNoRows) {
		l.t.Errorf("a read missed acknowledged row %d", id)
	} else if err != nil {
		l.mu.Lock()
		l.errors = append(l.errors, err)
		l.mu.Unlock()
	}
}

func (l *load) commits() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.acknowledged)
}

// awaitCommits returns once more writes have succeeded than can have been under way.
func (l *load) awaitCommits() {
	l.t.Helper()
	before := l.commits()
	testcluster.Eventually(l.t, "commits", func() bool { return l.commits() > before+20 })
}

// gap returns the longest time between two commits since the last call.
func (l *load) gap() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	gap := l.longestGap
	l.longestGap = 0
	return gap
}

func (l *load) stop() {
	l.done.Store(true)
	l.clients.Wait()
}

// check heals the cluster, and compares its rows with what the clients were told.
func (l *load) check(allowed ...string) {
	l.t.Helper()
	l.cluster.Heal(l.t)
	l.awaitCommits()
	l.stop()
	rows, _ := l.cluster.Connect(l.t, 0).Query(l.t.Context(), "SELECT id FROM rows ORDER BY id")
	present, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	if err != nil {
		l.t.Fatal(err)
	}
	for want, ids := range map[bool][]int64{true: l.acknowledged, false: l.refused} {
		for _, id := range ids {
			if _, found := slices.BinarySearch(present, id); found != want {
				l.t.Fatalf("row %d: acknowledged %v, present %v", id, want, found)
			}
		}
	}
	for _, err := range l.errors {
		if !slices.Contains(append(allowed, "40001", "08007"), testcluster.SQLState(err)) {
			l.t.Fatalf("a client got %v", err)
		}
	}
	l.t.Logf("%d commits, %d errors, longest gap %v", l.commits(), len(l.errors), l.gap().Round(time.Millisecond))
}
