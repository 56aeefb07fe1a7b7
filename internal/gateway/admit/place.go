package admit

import (
	"slices"
	"time"
)

// Place is an attempt's place at a Gate, or past it. The zero value is neither.
//
// It passes its machine's line and then its shard's. While it waits for the shard it does not count on the
// machine, so that a bad shard holds up no other. It then goes ahead of those that have yet to wait.
type Place struct {
	gate           *Gate
	machine, shard ticket
	claim          Claim
	// since and until are when it began and ceased to wait, if it has, and awaited is the line.
	since, until time.Time
	awaited      *line
	queue        *[]*Place  // nil unless it is waiting
	verdict      chan error // nil unless it has waited
	// refusedIn is the last spell that refused it. That outlasts Leave, since a session uses one Place for all its transactions.
	refusedIn int
}

// ticket is a Place's part in one line.
type ticket struct {
	*line
	passed   bool
	admitted int // the interval
}

// Held reports whether p has entered a Gate and not left.
func (p *Place) Held() bool { return p.gate != nil }

// Leave gives up p, if it is held, once the attempt has ended or no longer waits.
func (p *Place) Leave() {
	g := p.gate
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.tally.held--
	switch {
	case p.machine.passed:
		p.machine.ended++
		if p.shard.ended++; p.claim != Retry {
			g.tally.ended++
		}
	case p.queue != nil:
		i := slices.Index(*p.queue, p)
		*p.queue = slices.Delete(*p.queue, i, i+1)
	}
	p.shard.discount()
	p.machine.discount()
	*p = Place{refusedIn: p.refusedIn}
}

// Forsake says that the client has given up, by a timeout, a cancel or a hang-up. That counts if most of its time went in the queue,
// unless others there have shown far more patience.
func (p *Place) Forsake() {
	g := p.gate
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if l := p.awaited; l != nil && (p.until.IsZero() || p.until.Sub(p.since) > time.Since(p.until)) && !l.overdue(2*time.Since(p.since)) {
		l.gaveUp++
	}
}

// WaitsFor says that the attempt waits for a shard that seems to be in trouble. It then counts in no other shard's window.
// Nor does it in its machine's, unless that is congested, since every shard then seems to be in trouble.
func (p *Place) WaitsFor(shard int) {
	g := p.gate
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.shard.line != g.shards.at(shard) {
		p.shard.discount()
	}
	if p.machine.congested == 0 {
		p.machine.discount()
	}
}

// The methods below need the Gate's lock.

func (t *ticket) pass() {
	t.passed, t.admitted = true, t.now
	t.count(t.now, 1)
}

func (t *ticket) discount() {
	if t.passed && t.admitted >= t.oldest {
		t.count(t.admitted, -1)
		t.admitted = t.oldest - 1
		t.serve()
	}
}

// proceed follows p's turn in a line, which has room for it.
func (p *Place) proceed(from *line) {
	switch {
	case from == p.shard.line:
		if p.shard.pass(); !p.machine.admits(p.claim) {
			p.wait(p.machine.line)
			return
		}
	case p.shard.passed:
	case p.shard.admits(p.claim):
		p.shard.pass()
	default:
		p.wait(p.shard.line)
		return
	}
	p.machine.pass()
	p.answer(nil)
}

// wait puts p at the end of one of a line's queues.
func (p *Place) wait(l *line) {
	if p.verdict == nil {
		p.since, p.verdict = time.Now(), make(chan error, 1)
	}
	if p.claim == Retry || p.shard.passed {
		p.queue, l.retries = &l.retries, append(l.retries, p)
		return
	}
	p.queue, p.awaited, l.queue = &l.queue, l, append(l.queue, p)
	if l.arrived++; p.gate.shedding.phase == refusing && len(l.queue) > l.short {
		l.refuse(p)
	}
}

// leaveQueue takes p from either end of its queue.
func (p *Place) leaveQueue() {
	if queue := *p.queue; queue[0] == p {
		*p.queue = queue[1:]
	} else {
		*p.queue = queue[:len(queue)-1]
	}
	p.queue = nil
}

// answer ends p's wait, if it has had one.
func (p *Place) answer(verdict error) {
	if p.verdict != nil {
		p.until = time.Now()
		p.gate.tell(p.verdict, verdict)
	}
}
