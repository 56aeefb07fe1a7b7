package admit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/strain"
)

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

// line is the way to one shard: its window, and the queues before it.
type line struct {
	reads, others delays
	trips         trips
	strain        atomic.Uint32 // the latest strain.Level
	// pressure ranks the lines, as of the last interval.
	pressure atomic.Int64

	mu sync.Mutex
	window
	// now numbers the interval, and admitted splits those in flight by theirs, from oldest on.
	now, oldest int
	admitted    [lifetime]int
	// Each session waits in at most one place, so the limit on sessions bounds the queues.
	queue, retries []*Place
	newestFirst    bool
	// These are for this interval's demand.
	arrived, served, returned int
	// pressed counts the intervals in a row that have ended with some waiting.
	pressed int
	// readsCongested is as window.congested, for the congestion that reads have met.
	readsCongested int
}

// Place is an attempt's place at a Gate, or past it. The zero value is neither.
type Place struct {
	line     *line
	passed   bool
	admitted int // the interval
	since    time.Time
	queue    *[]*Place
	verdict  chan error // nil unless it is waiting
	// These outlast Leave, since a session uses one Place for all its transactions. servedAt is zero unless the last one waited.
	refusedIn int
	servedAt  time.Time
}

// Held reports whether p has entered a Gate and not left.
func (p *Place) Held() bool { return p.line != nil }

// Leave gives up p, if it is held, once the attempt has ended or no longer waits.
func (p *Place) Leave() {
	l := p.line
	if l == nil {
		return
	}
	next := Place{refusedIn: p.refusedIn}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case p.passed:
		l.ended++
		if !p.since.IsZero() {
			l.served++
			next.servedAt = time.Now()
		}
		if p.admitted >= l.oldest {
			l.count(p.admitted, -1)
			l.serve()
		}
	case p.verdict != nil:
		i := slices.Index(*p.queue, p)
		*p.queue = slices.Delete(*p.queue, i, i+1)
	}
	*p = next
}

func (l *line) enter(p *Place, claim Claim) <-chan error {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.line = l
	if !p.servedAt.IsZero() && time.Since(p.servedAt) < straightBack {
		l.returned++
	}
	if claim == Holding || claim == Reading && l.readsCongested == 0 || !l.full() {
		l.pass(p)
		return nil
	}
	p.since = time.Now()
	p.verdict = make(chan error, 1)
	p.queue = &l.retries
	if claim != Retry {
		p.queue = &l.queue
		l.arrived++
	}
	*p.queue = append(*p.queue, p)
	return p.verdict
}

func (l *line) waiting() int { return len(l.queue) + len(l.retries) }

func (l *line) pass(p *Place) {
	p.passed = true
	p.admitted = l.now
	l.count(l.now, 1)
}

func (l *line) count(admitted, n int) {
	l.admitted[admitted%lifetime] += n
	l.flying += n
}

// serve admits those that fit.
func (l *line) serve() {
	for l.waiting() > 0 && !l.full() {
		var p *Place
		switch {
		case len(l.retries) > 0:
			p = l.retries[0]
		case l.newestFirst:
			p = l.queue[len(l.queue)-1]
		default:
			p = l.queue[0]
		}
		l.pass(p)
		p.answer(nil)
	}
}

// answer ends the wait of p, which is at one end of its queue.
func (p *Place) answer(verdict error) {
	if queue := *p.queue; queue[0] == p {
		*p.queue = queue[1:]
	} else {
		*p.queue = queue[:len(queue)-1]
	}
	p.verdict <- verdict
	p.verdict = nil
}

// tick moves the window by what the shard has reported, and admits or refuses those that wait.
func (l *line) tick(g *Gate, span float64) (st status) {
	s := &g.shedding
	l.mu.Lock()
	defer l.mu.Unlock()
	st.sessions = l.flying + len(l.queue)
	l.measure(span)
	l.moveWindow(s.phase != orderly || s.crowded, g.mean)
	l.age()
	if l.congested > 0 && len(l.queue) > 0 {
		st.demand = demand{waiting: len(l.queue), arrived: float64(l.arrived) / span, rate: l.rate, capacity: l.capacity, record: l.record}
	}
	st.served, st.returned = l.served, l.returned
	st.saturated = l.congested > 0 && strain.Level(l.strain.Load()) == strain.Saturated
	// A new queue that grows fast may be the start of an overload, which takes longer to judge.
	sudden := l.pressed < 2*strainLag && float64(l.arrived)/span > 1.5*l.record && l.overdue(g.maxDelay/2)
	l.arrived, l.served, l.returned = 0, 0, 0
	patience := time.Duration(s.patience()) * g.maxDelay
	// A queue that will soon be served is no overload, even if one was left at its bottom.
	for s.phase == refusing && l.congested > 0 && l.overdue(patience) && float64(len(l.queue)) > l.capacity*s.delay/2 {
		s.refuse(&l.queue[0].refusedIn)
		l.queue[0].answer(ErrCongested)
	}
	l.newestFirst = (s.phase != orderly || sudden) && !l.overdue(patience)
	l.serve()
	l.pressure.Store(int64(l.congested + l.waiting()))
	st.busy = l.flying > 0 || l.congested > 0 || l.capacity > 0.1
	return st
}

func (l *line) overdue(patience time.Duration) bool {
	return len(l.queue) > 0 && time.Since(l.queue[0].since) > patience
}

// status is what a line tells its Gate at the end of an interval.
type status struct {
	demand
	// sessions counts those that wait or are in flight, and saturated says that they are short of processors.
	sessions  int
	saturated bool
	// busy says that another interval must follow.
	busy bool
}

// moveWindow takes the mean of the sessions at the lines that are short of processors.
func (l *line) moveWindow(overloaded bool, mean float64) {
	readsHeard, readsStood := l.reads.end()
	othersHeard, othersStood := l.others.end()
	heard := readsHeard || othersHeard
	// Saturation alone is what a shard at its best rate looks like, and slow trips alone are slow statements or locks.
	slow, level := l.trips.end(), strain.Level(l.strain.Load())
	saturated := level == strain.Saturated
	readsStood = readsStood || slow && saturated
	if l.pressed++; l.waiting() == 0 {
		l.pressed = 0
	}
	r := ample
	if readsStood || othersStood {
		r = none
	} else if l.pressed > 0 && l.pressed < strainLag || (slow || !heard) && max(level, strain.Now()) >= strain.Busy {
		r = doubtful
	}
	// Under overload, neither a lull in the reports nor a shard's silence may let the crowd in.
	if overloaded && l.waiting() > 0 && l.congested > 0 {
		l.congested = memory
		readsStood = readsStood || l.readsCongested > 0
	}
	l.readsCongested = max(l.readsCongested-1, 0)
	// Saturated shards may share their processors. With equal windows, all sessions would then gather at the most wanted.
	weight := 1.0
	if saturated && mean > 0 {
		weight = min(max(float64(l.flying+len(l.queue))/mean, 1), heaviest)
	}
	l.adjust(r, l.waiting() > 0 && (heard || !overloaded), weight)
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
