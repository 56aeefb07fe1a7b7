// Package admit decides when a new transaction may start. It never stops one that has.
//
// Shards report how long work has queued for their backends, and whether their processors are
// saturated. A Gate has a window for each shard, which narrows while that shard is congested, and
// one that the congested shards share. Transactions that do not fit wait here, where they
// hold nothing. Only when a crowd has a long wait ahead, and does not shrink, are the overdue refused.
// Refusing on arrival would be quicker, but clients then return so fast that refusals take all the CPU.
//
// Slow statements and waits for locks never narrow a window by themselves, since turning others
// away would not shorten them. Nor does a congested shard hold up a transaction that starts elsewhere.
//
// Convoy and Rivals are further limits for transactions that fight over rows, and Pacer slows large results.
package admit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
	// target is the queueing delay that keeps a shard busy without making it slow.
	target = 10 * time.Millisecond
	// lifetime is for how many intervals a transaction counts. One that lasts longer is mostly waiting.
	lifetime = 40
)

// The refusals.
var (
	ErrCongested = sqlerr.New(sqlerr.CodeOverloaded, "the cluster is overloaded, and the transaction was not started")
	ErrFull      = sqlerr.New(sqlerr.CodeOverloaded, "the gateway's buffers are full, and the transaction was not started")
)

// Gate admits one gateway's transactions.
type Gate struct {
	budget   *boundary.Budget
	maxDelay time.Duration
	lines    []line // by shard

	mu sync.Mutex
	// shared counts, and holds back, only the transactions of congested lines.
	shared   window
	shedding shedding
	waiting  int
	// now numbers the interval, and ticking says that its end is scheduled.
	now     int
	ticking bool
}

// line is the way to one shard. All but the reports are guarded by the Gate.
type line struct {
	// least is one more than the shortest delay reported in this interval, or zero.
	least     atomic.Int64
	saturated atomic.Bool

	window
	// returning holds retries, which go before the queue and are never refused.
	queue, returning []*Place
	// admitted splits those in flight by interval.
	admitted [lifetime]int
}

// Place is a transaction's place at a Gate, or past it. The zero value is neither.
type Place struct {
	gate     *Gate
	line     *line
	counted  bool
	admitted int // the interval
	since    time.Time
	queue    *[]*Place
	verdict  chan error // nil unless it is waiting
	// refusedIn outlasts Leave, since a session uses one Place for all its transactions.
	refusedIn int
}

// NewGate returns the Gate for a cluster of that many shards. It also holds new transactions
// while budget is scarce. A maxDelay of zero is DefaultMaxDelay.
func NewGate(budget *boundary.Budget, shards int, maxDelay time.Duration) *Gate {
	return newGate(budget, shards, cmp.Or(maxDelay, DefaultMaxDelay), bounds{floor: 8, rest: 128, prompt: 20 * time.Millisecond, leaps: true})
}

func newGate(budget *boundary.Budget, shards int, maxDelay time.Duration, b bounds) *Gate {
	g := &Gate{budget: budget, maxDelay: maxDelay, lines: make([]line, shards), shared: newWindow(b)}
	// When shards share their bottleneck, the shared window must be the one that binds, since it is fair between them.
	b.prompt, b.rest = 3*b.prompt, max(16, b.rest/shards)
	for i := range g.lines {
		g.lines[i].window = newWindow(b)
	}
	return g
}

// NewBulk returns a Gate for large results, so that short transactions do not queue behind them.
func (g *Gate) NewBulk() *Gate {
	return newGate(g.budget, len(g.lines), bulkPatience*g.maxDelay, bounds{floor: 8, rest: 16})
}

// Report takes a shard's queueing delay, and the strain on it or on the way to it.
// A lost race between two reports does no harm.
func (g *Gate) Report(shard int, delay time.Duration, level strain.Level) {
	l := &g.lines[shard]
	if least := l.least.Load(); least == 0 || int64(delay)+1 < least {
		l.least.Store(int64(delay) + 1)
	}
	if saturated := level == strain.Saturated; saturated != l.saturated.Load() {
		l.saturated.Store(saturated)
	}
}

// Excuse keeps refusals from beginning for a while. It is for work that has waited for a
// new primary, which meets that backlog with no backends started.
func (g *Gate) Excuse() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shedding.excuse()
	g.keepTicking()
}

// Full reports whether a new transaction must first AwaitRoom.
func (g *Gate) Full() bool { return g.budget.Scarce() }

// AwaitRoom waits until the gateway's buffers can take another transaction.
func (g *Gate) AwaitRoom(ctx context.Context) error {
	for g.Full() {
		select {
		case <-time.After(DefaultMaxDelay):
		case <-ctx.Done():
			return ErrFull
		}
	}
	return nil
}

// Enter admits a transaction that starts on the given shards and returns nil, or returns a
// channel that will admit or refuse it. Whatever happens, the caller must Leave.
func (g *Gate) Enter(p *Place, shards []int) <-chan error { return g.enter(p, shards, false) }

// Return is Enter for a retry that gave up its place, as all do in a failover.
// If those came back at once, they would take all backends and then wait for each other's.
func (g *Gate) Return(p *Place, shards []int) <-chan error { return g.enter(p, shards, true) }

