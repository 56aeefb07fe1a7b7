package large

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// load is clients that read and update rows by key, all over the large table.
type load struct {
	t       *testing.T
	writes  atomic.Int64
	ended   atomic.Bool
	running sync.WaitGroup

	mu    sync.Mutex
	waits []time.Duration
}

func (s *shard) beginLoad(t *testing.T) *load {
	l := &load{t: t}
	t.Cleanup(l.stop)
	for range *clients {
		db := s.Session(t, 0)
		db.Run("SET sluice.retry_timeout = '10min'")
		l.running.Go(func() {
			for tick := time.Tick(10 * time.Millisecond); !l.ended.Load(); <-tick {
				l.touch(db, rand.IntN(s.rows))
			}
		})
	}
	return l
}

func (l *load) touch(db testcluster.Session, id int) {
	for _, sql := range []string{"SELECT FROM orders", "UPDATE orders SET amount = amount + 1"} {
		began := time.Now()
		tag, err := db.Exec(l.t.Context(), sql+" WHERE account = $1 AND id = $2", id/rowsOfAccount, id)
		if err != nil || tag.RowsAffected() != 1 {
			l.t.Errorf("%s, of row %d: %v, %v", sql, id, tag, err)
			l.ended.Store(true)
			return
		}
		l.mu.Lock()
		l.waits = append(l.waits, time.Since(began))
		l.mu.Unlock()
	}
	l.writes.Add(1)
}

func (l *load) awaitWrites(more int64) {
	wanted := l.writes.Load() + more
	await(func() bool { return l.writes.Load() >= wanted || l.ended.Load() })
}

func (l *load) stop() {
	l.ended.Store(true)
	l.running.Wait()
}

// end says how long the statements took.
func (l *load) end() string {
	l.awaitWrites(1)
	l.stop()
	if slices.Sort(l.waits); len(l.waits) == 0 {
		return "no statement succeeded"
	}
	at := func(percent int) float64 { return l.waits[(len(l.waits)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("median %.1f, p99 %.0f, longest %.0f ms", at(50), at(99), at(100))
}
