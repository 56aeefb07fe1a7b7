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
	// shortest may always wait in a line. A gateway has a hundred lines, and with more they would keep the
	// sessions that its clients need to work a backlog off. See journal/bugs/short-queues-keep-all-sessions.md.
	shortest = 2
)

// tick moves the window by what has been reported, and admits or refuses those that wait. It adds the rest to the demand.
func (l *line) tick(g *Gate, span float64, all *demand) {
	arrived := float64(l.arrived) / span
	l.arrived = 0
	if l.pressed++; l.waiting() == 0 {
		l.pressed = 0
	}
	l.measure(span)
	l.moveWindow(g.shedding.phase != orderly || g.shedding.crowded)
	l.age()
	if l.congested > 0 && len(l.queue) > 0 {
		all.waiting += len(l.queue)
		all.capacity += l.capacity
	}
	l.shed(&g.shedding, g.maxDelay, arrived)
	l.serve()
	l.pressure.Store(int64(l.congested + l.waiting()))
}

// busy reports whether another interval must follow.
func (l *line) busy() bool { return l.flying > 0 || l.congested > 0 || l.capacity > 0.1 }

func (l *line) moveWindow(overloaded bool) {
	readsHeard, readsStood := l.reads.end()
	othersHeard, othersStood := l.others.end()
	heard, slow := readsHeard || othersHeard, l.trips.end()
	level := l.strains.end()
	// Saturation alone is what a shard at its best rate looks like, and slow trips alone are slow statements or locks.
	readsStood = l.wire.end(l.narrowest()) || readsStood || slow && level == strain.Saturated
	r := ample
	switch {
	case readsStood || othersStood:
		r = none
	case l.pressed > 0 && l.pressed < strainLag, (slow || !heard) && max(level, strain.Now()) >= strain.Busy:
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
	l.adjust(r, l.waiting() > 0 && (heard || !overloaded))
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
	l.short = max(int(l.capacity*s.delay/4), shortest)
	for s.phase == refusing && (len(l.queue) > 2*l.short || l.overdue(delay)) || s.crowded && l.overdue(longestWait*delay) {
		if !l.refuse(l.queue[0]) {
			break
		}
	}
	// A new queue that grows fast may be the start of an overload, which takes longer to judge.
	sudden := l.pressed < 3*strainLag && arrived > 1.5*l.record && l.overdue(delay/2)
	hurried := s.phase == surging || s.phase == refusing && l.overdue(delay)
	// Once many give up, the oldest are about to, and would take a backend only to be cancelled there.
	const fading, many = 0.25, 0.2
	if l.forsaken = max(l.forsaken-1, 0); l.gaveUp*fading > many*max(l.rate, fading) {
		l.forsaken = lifetime
	}
	l.gaveUp *= 1 - fading
	l.newestFirst = (hurried || sudden) && !l.overdue(longWait*delay) || l.forsaken > 0
}

func (l *line) overdue(limit time.Duration) bool {
	return len(l.queue) > 0 && time.Since(l.queue[0].since) > limit
}
