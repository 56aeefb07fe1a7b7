package txn

import "github.com/sluicedb/sluice/internal/shardwire"

// CopyData sends input to statement i, which has CopiesIn, waiting for credit. It copies data.
func (r *Run) CopyData(i int, data []byte) error {
	for len(data) > 0 && r.awaitCopyCredit(i) {
		c, part := r.results[i].call, data[:min(len(data), shardwire.CopyWindow)]
		r.txn.mu.Lock()
		c.copyCredit -= len(part)
		r.txn.mu.Unlock()
		c.stream.link.Send(shardwire.CopyData(part))
		data = data[len(part):]
	}
	return r.err
}

// CopyEnd ends that input. Next then gives the result.
func (r *Run) CopyEnd(i int) error {
	if r.awaitCopyCredit(i) {
		c := r.results[i].call
		c.stream.link.Send(shardwire.CopyData(nil))
		c.copyEnded = true
	}
	return r.err
}

// awaitCopyCredit reports false if the Run has failed, or the shard wants no more input.
func (r *Run) awaitCopyCredit(i int) bool {
	t := r.txn
	for r.err == nil {
		if i >= r.sent {
			r.failIf(r.nextWave())
			continue
		}
		c := r.results[i].call
		t.mu.Lock()
		credit, finished := c.copyCredit, c.finished
		t.mu.Unlock()
		if credit > 0 && !finished && !r.troubled.Load() && t.interrupt.Load() == nil {
			return true
		}
		if c.over && !c.failsRun() {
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
