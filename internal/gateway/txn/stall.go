package txn

import (
	"math"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// A reader that is merely slow gets at most slowBacklog fetched ahead, which frees the backends of
	// most results. One that has read nothing for stalledAfter gets everything, as far as the disk allows.
	slowBacklog  = 4 << 20
	stalledAfter = 2 * time.Second
	// A transaction older than longRead gets longBacklog, so that its shards can let go of its snapshot
	// long before the reader is done. Until they do, every update of a hot row is slower than the last.
	longRead    = 5 * time.Second
	longBacklog = 1 << 30
	// idleAfter is how long a client may think before its cursors are fetched ahead.
	idleAfter = 100 * time.Millisecond
	// When their results cannot be buffered, only maxLingering stalled readers keep their backends for longer than stalledLimit.
	// All gateways share allLingering, which leaves half of a shard's usual long transfers to those who read.
	stalledLimit = 10 * time.Second
	maxLingering = 8
	allLingering = 16
)

var errStalled = sqlerr.New("53400", "the client stopped reading a result that is too large to buffer")

// drainWhileStalled moves results off the shards while the session's goroutine is blocked
// in writing to the client. It stands in for that goroutine until resumed, or until all are here.
func (t *Txn) drainWhileStalled(resumed <-chan struct{}) {
	defer t.signal() // in place of any that this goroutine took
	defer t.place.Leave()
	for _, r := range t.active {
		for i := range r.results {
			r.results[i].lent = nil // left to the collector, since the caller may still be using it
		}
	}
	budget, lingers := t.manager.config.Budget, false
	defer func() {
		if lingers {
			t.manager.lingering.Add(-1)
		}
	}()
	for began := time.Now(); len(t.active) > 0; {
		stalled, pause := time.Since(began), stalledAfter/8
		// Fetching ahead stops well before the level at which new transactions wait.
		if budget.Ample() {
			if t.drainSome(t.backlogLimit(stalled)) {
				pause = 0
			}
		} else if stalled > stalledLimit {
			if lingers = lingers || t.manager.admitLingerer(); !lingers || budget.Scarce() {
				t.active[0].fail(errStalled)
				continue
			}
		}
		if t.resumes(resumed, pause) {
			return
		}
	}
}

func (m *Manager) admitLingerer() bool {
	limit := min(maxLingering, allLingering/max(m.config.Shards.Gateways(), 1))
	if int(m.lingering.Add(1)) > limit {
		m.lingering.Add(-1)
		return false
	}
	return true
}

// Idle says that the session is about to wait for its client, and will call only Interrupt before Resume.
// Meanwhile open cursors are fetched ahead, as for a blocked reader, so that the shards get their backends back.
func (t *Txn) Idle() {
	if len(t.active) == 0 {
		return
	}
	resumed, handed := make(chan struct{}), make(chan struct{})
	timer := time.AfterFunc(idleAfter, func() {
		defer close(handed)
		t.drainWhileIdle(resumed)
	})
	t.resume = func() {
		if !timer.Stop() {
			close(resumed)
			<-handed
		}
	}
}

// EndStatements says that every statement so far has ended. One that said More may have found no need for a further Batch.
func (t *Txn) EndStatements() {
	if t.HasSnapshot() && len(t.active) == 0 {
		t.mu.Lock()
		defer t.unlockOwn()
		t.core.EndStatements()
	}
}

// Resume ends what Idle began, if anything.
func (t *Txn) Resume() {
	if t.resume != nil {
		t.resume()
		t.resume = nil
	}
}

func (t *Txn) drainWhileIdle(resumed <-chan struct{}) {
	defer t.signal() // in place of any that this goroutine took
	for began := time.Now(); len(t.active) > 0; {
		pause := stalledAfter / 8
		if t.manager.config.Budget.Ample() && t.drainSome(min(t.backlogLimit(time.Since(began)), longBacklog)) {
			pause = 0
		}
		if t.resumes(resumed, pause) {
			return
		}
	}
}

func (t *Txn) backlogLimit(stalled time.Duration) int64 {
	switch {
	case stalled > stalledAfter:
		return math.MaxInt64
	case time.Since(t.startedAt) > longRead:
		return longBacklog
	}
	return slowBacklog
}

func (t *Txn) drainSome(limit int64) (progress bool) {
	for _, r := range slices.Clone(t.active) {
		if before := r.backlog(); r.err == nil && before < limit {
			moved, err := r.pumpAll()
			r.pace(int(r.backlog() - before))
			r.failIf(err)
			progress = progress || moved
		}
	}
	return progress
}

func (r *Run) backlog() (bytes int64) {
	for i := range r.results {
		bytes += r.results[i].backlog.Len()
	}
	return bytes
}

func (t *Txn) resumes(resumed <-chan struct{}, within time.Duration) bool {
	select {
	case <-resumed:
		return true
	case <-t.wake:
	case <-time.After(within):
	}
	return false
}
