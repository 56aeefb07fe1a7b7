package admit

import (
	"time"

	"github.com/sluicedb/sluice/internal/strain"
)

// This is what a line does at the end of each interval. journal/overload.md has what each rule gains.
const (
	// An attempt that lasts outlier times as long as is usual mostly waits, for a row or for its client, and
	// must not keep others out. So it stops counting then, within these numbers of intervals.
	outlier                    = 4
	shortestLifetime, lifetime = 4, 40
	// strainLag is after how many intervals a new load shows in the strain.
	strainLag = 8
	// heaviest bounds a line's weight.
	heaviest = 4
)

// status is what a line tells its Gate.
type status struct {
	demand
	load load
	// sessions counts those that wait or are in flight, and saturated says that they are short of processors.
	sessions  int
	saturated bool
	// busy says that another interval must follow.
	busy bool
}

// tick moves the window by what the shard has reported, and admits or refuses those that wait. It needs g.mu.
func (l *line) tick(g *Gate, span float64) (st status) {
	l.mu.Lock()
	defer l.mu.Unlock()
	st.demand, st.sessions = l.tally, l.flying+len(l.queue)
	l.tally = demand{held: l.tally.held}
	arrived := float64(st.queued) / span
	if g.dazed > 0 || g.shedding.loop.shown {
		for _, p := range l.queue {
			p.rhythm.presumePaced(g.shedding.loop.era)
		}
	}
	if l.pressed++; l.waiting() == 0 {
		l.pressed = 0
	}
	l.bounds = g.bounds.sharedBy(g.gateways())
	l.measure(span)
	l.moveWindow(g.shedding.phase != orderly || g.shedding.crowded, l.weight(g.mean))
	l.age()
	if st.standing = len(l.queue); l.congested > 0 && len(l.queue) > 0 {
		st.waiting, st.capacity = len(l.queue), l.capacity
	}
	st.load = l.load()
	l.exempt = g.shedding.phase == refusing && !g.shedding.loop.open() && !st.load.ailing
	l.shed(&g.shedding, g.maxDelay, arrived)
	l.serve()
	l.pressure.Store(int64(l.congested + l.waiting()))
	st.saturated = l.congested > 0 && l.level() == strain.Saturated
	st.busy = l.flying > 0 || l.congested > 0 || l.capacity > 0.1
	return st
}

func (l *line) level() strain.Level { return strain.Level(l.strain.Load()) }

// load remembers an ailment for a while, since a narrow window hides it.
func (l *line) load() load {
	if l.ailed = max(l.ailed-1, 0); l.ails.Swap(false) {
		l.ailed = spell
	}
	return load{
		rate: l.rate, waiting: len(l.queue),
		ailing: l.congested > 0 && l.ailed > 0,
		roomy:  l.congested == 0 && len(l.queue) == 0 && l.ailed == 0,
	}
}

// weight takes the mean of the sessions at the lines that are short of processors. Their shards
// may share those, and with equal windows all sessions would then gather at the most wanted.
func (l *line) weight(mean float64) float64 {
	if mean == 0 || l.level() != strain.Saturated {
		return 1
	}
	return min(max(float64(l.flying+len(l.queue))/mean, 1), heaviest)
}

func (l *line) moveWindow(overloaded bool, weight float64) {
	readsHeard, readsStood := l.reads.end()
	othersHeard, othersStood := l.others.end()
	heard, slow := readsHeard || othersHeard, l.trips.end()
	// Saturation alone is what a shard at its best rate looks like, and slow trips alone are slow statements or locks.
	readsStood = l.wire.end(l.narrowest()) || readsStood || slow && l.level() == strain.Saturated
	r := ample
	switch {
	case readsStood || othersStood:
		r = none
	case l.pressed > 0 && l.pressed < strainLag, (slow || !heard) && max(l.level(), strain.Now()) >= strain.Busy:
		r = doubtful
	}
	switch {
	case r == none:
		l.standing++
	case heard || l.waiting() == 0: // slow statements leave intervals without an answer
		l.standing = 0
	}
	// Under overload, neither a lull in the reports nor a shard's silence may let the crowd in.
	if overloaded && l.waiting() > 0 && l.congested > 0 {
		l.congested = memory
		readsStood = readsStood || l.readsCongested > 0
	}
	l.adjust(r, l.waiting() > 0 && (heard || !overloaded), weight)
	l.readsCongested = max(l.readsCongested-1, 0)
	if readsStood && l.congested > 0 {
		l.readsCongested = memory
	}
}

// age begins the next interval, and stops counting the attempts that have lasted too long.
func (l *line) age() {
	l.now++
	life := lifetime
	if usual := float64(l.flying) / max(l.rate, 0.01); usual*outlier < lifetime {
		life = max(int(usual*outlier), shortestLifetime)
	}
	for ; l.oldest <= l.now-life; l.oldest++ {
		l.count(l.oldest, -l.admitted[l.oldest%lifetime])
	}
}

// shed refuses the overdue, and chooses the end of the queue from which the rest are served.
func (l *line) shed(s *shedding, delay time.Duration, arrived float64) {
	l.short = max(int(l.capacity*s.delay/4), l.floor)
	for s.phase == refusing && (len(l.queue) > 2*l.short || l.overdue(delay)) || s.crowded && l.overdue(longestWait*delay) {
		if !l.refuse(l.queue[0], s.spells) {
			break
		}
	}
	// A new queue that grows fast may be the start of an overload, which takes longer to judge.
	sudden := l.pressed < 3*strainLag && arrived > 1.5*l.record && l.overdue(delay/2)
	hurried := s.phase == surging || s.phase == refusing && l.overdue(delay)
	l.newestFirst = (hurried || sudden) && !l.overdue(longWait*delay)
}

func (l *line) overdue(limit time.Duration) bool {
	return len(l.queue) > 0 && time.Since(l.queue[0].since) > limit
}
