package admit

const (
	// usualSpan, recentSpan and shiftSpan are the numbers of intervals over which the means are taken.
	usualSpan, recentSpan, shiftSpan = 80, 8, 12_000
	// margin allows for error in the usual rate.
	margin = 1.03
)

// cause is why a crowd waits.
type cause byte

const (
	// surge: more is asked for than before.
	surge cause = iota
	// stall: less is served than before.
	stall
	// drain: the shards are making up for a stall.
	drain
)

// arrears estimates how much of the usual load has yet to be served. Once all sessions
// are busy that backlog is in the clients, and no queue here shows whether it shrinks.
type arrears struct {
	// usual is how many transactions end in an interval while nothing is amiss, and held how many sessions then have a place.
	usual, held  float64
	recent, owed float64
}

// observe takes an interval that has lasted span times as long as it should.
func (a *arrears) observe(d demand, span float64) {
	follow(&a.recent, float64(d.ended)/span, recentSpan)
	if paused := span > onset; paused || float64(d.held) > 2*a.held+crowd/4 {
		a.owed = max(a.owed+margin*a.usual*span-float64(d.ended), 0)
		follow(&a.held, float64(d.held), shiftSpan) // transactions may have become longer for good
		return
	}
	a.owed = max(float64(d.held)-a.held, 0) // a stall may have begun
	if a.recent > a.usual {
		follow(&a.usual, a.recent, recentSpan)
	} else { // slowly, since a stall takes time to show
		follow(&a.usual, a.recent, usualSpan)
	}
	follow(&a.held, float64(d.held), usualSpan)
}

func (a *arrears) explain(waiting int) cause {
	switch {
	case a.owed < float64(waiting)/2:
		return surge
	case a.recent <= a.usual:
		return stall
	}
	return drain
}

// follow moves a mean over that many intervals.
func follow(mean *float64, value, intervals float64) { *mean += (value - *mean) / intervals }
