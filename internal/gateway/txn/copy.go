package txn

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// CopyData sends input to statement i, which has CopiesIn, waiting for credit. It copies data.
func (r *Run) CopyData(i int, data []byte) error {
	for len(data) > 0 && r.awaitCopyCredit(i) {
		a, part := r.results[i].answer, data[:min(len(data), shardwire.CopyWindow)]
		r.txn.mu.Lock()
		a.copyCredit -= len(part)
		r.txn.mu.Unlock()
		a.call.Port().Send(shardwire.CopyData(part))
		data = data[len(part):]
	}
	return r.err
}

// CopyEnd ends that input. Next then gives the result.
func (r *Run) CopyEnd(i int) error {
	if r.awaitCopyCredit(i) {
		a := r.results[i].answer
		a.call.Port().Send(shardwire.CopyData(nil))
		a.copyEnded = true
	}
	return r.err
}

// awaitCopyCredit reports false if the Run has failed, or the shard wants no more input.
func (r *Run) awaitCopyCredit(i int) bool {
	t := r.txn
	r.reach(i + 1)
	for r.err == nil {
		a := r.results[i].answer
		t.mu.Lock()
		credit, finished := a.copyCredit, a.call.Finished()
		t.mu.Unlock()
		if credit > 0 && !finished && t.interrupt.Load() == nil && !r.failing() {
			return true
		}
		if a.over && !a.failsRun() {
			return false
		}
		// Notices need credit too, and a shard that waits for it reads no input.
		progress, err := r.pumpAll()
		if err == nil && !progress {
			err = r.idle(len(r.results))
		}
		r.failIf(err)
	}
	return false
}

func (r *Run) failing() bool {
	return r.txn.troubled.Load() && slices.ContainsFunc(r.answers, func(a *answer) bool {
		_, _, failed := a.peek()
		return failed
	})
}
