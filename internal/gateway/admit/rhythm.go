package admit

import "time"

const (
	// A session counts as paced after pacedAfter pauses, and no longer once it has come straight back eagerAfter times in a row.
	pacedAfter, eagerAfter = 2, 32
)

// rhythm is what is known of how a session's client sends its transactions. One that had time to spare before
// a crowd formed is part of an open loop, although it comes straight back while that has work in arrears.
type rhythm struct {
	// leftAt is the end of its last attempt.
	leftAt         time.Time
	pauses, streak int
	// era is that of the loop when it last paused.
	era int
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

func (r *rhythm) paced(era int) bool { return r.pauses >= pacedAfter && r.era == era }

// presumePaced does nothing to a session that has shown its rhythm.
func (r *rhythm) presumePaced(era int) {
	if r.streak < pacedAfter {
		r.pauses, r.era = pacedAfter, era
	}
}
