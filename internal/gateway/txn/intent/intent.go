// Package intent tells a gateway's transactions which rows its others are locking under SKIP LOCKED.
//
// The workers of a queue all list the same first rows. Each would ask a shard for one after the other, and be told
// that another worker has it. A query may skip a row that is held at any moment of its run, and nobody can tell a lock
// that is on its way from one that has arrived. So it skips such a row unasked. The shards still grant every lock.
package intent

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// trust is how long an intent counts, since an idle transaction does not learn that a failover has taken its locks.
	trust = time.Second
	// generation bounds each half of a Table. Forgetting an intent only costs a round trip.
	generation = 4096
	// maxRow is the longest name of a row that is noted.
	maxRow = 256
)

// Tenure is the time for which a transaction keeps its locks.
type Tenure struct{ end atomic.Int64 }

// Begin returns a Tenure that has not ended.
func Begin() *Tenure {
	t := new(Tenure)
	t.end.Store(math.MaxInt64)
	return t
}

// End must come before the client can know that any of the locks is gone.
func (t *Tenure) End(now time.Duration) { t.end.Store(int64(now)) }

type intent struct {
	tenure *Tenure
	until  time.Duration
}

// Table has the recent intents. The zero value is ready for concurrent use.
type Table struct {
	mu         sync.Mutex
	young, old map[string]intent
}

// Declare notes that t is about to lock a row, for a query that began at since. It does not, and
// reports false, if another transaction has held the row or been about to at any time from then on.
func (tb *Table) Declare(t *Tenure, row string, since, now time.Duration) bool {
	if len(row) > maxRow {
		return true
	}
	tb.mu.Lock()
	defer tb.mu.Unlock()
	if i := tb.find(row); i.tenure != nil && i.tenure != t && since < min(i.until, time.Duration(i.tenure.end.Load())) {
		return false
	}
	tb.put(row, intent{t, now + trust})
	return true
}

// Withdraw says that t may not have got a row.
func (tb *Table) Withdraw(t *Tenure, row string, now time.Duration) {
	tb.mu.Lock()
	defer tb.mu.Unlock()
	if i := tb.find(row); i.tenure == t {
		tb.put(row, intent{t, min(i.until, now)})
	}
}

func (tb *Table) find(row string) intent {
	if i, ok := tb.young[row]; ok {
		return i
	}
	return tb.old[row]
}

func (tb *Table) put(row string, i intent) {
	if tb.young == nil || len(tb.young) >= generation {
		tb.young, tb.old = map[string]intent{}, tb.young
	}
	tb.young[row] = i
}
