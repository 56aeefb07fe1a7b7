package pool

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/sluicedb/sluice/internal/cores"
)

// Starting a backend costs as much as some dozens of statements. When the
// machine is saturated, more backends only make each of them slower, which
// makes demands wait, which would start more. So while backends keep coming
// free, the pool rests between connections for a multiple of the time that the
// last one took: little on an idle machine, and long on a busy one.
const (
	eagerBackends = 4
	maxConnecting = 4
	growthDelay   = 2 * time.Millisecond
	restFactor    = 8
	// roomy is the idle share of the machine above which there is no rest. Demands
	// then wait because transactions keep their backends over slow round trips.
	roomy = 0.25
	// While over tight of it is idle, the pool keeps one backend idle for each reserveShare that are busy.
	tight        = 0.1
	reserveShare = 4
	// In a full pool, a backend that suits is likely to come free sooner than one could be replaced, and one
	// that was just used to be needed again. So a demand waits for replaceDelay, unless one has been idle that long.
	replaceDelay = 20 * time.Millisecond
	// stuckAfter without a backend coming free means that waiting will not help.
	stuckAfter = 30 * time.Millisecond
)

var backendsStarted = promauto.NewCounter(prometheus.CounterOpts{Name: "sluice_backends_started_total", Help: "PostgreSQL backends that were started."})

// mayConnect reports whether t has waited long enough for a new backend.
func (p *Pool) mayConnect(t *Ticket) bool {
	now := time.Now()
	// Idle backends that suit nobody are common, as after a migration. They must not lift the rest for everyone.
	unmatched := len(p.idle) > 0 && !t.outbid
	switch {
	case p.open == p.size:
		return now.Sub(t.since) > replaceDelay || now.Sub(p.idle[0].idleSince) > replaceDelay
	case p.open < eagerBackends || unmatched && p.busy < eagerBackends:
		return true
	case now.Sub(t.since) < growthDelay:
		return false
	}
	rested := now.After(p.restUntil) || cores.Latest().Spare > roomy
	return unmatched || p.connecting == 0 && rested || now.Sub(p.lastPut) > stuckAfter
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
		if !p.mayConnect(t) {
			p.growLater()
			return
		}
		if p.open == p.size {
			p.closeIdle(0) // it does not suit
		}
		t.covered = true
		p.startConnecting(t)
	}
}

// growAhead follows each loan. It keeps some backends in hand, so that a burst does not have to wait for them.
func (p *Pool) growAhead(profile *Profile) {
	short := p.busy >= eagerBackends && len(p.idle) < p.busy/reserveShare
	if short && p.open < p.size && p.connecting == 0 && cores.Latest().Spare > tight && time.Now().After(p.restUntil) {
		p.startConnecting(&Ticket{Demand: Demand{Profile: profile}})
	}
}

func (p *Pool) startConnecting(t *Ticket) {
	p.open, p.connecting = p.open+1, p.connecting+1
	go p.connect(t, p.epoch)
}

func (p *Pool) growLater() {
	if p.growth != nil {
		return
	}
	p.growth = time.AfterFunc(growthDelay, func() {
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
	p.restUntil = time.Now().Add(min(restFactor*time.Since(started), time.Second))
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
