package admit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// line is the way to one shard: its window, and the queues before it.
type line struct {
	shard         int
	reads, others delays
	trips         trips
	wire          wire
	strain        atomic.Uint32 // the latest strain.Level
	ails          atomic.Bool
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
	// short is how many may wait during refusals, of which allowance has how many are left in this interval, for all lines.
	short     int
	allowance *atomic.Int64
	// tally has the counts of this interval's demand.
	tally demand
	// pressed counts the intervals in a row that have ended with some waiting.
	pressed int
	// readsCongested is as window.congested, for the congestion that reads have met.
	readsCongested int
	// ailed counts down the intervals since a Sample was Ailing, and ails says that one of this interval was.
	ailed int
	// exempt says that the present refusals are only for other lines, which ail.
	exempt bool
}

// Place is an attempt's place at a Gate, or past it. The zero value is neither.
type Place struct {
	line     *line
	passed   bool
	admitted int // the interval
	since    time.Time
	queue    *[]*Place
	verdict  chan error // nil unless it is waiting
	retry    bool
	// These outlast Leave, since a session uses one Place for all its transactions. served says that the last one ran, after a wait or as its first.
	refusedIn int
	served    bool
	rhythm    rhythm
	last      *line
}

// Held reports whether p has entered a Gate and not left.
func (p *Place) Held() bool { return p.line != nil }

// Leave gives up p, if it is held, once the attempt has ended or no longer waits.
func (p *Place) Leave() {
	l := p.line
	if l == nil {
		return
	}
	next := Place{refusedIn: p.refusedIn, rhythm: p.rhythm, last: l}
	next.rhythm.leftAt = time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.tally.held--
	switch {
	case p.passed:
		if l.ended++; !p.retry {
			l.tally.ended++
		}
		if !p.since.IsZero() || p.last == nil {
			l.tally.served++
			next.served = true
		}
		l.discount(p)
	case p.verdict != nil:
		i := slices.Index(*p.queue, p)
		*p.queue = slices.Delete(*p.queue, i, i+1)
	}
	*p = next
}

// WaitsFor says that the attempt waits for a shard that seems to be in trouble. It then no longer counts in the window of another shard.
func (p *Place) WaitsFor(shard int) {
	l := p.line
	if l == nil || l.shard == shard {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.passed {
		l.discount(p)
	}
}

func (l *line) discount(p *Place) {
	if p.admitted >= l.oldest {
		l.count(p.admitted, -1)
		p.admitted = l.oldest - 1
		l.serve()
	}
}

func (l *line) enter(p *Place, claim Claim, m *mood) <-chan error {
	now := time.Now()
	if claim != Retry {
		p.rhythm.arrive(now, m.calm, m.era)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	p.line, p.retry = l, claim == Retry
	l.tally.held++
	if p.served && now.Sub(p.rhythm.leftAt) < m.straightBack {
		l.tally.returned++
	}
	if claim == Holding || claim == Reading && l.readsFindRoom() || !l.full() {
		l.pass(p)
		return nil
	}
	p.since = now
	p.verdict = make(chan error, 1)
	p.queue = &l.retries
	if claim != Retry {
		p.queue = &l.queue
		if l.tally.queued++; p.rhythm.paced(m.era) {
			l.tally.paced++
		}
		if p.last != nil && p.last != l {
			l.tally.roaming++
		}
	}
	*p.queue = append(*p.queue, p)
	verdict := p.verdict
	if m.spell > 0 && !p.retry && len(l.queue) > l.short {
		l.refuse(p, m.spell)
	}
	return verdict
}

// refuse turns away p, which is at one end of the queue, and reports whether it may.
func (l *line) refuse(p *Place, spell int) bool {
	if l.congested == 0 || l.exempt || l.allowance.Add(-1) < 0 {
		return false
	}
	if p.refusedIn != spell {
		p.refusedIn = spell
		l.tally.refused++
	}
	p.answer(ErrCongested)
	return true
}

// readsFindRoom is bounded, since congestion can take a second to show, and thousands of reads would be in flight by then.
func (l *line) readsFindRoom() bool { return l.readsCongested == 0 && l.flying < l.limit+l.open() }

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
