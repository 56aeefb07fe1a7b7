package admit

import "time"

const (
	// A session counts as paced after pacedAfter pauses, and no longer once it has come straight back eagerAfter times in a row.
	pacedAfter, eagerAfter = 2, 32
	// newFor is for how many transactions a session counts as new.
	newFor = 4
)

// rhythm is what is known of how a session's client sends its transactions. One that had time to spare before
// a crowd formed is part of an open loop, although it comes straight back while that has work in arrears.
type rhythm struct {
	// firstAt is when its first attempt came, and leftAt the end of its last.
	firstAt, leftAt time.Time
	pauses, streak  int
	// era is that of the loop when it last paused.
	era int
	// transactions counts up to newFor. doubted says that it was away for an unexplained time while it was new.
	transactions int
	doubted      bool
	// justLeft says that its client's latest batch has ended an attempt. idleAt is set during a turnaround.
	justLeft bool
	idleAt   time.Time
}

// arrive notes a new transaction. In a crowd a client may be late for want of processors, or early for its arrears, so that proves nothing.
func (r *rhythm) arrive(now time.Time, calm bool, era int) {
	switch paused := now.Sub(r.leftAt) >= straightBack; {
	case r.leftAt.IsZero():
	case paused && calm:
		if r.era != era {
			r.pauses = 0
		}
		r.pauses, r.streak, r.era = r.pauses+1, 0, era
	case !paused:
		if r.streak++; r.streak >= eagerAfter && calm {
			r.pauses = 0
		}
	}
}

// followPause takes a session for paced if it began as the gateway woke from a pause, though it has not had to wait yet.
func (r *rhythm) followPause(now time.Time, m *mood) {
	if r.firstAt.IsZero() {
		r.firstAt = now
	}
	if r.streak < eagerAfter && !m.wokeAt.IsZero() && r.firstAt.Sub(m.wokeAt).Abs() < strainLag*interval {
		r.pauses, r.era = max(r.pauses, pacedAfter), m.era
	}
}

func (r *rhythm) isNew() bool { return r.transactions < newFor }

// returnNew notes the return of a session that has had no calm in which to show its rhythm. One rest is
// then proof enough, if others have been waiting all the while, and so were not resting too.
func (r *rhythm) returnNew(now time.Time, m *mood, clients *turnarounds) {
	if r.transactions++; m.pressedSince.IsZero() || r.idleAt.Before(m.pressedSince) {
		return
	}
	switch clients.judge(m.pressedSince, r.idleAt, now) {
	case rested:
		r.pauses, r.era = pacedAfter, m.era
	case unexplained:
		r.doubted = true
	}
}

func (r *rhythm) paced(era int) bool { return r.pauses >= pacedAfter && r.era == era }

// presumePaced does nothing to a session that has shown its rhythm.
func (r *rhythm) presumePaced(era int) {
	if r.streak < pacedAfter {
		r.pauses, r.era = pacedAfter, era
	}
}