func (g *Gate) enter(p *Place, shards []int, returning bool) <-chan error {
	if len(shards) == 0 {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.keepTicking()
	// It counts on one shard only, the one that is worst off.
	p.gate, p.line = g, &g.lines[shards[0]]
	for _, shard := range shards[1:] {
		if l := &g.lines[shard]; l.congested > p.line.congested || l.full() && !p.line.full() {
			p.line = l
		}
	}
	if g.fits(p.line) {
		g.pass(p)
		return nil
	}
	p.since, p.verdict, p.queue = time.Now(), make(chan error, 1), &p.line.queue
	if returning {
		p.queue = &p.line.returning
	}
	*p.queue, g.waiting = append(*p.queue, p), g.waiting+1
	return p.verdict
}

func (g *Gate) fits(l *line) bool { return !l.full() && (l.congested == 0 || !g.shared.full()) }

func (g *Gate) pass(p *Place) {
	p.counted, p.admitted = true, g.now
	g.count(p.line, g.now, 1)
}

func (g *Gate) count(l *line, admitted, n int) {
	l.admitted[admitted%lifetime] += n
	if l.flying += n; l.congested > 0 {
		g.shared.flying += n
	}
}

// Held reports whether p has entered a Gate and not left.
func (p *Place) Held() bool { return p.gate != nil }

// Leave gives up p, if it is held, once the transaction has ended or no longer waits.
func (p *Place) Leave() {
	g, l := p.gate, p.line
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.counted && g.now-p.admitted < lifetime {
		g.count(l, p.admitted, -1)
		l.ended, g.shared.ended = l.ended+1, g.shared.ended+1
		g.serve()
	} else if p.verdict != nil {
		i := slices.Index(*p.queue, p)
		*p.queue, g.waiting = slices.Delete(*p.queue, i, i+1), g.waiting-1
	}
	*p = Place{refusedIn: p.refusedIn}
}

// serve admits those that fit.
func (g *Gate) serve() {
	for g.waiting > 0 {
		p := g.next()
		if p == nil {
			return
		}
		g.pass(p)
		g.answer(p, nil)
	}
}

// next returns whose turn it is among those whose shard has room, or nil.
func (g *Gate) next() (next *Place) {
	for i := range g.lines {
		l := &g.lines[i]
		switch last := len(l.queue) - 1; {
		case !g.fits(l):
		case len(l.returning) > 0:
			return l.returning[0]
		case last < 0:
		case g.shedding.phase == orderly:
			if next == nil || l.queue[0].since.Before(next.since) {
				next = l.queue[0]
			}
		case next == nil || l.queue[last].since.After(next.since):
			next = l.queue[last]
		}
	}
	return next
}

// answer ends the wait of p, which is at one end of its queue.
func (g *Gate) answer(p *Place, verdict error) {
	if queue := *p.queue; queue[0] == p {
		*p.queue = queue[1:]
	} else {
		*p.queue = queue[:len(queue)-1]
	}
	g.waiting--
	p.verdict <- verdict
	p.verdict = nil
}

func (g *Gate) keepTicking() {
	if !g.ticking {
		g.ticking = true
		time.AfterFunc(interval, g.tick)
	}
}

func (g *Gate) tick() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.now++
	busy := g.adjust()
	if g.judge(); g.shedding.phase == refusing {
		cores.Spread() // or each step of an admitted transaction would wait behind the refusals
	}
	g.serve()
	if g.ticking = false; busy || g.waiting > 0 || !g.shedding.atRest() {
		g.keepTicking()
	}
}

// adjust moves the windows by what the shards have reported. It reports whether any is still in use.
func (g *Gate) adjust() (busy bool) {
	var standing, heard, flying int
	for i := range g.lines {
		l := &g.lines[i]
		least := l.least.Swap(0)
		stood := least != 0 && (time.Duration(least-1) > target || l.saturated.Load())
		// Under overload, neither a lull in the reports nor a shard's silence may let the crowd in.
		waiting, overloaded := len(l.queue)+len(l.returning) > 0, g.shedding.phase != orderly
		if overloaded && waiting && l.congested > 0 {
			l.congested = memory
		}
		l.adjust(stood, waiting && (least != 0 || !overloaded))
		g.count(l, g.now, -l.admitted[g.now%lifetime])
		if l.congested > 0 {
			flying += l.flying
		}
		if stood {
			standing++
		}
		if l.congested > 0 && least != 0 {
			heard++
		}
		busy = busy || l.flying > 0 || l.congested > 0 || l.capacity > 0.1
	}
	g.shared.flying = flying
	// A bottleneck that shards share holds up many at once. Among dozens, one or two always have a queue.
	g.shared.adjust(3*standing > heard, g.waiting > 0)
	return busy
}

// judge decides whether the queues amount to overload, and if so refuses the overdue.
// Waits at a shard that shows no congestion are for locks or a failover, and are let be.
func (g *Gate) judge() {
	var waiting int
	var capacity float64
	for i := range g.lines {
		l := &g.lines[i]
		if len(l.queue) == 0 || l.congested == 0 {
			continue
		}
		waiting, capacity = waiting+len(l.queue), capacity+l.capacity
		for g.shedding.phase == refusing && len(l.queue) > 0 && time.Since(l.queue[0].since) > g.maxDelay {
			g.shedding.refuse(&l.queue[0].refusedIn)
			g.answer(l.queue[0], ErrCongested)
		}
	}
	g.shedding.advance(waiting, float64(waiting)/max(capacity, 0.01)*float64(interval)/float64(g.maxDelay))
}

// State is what a Gate is doing.
type State struct{ Limit, Flying, Waiting int }

// State returns the present state.
func (g *Gate) State() State {
	g.mu.Lock()
	defer g.mu.Unlock()
	state := State{Limit: g.shared.limit, Waiting: g.waiting}
	for i := range g.lines {
		state.Flying += g.lines[i].flying
	}
	return state
}
