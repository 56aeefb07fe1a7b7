package txn

import "time"

const (
	// unpaced is how much of a Run's results goes at full speed, whatever else is running.
	unpaced = 1 << 20
	// A paced Run pauses once it is paceSlice ahead, and may make up for paceSlack.
	paceSlice, paceSlack = 2 * time.Millisecond, 50 * time.Millisecond
	// pacedCredit is the most credit that a paced Run grants at once, so that shards work for it in short bursts.
	pacedCredit = 32 << 10
)

// pace holds a large result back while short transactions need the processors.
// A transaction that has written is let be, since others may wait for its locks.
func (r *Run) pace(bytes int) {
	if r.moved += int64(bytes); r.moved <= unpaced {
		return
	}
	if r.txn.streamed = true; r.txn.core.Wrote() {
		return
	}
	now := time.Now()
	took := r.txn.manager.pacer.Time(now, bytes)
	r.paced, r.due = took > 0, now.Add(max(r.due.Sub(now), -paceSlack)+took)
	if ahead := r.due.Sub(now); ahead > paceSlice {
		time.Sleep(min(ahead, paceSlack))
	}
}
