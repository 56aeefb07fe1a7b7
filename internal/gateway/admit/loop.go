package admit

import "time"

const (
	// straightBack is the longest pause between a session's transactions in a closed loop.
	// Refusals use up an open loop's sessions so fast that they rest only briefly.
	straightBack, briefRest = 50 * time.Millisecond, 10 * time.Millisecond
	// proof is for how many intervals in a row a loop must look open.
	proof = 4
)

// loop tells how clients answer a wait. In a closed loop each comes straight back with its next transaction. Waiting
// slows it, and a refusal only speeds it up, or is taken as fatal. An open loop's transactions arrive whatever
// the wait, so only refusals shed them. See journal/overload.md.
type loop struct {
	// These are recent means of the demand's.
	served, returned, queued, paced float64
	// signs counts the intervals in a row in which it has looked open.
	signs int
	// left is for how many more it counts as open. Once all its sessions have work in arrears, it looks closed.
	left int
	// era goes up when refusals have shown that the sessions' earlier pauses no longer count.
	era int
}

// observe takes one interval's counts. They prove nothing unless many wait. Nor do late returns unless more are
// pressing in, since a closed loop's sessions come back late while processors are short.
func (l *loop) observe(d demand, many bool) {
	follow := func(mean *float64, count int) { *mean += (float64(count) - *mean) / 8 }
	follow(&l.served, d.served)
	follow(&l.returned, d.returned)
	follow(&l.queued, d.queued)
	follow(&l.paced, d.paced)
	rests := d.arrived > d.rate && l.served >= 0.25 && l.returned < l.served/4
	if !many || !rests && !l.wasPaced() {
		l.signs = 0
	} else if l.signs++; l.signs >= proof {
		l.presumeOpen()
	}
}

// wasPaced reports whether most of those that wait had time to spare before.
func (l *loop) wasPaced() bool { return l.paced > l.queued/2 }

// inArrears reports whether most of those that are served come straight back.
func (l *loop) inArrears() bool { return l.returned >= l.served/2 }

func (l *loop) presumeOpen() { l.left = spell }

// close follows refusals that gave the sessions no rest, however quickly they came.
func (l *loop) close() { *l = loop{served: l.served, returned: l.returned, era: l.era + 1} }

func (l *loop) forget() { l.left = max(l.left-1, 0) }

func (l *loop) open() bool { return l.left > 0 }
