package admit

import "time"

const (
	// straightBack is the longest pause between a session's transactions in a closed loop.
	// Refusals use up an open loop's sessions so fast that they rest only briefly.
	straightBack, briefRest = 50 * time.Millisecond, 10 * time.Millisecond
	// proof is for how many intervals sessions must stay away from a growing crowd. A closed
	// loop's do so too while their client starts the rest, at over startRate in an interval.
	proof, startRate = 8, 900
	// growth is the least in an interval that counts while few wait.
	growth = 16
)

// loop tells how clients answer a wait. In a closed loop each comes straight back with its next transaction. Waiting
// slows it, and a refusal only speeds it up, or is taken as fatal. An open loop's transactions arrive whatever
// the wait, so only refusals shed them. See journal/overload.md.
type loop struct {
	// These are recent means of the demand's.
	served, returned, queued, paced float64
	// largest is the most sessions that this crowd has had. signs counts the intervals in which it grew while others stayed away.
	largest, signs int
	// left is for how many more intervals it counts as open. That is brief, or the next application would inherit it.
	// Sessions that have work in arrears look closed, so the lasting memory is each one's own rhythm.
	left int
	// shown says that this interval's crowd has grown as only an open loop's does.
	shown bool
	// era goes up when refusals have shown that the sessions' earlier pauses no longer count.
	era int
}

// observe takes one interval's counts. They prove nothing unless many wait, or the crowd is growing. Nor do late returns unless more are
// pressing in, since a closed loop's sessions come back late while processors are short.
func (l *loop) observe(d demand, many bool) {
	follow(&l.served, float64(d.served), recentSpan)
	follow(&l.returned, float64(d.returned), recentSpan)
	follow(&l.queued, float64(d.queued), recentSpan)
	follow(&l.paced, float64(d.paced), recentSpan)
	// With many shards the windows take most of a new crowd, so its growth counts before anybody waits.
	if l.left, l.shown = max(l.left-1, 0), false; !many && d.held <= l.largest+growth {
		l.largest, l.signs = d.held, 0
		return
	}
	stayAway := l.served >= 0.25 && l.returned < l.served/4
	grows := stayAway && d.held > l.largest
	if l.largest = max(l.largest, d.held); grows {
		l.signs++
	}
	l.shown = grows && l.signs >= max(proof, d.held/startRate)
	if l.shown || d.queued > 0 && (l.open() && stayAway || l.paced > l.queued/2) {
		l.left = proof
	}
}

// inArrears reports whether most of those that are served come straight back.
func (l *loop) inArrears() bool { return l.returned >= l.served/2 }

// close follows refusals that gave the sessions no rest.
func (l *loop) close() {
	*l = loop{largest: l.largest, served: l.served, returned: l.returned, era: l.era + 1}
}

func (l *loop) open() bool { return l.left > 0 }
