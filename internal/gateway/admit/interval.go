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
	arrived := float64(l.arrived) / span
	st.sessions, st.served, st.returned = l.flying+len(l.queue), l.served, l.returned
	st.queued, st.paced = l.arrived, l.paced
	l.arrived, l.paced, l.served, l.returned = 0, 0, 0, 0
	if g.dazed > 0 {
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
	if l.congested > 0 && len(l.queue) > 0 {
		st.waiting, st.arrived = len(l.queue), arrived
		st.rate, st.capacity, st.record = l.rate, l.capacity, l.record
	}
	l.shed(&g.shedding, g.maxDelay, arrived)
	l.serve()
	l.pressure.Store(int64(l.congested + l.waiting()))
	st.saturated = l.congested > 0 && l.level() == strain.Saturated
	st.busy = l.flying > 0 || l.congested > 0 || l.capacity > 0.1
	return st
}

func (l *line) level() strain.Level { return strain.Level(l.strain.Load()) }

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
	patience := time.Duration(s.patience()) * delay
	// A queue that will soon be served is no overload, even if one was left at its bottom.
	short := int(l.capacity * s.delay / 2)
	if s.hurries() {
		for l.congested > 0 && len(l.queue) > short/4 {
			l.refuseOldest(s)
		}
	}
	// Each interval refuses its share, early if need be. Otherwise a closed loop's sessions would stay
	// in the bunches in which they came, and between two bunches even the newest would have waited long.
	share := len(l.queue) * int(interval) / int(patience)
	for s.phase == refusing && l.congested > 0 && len(l.queue) > short && (l.overdue(patience) || share > 0 && l.overdue(delay)) {
		share--
		l.refuseOldest(s)
	}
	// A new queue that grows fast may be the start of an overload, which takes longer to judge.
	sudden := l.pressed < 2*strainLag && arrived > 1.5*l.record && l.overdue(delay/2)
	l.newestFirst = (s.phase != orderly || sudden) && !l.overdue(patience)
}

func (l *line) refuseOldest(s *shedding) {
	s.refuse(&l.queue[0].refusedIn)
	l.queue[0].answer(ErrCongested)
}

func (l *line) overdue(patience time.Duration) bool {
	return len(l.queue) > 0 && time.Since(l.queue[0].since) > patience
}
