// Package admit decides when an attempt may start. It never stops one that has.
//
// A Gate has one window for each shard, which narrows while work queues for that shard's backends, or on the way there.
// It has another for each machine, since shards share its processors. That narrows while those are saturated, and round trips show a queue.
// Attempts that do not fit wait here, where they hold nothing. Arrivals are refused only when a crowd has a
// long wait ahead and does not shrink, and no stall explains it (arrears.go). How its clients would answer
// a wait does not count, since a backlog and a closed loop send the same bytes. See journal/any-crowd.md.
//
// Slow statements and waits for locks never narrow a window by themselves, since turning others
// away would not shorten them. Nor does a congested shard hold up an attempt that starts elsewhere.
//
// A Pacer slows large results while short transactions need the processors.
package admit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/strain"
)

const (
	// DefaultMaxDelay is how long a new transaction may wait under lasting overload.
	DefaultMaxDelay = 100 * time.Millisecond
	// bulkPatience multiplies that for large results.
	bulkPatience = 600
	// burst is how many attempts a gateway at rest lets in at once, over all shards.
	burst = 64
	// busyShare of the sessions may have places. Of the others, many are on the way from or to their clients.
	busyShare = 0.7
)

// The refusals.
var (
	ErrCongested = sqlerr.New(sqlerr.CodeOverloaded, "the cluster is overloaded, and the transaction was not started")
	ErrFull      = sqlerr.New(sqlerr.CodeOverloaded, "the gateway's buffers are full, and the transaction was not started")
)

// Claim says how an attempt treats a full window.
type Claim byte

const (
	// New waits, and may be refused.
	New Claim = iota
	// Reading is New, except that it passes while reads find room on the shard. Shards keep backends for them.
	Reading
	// Retry waits ahead of the new, and is never refused. If all retries came back at once after a
	// failover, they would take all backends and then wait for each other's.
	Retry
	// Holding does not wait, since it holds a row that others wait for, or has a queue of its own.
	Holding
)

// Gate admits one gateway's attempts.
type Gate struct {
	budget   *boundary.Budget
	maxDelay time.Duration
	bounds   bounds
	gateways func() int
	far      func() bool
	// sessions is nil until CountSessions.
	sessions func() int
	machine  func(shard int) int
	// after is time.AfterFunc, tell a send and strain the process's own, but for tests.
	after  func(time.Duration, func())
	tell   func(chan error, error)
	strain func() strain.Level

	shards, machines lines
	congested        atomic.Bool

	mu sync.Mutex
	// ticking says that the end of the interval is scheduled.
	ticking  bool
	ticked   time.Time
	shedding shedding
	// tally has the counts of this interval's demand.
	tally demand
	// allowance is how many more may be refused in this interval.
	allowance int
}

// NewGate returns the Gate for a cluster of that many shards. It also holds new transactions
// while budget is scarce. A maxDelay of zero is DefaultMaxDelay.
func NewGate(budget *boundary.Budget, shards int, maxDelay time.Duration) *Gate {
	short := bounds{floor: 8, rest: max(16, burst/shards), prompt: 20 * time.Millisecond, leaps: true}
	return newGate(budget, shards, cmp.Or(maxDelay, DefaultMaxDelay), short)
}

// ShareWith takes a function that counts the cluster's gateways. It must come before any other call.
func (g *Gate) ShareWith(gateways func() int) { g.gateways = gateways }

// SetDistance takes a function that tells whether the shards are far away. It must come before any other call.
func (g *Gate) SetDistance(far func() bool) { g.far = far }

// CountSessions takes a function that counts the gateway's sessions, and takes no lock.
func (g *Gate) CountSessions(sessions func() int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.sessions = sessions
}

// Locate takes a function that numbers the shards' machines, from zero. It must come before any other call.
// Without it, each shard has a machine to itself.
func (g *Gate) Locate(machine func(shard int) int) {
	g.machine = machine
	g.fitBounds()
	for _, m := range g.machines.all() {
		m.limit = m.rest
	}
}

// NewBulk returns a Gate for large results, so that short transactions do not queue behind them.
func (g *Gate) NewBulk() *Gate {
	bulk := newGate(g.budget, len(g.shards.all()), bulkPatience*g.maxDelay, bounds{floor: 8, rest: 16})
	bulk.Locate(g.machine)
	return bulk
}

func newGate(budget *boundary.Budget, shards int, maxDelay time.Duration, b bounds) *Gate {
	g := &Gate{budget: budget, maxDelay: maxDelay, bounds: b, shards: lines{first: b}, machines: lines{first: b}}
	g.gateways, g.machine = func() int { return 1 }, func(shard int) int { return shard }
	g.far = func() bool { return false }
	g.after = func(d time.Duration, f func()) { time.AfterFunc(d, f) }
	g.tell = func(to chan error, verdict error) { to <- verdict }
	g.strain = strain.Now
	g.shedding = shedding{delay: float64(maxDelay) / float64(interval)}
	g.shards.at(shards - 1)
	return g
}

func (g *Gate) machineOf(shard int) *line { return g.machines.at(g.machine(shard)) }

// fitBounds follows the number of gateways, and of each machine's shards.
func (g *Gate) fitBounds() {
	each := g.bounds.sharedBy(g.gateways())
	if g.far() && !g.shortOfSessions() {
		each = each.fromAfar()
	}
	for _, m := range g.machines.all() {
		m.shards = 0
	}
	for shard, l := range g.shards.all() {
		l.bounds = each
		g.machineOf(shard).shards++
	}
	for _, m := range g.machines.all() {
		m.bounds = each.forMachine(m.shards)
	}
}

