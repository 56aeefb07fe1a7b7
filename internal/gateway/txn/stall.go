package txn

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// A reader that is merely slow gets at most slowBacklog fetched ahead, which frees the backends of
	// most results. One that has read nothing for stalledAfter gets everything, as far as the disk allows.
	slowBacklog  = 4 << 20
	stalledAfter = 2 * time.Second
	// stalledLimit is how long a stalled reader keeps its backends when its results cannot be buffered.
	stalledLimit = 10 * time.Second
)

var errStalled = sqlerr.New("53400", "the client stopped reading a result that is too large to buffer")

// drainWhileStalled moves results off the shards while the session's goroutine is blocked
// in writing to the client. It stands in for that goroutine until resumed, or until all are here.
func (t *Txn) drainWhileStalled(resumed <-chan struct{}) {
	defer t.signal() // in place of any that this goroutine took
	defer t.leaveGate()
	for _, r := range t.active {
		for i := range r.results {
			r.results[i].lent = nil // left to the collector, since the caller may still be using it
		}
	}
	for began := time.Now(); len(t.active) > 0; {
		stalled, pause := time.Since(began), stalledAfter/8
		switch scarce := t.manager.config.Budget.Scarce(); {
		case scarce && stalled > stalledLimit:
			t.active[0].fail(errStalled)
			continue
		case !scarce && t.drainSome(stalled > stalledAfter):
			pause = 0
		}
		if t.resumes(resumed, pause) {
			return
		}
	}
}

func (t *Txn) drainSome(all bool) (progress bool) {
	for _, r := range slices.Clone(t.active) {
		var backlog int64
		for i := range r.results {
			backlog += r.results[i].backlog.Len()
		}
		if r.err == nil && (all || backlog < slowBacklog) {
			moved, err := r.pumpAll()
			r.failIf(err)
			progress = progress || moved
		}
	}
	return progress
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
