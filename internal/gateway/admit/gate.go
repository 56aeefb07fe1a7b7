// Package admit decides when an attempt may start. It never stops one that has.
//
// Shards report how long work has queued for their backends, and whether their processors are
// saturated, in which case the round trips to them show the queue. So does the time that requests spend on the way. A Gate has one window for each shard, which narrows while that shard is congested.
// Attempts that do not fit wait here, where they hold nothing. Arrivals are refused only when a crowd has a
// long wait ahead and does not shrink, its clients are an open loop (loop.go) or have gathered at a few bad shards
// (balance.go), and no stall explains it (arrears.go).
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
	"syscall"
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
	// after is time.AfterFunc, but for tests.
	after func(time.Duration, func())
	// lines is by shard. It only grows, under mu.
	lines atomic.Pointer[[]*line]
	// ticking says that the end of the interval is scheduled.
	ticking atomic.Bool
	mood    atomic.Pointer[mood]
	// allowance is how many more may be refused in this interval.
	allowance atomic.Int64

	mu       sync.Mutex
	ticked   time.Time
	shedding shedding
	// dazed counts down the intervals after the gateway has been paused.
	dazed int
	// mean is how many sessions each line that is short of processors had in the last interval.
	mean float64
	// loads is tick's own.
	loads []load
}

// NewGate returns the Gate for a cluster of that many shards. It also holds new transactions
// while budget is scarce. A maxDelay of zero is DefaultMaxDelay.
func NewGate(budget *boundary.Budget, shards int, maxDelay time.Duration) *Gate {
	short := bounds{floor: 8, rest: max(16, burst/shards), prompt: 20 * time.Millisecond, leaps: true}
	return newGate(budget, shards, cmp.Or(maxDelay, DefaultMaxDelay), short)
}

// ShareWith takes a function that counts the cluster's gateways. It must come before any other call.
func (g *Gate) ShareWith(gateways func() int) { g.gateways = gateways }

// NewBulk returns a Gate for large results, so that short transactions do not queue behind them.
func (g *Gate) NewBulk() *Gate {
	return newGate(g.budget, len(*g.lines.Load()), bulkPatience*g.maxDelay, bounds{floor: 8, rest: 16})
}

func newGate(budget *boundary.Budget, shards int, maxDelay time.Duration, b bounds) *Gate {
	g := &Gate{budget: budget, maxDelay: maxDelay, bounds: b, gateways: func() int { return 1 }}
	g.after = func(d time.Duration, f func()) { time.AfterFunc(d, f) }
	g.shedding = shedding{delay: float64(maxDelay) / float64(interval), calm: true}
	g.mood.Store(new(g.shedding.mood()))
	g.lines.Store(new([]*line))
	g.line(shards - 1)
	return g
}

// line returns a shard's line. A shard that a split has added gets one when it is first named.
func (g *Gate) line(shard int) *line {
	if lines := *g.lines.Load(); shard < len(lines) {
		return lines[shard]
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	lines := slices.Clip(*g.lines.Load())
	for len(lines) <= shard {
		lines = append(lines, &line{shard: len(lines), window: newWindow(g.bounds), allowance: &g.allowance})
	}
	g.lines.Store(&lines)
	return lines[shard]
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
	// Ailing says that the shard is far slower than the rest, or short of processors that others do not share.
	Ailing bool
}

// Report takes no lock. A lost race between two reports does no harm.
func (g *Gate) Report(shard int, s Sample) {
	l := g.line(shard)
	if s.Read {
		l.reads.report(s.Queued)
	} else {
		l.others.report(s.Queued)
	}
	if s.Trip > 0 {
		l.trips.report(s.Trip)
	}
	if s.Wire > 0 {
		l.wire.report(s.Wire)
	}
	if level := uint32(s.Strain); level != l.strain.Load() {
		l.strain.Store(level)
	}
	if s.Ailing && !l.ails.Load() {
		l.ails.Store(true)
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

// WatchForPauses runs until ctx ends. A crowd that forms while the gateway stands still hides how it came about,
// so its sessions are taken for an open loop's unless they have shown otherwise.
func (g *Gate) WatchForPauses(ctx context.Context) {
	for {
		began, used := alarm.Now(), processorTime()
		select {
		case <-alarm.Pulse():
		case <-ctx.Done():
			return
		}
		// A pulse is also late behind a crowd, but then the gateway has been working.
		if took := alarm.Now() - began; took > alarm.Period*3/2 && processorTime()-used < took/4 {
			g.daze()
		}
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (g *Gate) daze() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.dazed = 2 * strainLag
	g.keepTicking()
}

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
	if g.line(b).pressure.Load() > g.line(a).pressure.Load() {
		return b
	}
	return a
}

// Enter admits an attempt to a shard and returns nil, or returns a channel that
// will admit or refuse it. Whatever happens, the caller must Leave.
func (g *Gate) Enter(p *Place, shard int, claim Claim) <-chan error {
	verdict := g.line(shard).enter(p, claim, g.mood.Load())
	g.keepTicking()
	return verdict
}

func (g *Gate) keepTicking() {
	if !g.ticking.Load() && g.ticking.CompareAndSwap(false, true) {
		g.after(interval, g.tick)
	}
}

// tick ends an interval. It moves each window, and decides whether the queues amount to overload.
func (g *Gate) tick() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.ticking.Store(false) // first, so that an attempt that enters meanwhile is not left without a tick
	// A gateway that is short of processors comes late.
	now := time.Now()
	span := max(float64(now.Sub(g.ticked))/float64(interval), 1)
	g.ticked = now
	g.allowance.Store(g.shedding.allowance(strain.Now())) // first, so that the overdue go before new arrivals
	var all demand
	var busy bool
	var saturated, sessions int
	g.loads = g.loads[:0]
	for _, l := range *g.lines.Load() {
		st := l.tick(g, min(span, lifetime))
		all.add(st.demand)
		g.loads = append(g.loads, st.load)
		busy = busy || st.busy
		if st.saturated {
			saturated++
			sessions += st.sessions
		}
	}
	g.mean = float64(sessions) / float64(max(saturated, 1))
	g.dazed = max(g.dazed-1, 0)
	g.shedding.balance.observe(all, g.loads)
	g.shedding.advance(all, min(span, warmUp))
	if m := g.shedding.mood(); m != *g.mood.Load() {
		g.mood.Store(&m)
	}
	if g.shedding.phase == refusing {
		g.mean = 0     // no queue is long, so the windows need no weights
		cores.Spread() // or each step of an admitted transaction would wait behind the refusals
	}
	if busy || g.dazed > 0 || !g.shedding.atRest() {
		g.keepTicking()
	}
}

// State is what a Gate is doing, summed over the shards.
type State struct{ Limit, Flying, Waiting int }

// State returns the present state.
func (g *Gate) State() (state State) {
	for _, l := range *g.lines.Load() {
		l.mu.Lock()
		state.Limit += l.limit
		state.Flying += l.flying
		state.Waiting += l.waiting()
		l.mu.Unlock()
	}
	return state
}
