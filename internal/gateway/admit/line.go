package admit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// lifetime is for how many intervals an attempt counts. One that lasts longer is mostly waiting.
const lifetime = 40

// line is the way to one shard: its window, and the queues before it.
type line struct {
	reads, others delays
	trips         trips
	saturated     atomic.Bool
	// pressure ranks the lines, as of the last interval.
	pressure atomic.Int64

	mu sync.Mutex
	window
	// now numbers the interval, and admitted splits those in flight by theirs.
	now      int
	admitted [lifetime]int
	// Each session waits in at most one place, so the limit on sessions bounds the queues.
	queue, retries []*Place
	newestFirst    bool
	// readsCongested is as window.congested, for the congestion that reads have met.
	readsCongested int
}

// Place is an attempt's place at a Gate, or past it. The zero value is neither.
type Place struct {
	line     *line
	counted  bool
	admitted int // the interval
	since    time.Time
	queue    *[]*Place
	verdict  chan error // nil unless it is waiting
	// refusedIn outlasts Leave, since a session uses one Place for all its transactions.
	refusedIn int
}

// Held reports whether p has entered a Gate and not left.
func (p *Place) Held() bool { return p.line != nil }

// Leave gives up p, if it is held, once the attempt has ended or no longer waits.
func (p *Place) Leave() {
	l := p.line
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.counted && l.now-p.admitted < lifetime {
		l.count(p.admitted, -1)
		l.ended++
		l.serve()
	} else if p.verdict != nil {
		i := slices.Index(*p.queue, p)
		*p.queue = slices.Delete(*p.queue, i, i+1)
	}
	*p = Place{refusedIn: p.refusedIn}
}

func (l *line) enter(p *Place, claim Claim) <-chan error {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.line = l
	if claim == Holding || claim == Reading && l.readsCongested == 0 || !l.full() {
		l.pass(p)
		return nil
	}
	p.since = time.Now()
	p.verdict = make(chan error, 1)
	p.queue = &l.queue
	if claim == Retry {
		p.queue = &l.retries
	}
	*p.queue = append(*p.queue, p)
	return p.verdict
}

func (l *line) waiting() int { return len(l.queue) + len(l.retries) }

func (l *line) pass(p *Place) {
	p.counted = true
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

// demand is what lines tell their Gate at the end of an interval.
type demand struct {
	// waiting and capacity count only at congested shards. Other waits are for locks or a failover.
	waiting  int
	capacity float64
	// busy says that another interval must follow.
	busy bool
}

func (d *demand) add(other demand) {
	d.waiting += other.waiting
	d.capacity += other.capacity
	d.busy = d.busy || other.busy
}

// tick moves the window by what the shard has reported, and admits or refuses those that wait.
func (l *line) tick(s *shedding, maxDelay time.Duration) (d demand) {
	l.mu.Lock()
	defer l.mu.Unlock()
	readsHeard, readsStood := l.reads.end()
	othersHeard, othersStood := l.others.end()
	heard := readsHeard || othersHeard
	// Saturation alone is what a shard at its best rate looks like, and slow trips alone are slow statements or locks.
	slow := l.trips.end()
	readsStood = readsStood || slow && l.saturated.Load()
	stood := readsStood || othersStood
	overloaded := s.phase != orderly
	// Under overload, neither a lull in the reports nor a shard's silence may let the crowd in.
	if overloaded && l.waiting() > 0 && l.congested > 0 {
		l.congested = memory
		readsStood = readsStood || l.readsCongested > 0
	}
	l.readsCongested = max(l.readsCongested-1, 0)
	if readsStood {
		l.readsCongested = memory
	}
	l.adjust(stood, l.waiting() > 0 && (heard || !overloaded))
	l.now++
	l.count(l.now, -l.admitted[l.now%lifetime])
	l.newestFirst = overloaded

	if l.congested > 0 && len(l.queue) > 0 {
		d = demand{waiting: len(l.queue), capacity: l.capacity}
		for s.phase == refusing && len(l.queue) > 0 && time.Since(l.queue[0].since) > maxDelay {
			s.refuse(&l.queue[0].refusedIn)
			l.queue[0].answer(ErrCongested)
		}
	}
	l.serve()
	l.pressure.Store(int64(l.congested + l.waiting()))
	d.busy = l.flying > 0 || l.congested > 0 || l.capacity > 0.1
	return d
}
