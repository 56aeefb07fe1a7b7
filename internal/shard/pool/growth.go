package pool

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sluicedb/sluice/internal/cores"
)

// Starting a backend costs as much as some dozens of statements, and as much again until it has its plans. When the
// machine is saturated, more backends only make each of them slower, which makes demands wait, which would start more.
// So a demand then waits for as long as the last start took, and the pool rests between starts: for a multiple of that
// if one demand waits, and hardly at all for a new primary's backlog.
// Both stretch with the wait for a processor, which no fixed time does. See journal/fixed-costs.md.
const (
	eagerBackends = 4
	maxConnecting = 4
	growthDelay   = 2 * time.Millisecond
	restFactor    = 9
	// roomy is the idle share of the machine above which there is no rest. Demands
	// then wait because transactions keep their backends over slow round trips.
	roomy = 0.25
	// While over tight of it is idle, the pool keeps one backend idle for each reserveShare that are busy.
	tight        = 0.1
	reserveShare = 4
	// In a full pool, a backend that suits is likely to come free sooner than one could be replaced, and one
	// that was just used to be needed again. So a demand waits for replaceDelay, unless one has been idle that long.
	replaceDelay = 20 * time.Millisecond
	// stuckAfter more without a suitable backend coming free means that waiting will not help.
	stuckAfter = 30 * time.Millisecond
	// longestStart bounds what one slow start counts for.
	longestStart = 125 * time.Millisecond
)

var backendsStarted = promauto.NewCounter(prometheus.CounterOpts{Name: "sluice_backends_started_total", Help: "PostgreSQL backends that were started."})

// mayConnect reports whether t has waited long enough for a new backend, given the idle share of the machine.
func (p *Pool) mayConnect(t *Ticket, now time.Time, spare float64) bool {
	waited := now.Sub(t.since)
	switch {
	case p.open == p.size:
		return waited > replaceDelay || now.Sub(p.idle[p.idlest()].idleSince) > replaceDelay
	case p.busy+p.connecting < eagerBackends:
		return true
	case waited < growthDelay:
		return false
	case spare > roomy:
		return p.connecting == 0 || t.outbid.IsZero() && len(p.idle) > 0 || now.Sub(p.lastPut) > stuckAfter
	}
	// Idle backends that do not suit prove nothing, since any migration leaves some.
	stuck := now.Sub(cmp.Or(t.outbid, t.since)) > p.startTook+stuckAfter
	return stuck || waited > p.startTook && p.hasRested(now, len(p.waiting))
}

// hasRested gives a queue of any length the same time in which to be worked off.
func (p *Pool) hasRested(now time.Time, waiting int) bool {
	return now.Sub(p.lastStart) > restFactor*p.startTook/time.Duration(waiting)
}

// grow connects for the demands that have waited long enough.
func (p *Pool) grow() {
	for _, t := range p.waiting {
		if p.connecting == maxConnecting || p.open == p.size && len(p.idle) == 0 {
			return
		}
		if t.covered {
			continue
		}
		if !p.mayConnect(t, time.Now(), cores.Latest().Spare) {
			p.growLater()
			return
		}
		if p.open == p.size {
			p.closeIdle(p.idlest()) // it does not suit
		}
		t.covered = true
		p.startConnecting(t)
	}
}

// growAhead follows each loan. It keeps some backends in hand, so that a burst does not have to wait for them.
func (p *Pool) growAhead(profile *Profile) {
	short := p.busy >= eagerBackends && len(p.idle) < p.busy/reserveShare
	if short && p.open < p.size && p.connecting == 0 && cores.Latest().Spare > tight && p.hasRested(time.Now(), 1) {
		p.startConnecting(&Ticket{Demand: Demand{Profile: profile}})
	}
}

func (p *Pool) startConnecting(t *Ticket) {
	p.open, p.connecting = p.open+1, p.connecting+1
	p.lastStart = time.Now()
	go p.connect(t, p.epoch)
}

func (p *Pool) growLater() {
	if p.growth != nil {
		return
	}
	p.growth = time.AfterFunc(max(growthDelay, p.startTook/4), func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.growth = nil
		p.grow()
	})
}

func (p *Pool) connect(t *Ticket, epoch uint64) {
	started := time.Now()
	b, err := p.server.Connect(p.ctx, t.Profile.role, p.settings)
	backendsStarted.Inc()
	p.mu.Lock()
	defer p.unlock()
	p.startTook = min(time.Since(started), longestStart)
	p.connecting--
	t.covered = false
	if err == nil {
		b.epoch = epoch
		p.offer(b)
		return
	}
	p.open--
	if p.dequeue(t) {
		t.err = err
		p.answered = append(p.answered, t)
	}
	p.grow()
}