// shortOfSessions reports whether the clients of a refusing gateway have hardly a session left for what is to be refused.
// Their backlog then stays, unless fewer are admitted at once. See journal/bugs/short-queues-keep-all-sessions.md.
func (g *Gate) shortOfSessions() bool {
	return g.shedding.phase == refusing && g.sessions != nil && float64(g.tally.held) > busyShare*float64(g.sessions())
}

// Sample is what one answer says of its shard.
type Sample struct {
	// Read says that the request left nothing behind.
	Read bool
	// Queued is how long such requests have been waiting for a backend.
	Queued time.Duration
	// Trip is the time that the request spent on the way, and on or before a backend. It is zero if that says nothing of the shard's load.
	Trip time.Duration
	// Wire is the part of a Trip that the request and its answer spent on their way.
	Wire time.Duration
	// Strain is that on the shard, or on the way there.
	Strain strain.Level
	// Straggles says that the shard is far slower than the rest.
	Straggles bool
}

// Report takes no lock. A lost race between two reports does no harm.
func (g *Gate) Report(shard int, s Sample) {
	l := g.shards.at(shard)
	if s.Read {
		l.reads.report(s.Queued)
	} else {
		l.others.report(s.Queued)
	}
	if s.Wire > 0 {
		l.wire.report(s.Wire)
	}
	if s.Straggles { // so it says nothing of its machine
		l.reportTrip(s.Trip, s.Strain)
		return
	}
	l.reportTrip(s.Trip, min(s.Strain, strain.Busy))
	m := g.machineOf(shard)
	m.others.report(0)
	m.reportTrip(s.Trip, s.Strain)
}

func (l *line) reportTrip(trip time.Duration, level strain.Level) {
	if trip > 0 {
		l.trips.report(trip)
	}
	l.strains.report(level)
}

// Excuse keeps refusals from beginning for a while. It is for work that has waited for a
// new primary, which meets that backlog with no backends started.
func (g *Gate) Excuse() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shedding.excuse()
	g.keepTicking()
}

// Congested reports whether some machine has lately had a long queue for its processors. It takes no lock.
func (g *Gate) Congested() bool { return g.congested.Load() }

// Full reports whether a new transaction must first AwaitRoom.
func (g *Gate) Full() bool { return g.budget.Scarce() }

// AwaitRoom waits until the gateway's buffers can take another transaction.
func (g *Gate) AwaitRoom(ctx context.Context) error {
	for g.Full() {
		if !alarm.Sleep(ctx, DefaultMaxDelay) {
			return ErrFull
		}
	}
	return nil
}

// Narrower returns whichever of two shards has less room. An attempt that starts on several enters there.
func (g *Gate) Narrower(a, b int) int {
	if g.pressure(b) > g.pressure(a) {
		return b
	}
	return a
}

func (g *Gate) pressure(shard int) int64 {
	return g.shards.at(shard).pressure.Load() + g.machineOf(shard).pressure.Load()
}

// Enter admits an attempt to a shard and returns nil, or returns a channel that
// will admit or refuse it. Whatever happens, the caller must Leave.
func (g *Gate) Enter(p *Place, shard int, claim Claim) <-chan error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.keepTicking()
	g.tally.held++
	p.gate, p.claim, p.machine.line, p.shard.line = g, claim, g.machineOf(shard), g.shards.at(shard)
	if p.machine.admits(claim) {
		p.proceed(p.machine.line)
	} else {
		p.wait(p.machine.line)
	}
	return p.verdict
}

func (g *Gate) keepTicking() {
	if !g.ticking {
		g.ticking = true
		g.after(interval, g.tick)
	}
}

// tick ends an interval. It moves each window, and decides whether the queues amount to overload.
func (g *Gate) tick() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ticking = false
	// A gateway that is short of processors comes late.
	now := time.Now()
	span := max(float64(now.Sub(g.ticked))/float64(interval), 1)
	g.ticked = now
	g.allowance = g.shedding.allowance(g.strain()) // first, so that the overdue go before new arrivals
	all := g.tally
	g.tally = demand{held: all.held}
	g.fitBounds()
	var busy bool
	for _, kind := range [...]*lines{&g.shards, &g.machines} {
		for _, l := range kind.all() {
			l.tick(g, min(span, lifetime), &all)
			busy = busy || l.busy()
		}
	}
	g.congested.Store(slices.ContainsFunc(g.machines.all(), func(m *line) bool { return m.congested > 0 }))
	if g.shedding.advance(all, min(span, warmUp)); g.shedding.phase == refusing {
		cores.Spread() // or each step of an admitted transaction would wait behind the refusals
	}
	if busy || !g.shedding.atRest() {
		g.keepTicking()
	}
}

// State is what a Gate is doing, summed over its windows.
type State struct{ Limit, Flying, Waiting int }

// State returns the present state.
func (g *Gate) State() (state State) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, l := range g.shards.all() {
		state.Limit += l.limit
		state.Flying += l.flying
		state.Waiting += l.waiting()
	}
	var limit int
	for _, m := range g.machines.all() {
		state.Waiting += m.waiting()
		if m.shards > 0 {
			limit += m.limit
		}
	}
	state.Limit = min(state.Limit, limit)
	return state
}
