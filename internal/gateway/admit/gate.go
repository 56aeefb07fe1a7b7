// Package admit decides when a new transaction may start. It never stops one that has.
//
// Shards report how long work has queued for their backends, and whether their processors are
// saturated. While either makes transactions slow, the Gate lowers the number that may be in
// flight, and the rest wait here, where they hold nothing. When a crowd has gathered, those that
// have waited too long are refused. Refusing on arrival would be quicker, but clients then
// return so fast that refusals take all the CPU.
//
// Slow statements and waits for locks never lower the limit by themselves, since turning others
// away would not shorten them. Nor does a congested shard hold up a transaction that starts elsewhere.
package admit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/strain"
)

const (
	// DefaultMaxDelay is how long a new transaction may wait for a congested shard.
	DefaultMaxDelay = 100 * time.Millisecond
	// bulkPatience multiplies that for large results.
	bulkPatience = 600
	// lifetime is for how many intervals a transaction counts. One that lasts longer is mostly waiting.
	lifetime = 40
	// fewRefusals in an interval cost nothing to speak of. Further ones may come up to stretch later.
	fewRefusals = 10
	stretch     = 400 * time.Millisecond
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
	reports  []report // by shard

	mu sync.Mutex
	limiter
	shedding shedding
	queue    []*Place
	// flying counts those admitted in the last lifetime intervals, and admitted splits them by interval.
	flying   int
	admitted [lifetime]int
	// now numbers the interval, and left counts those that ended in it.
	now, left int
	// busy says that a transaction came in this interval, and ticking that its end is scheduled.
	busy, ticking bool
}

// report is what a shard has said in this interval.
type report struct {
	// least is one more than the shortest delay, or zero.
	least     atomic.Int64
	saturated atomic.Bool
}

// Place is a transaction's place at a Gate, or past it. The zero value is neither.
type Place struct {
	gate     *Gate
	counted  bool
	admitted int // the interval
	since    time.Time
	verdict  chan error // nil unless it is waiting
}

// NewGate returns the Gate for a cluster of that many shards. It also holds new transactions
// while budget is scarce. A maxDelay of zero is DefaultMaxDelay.
func NewGate(budget *boundary.Budget, shards int, maxDelay time.Duration) *Gate {
	return newGate(budget, shards, cmp.Or(maxDelay, DefaultMaxDelay), bounds{floor: 16, rest: 128, leaps: true})
}

func newGate(budget *boundary.Budget, shards int, maxDelay time.Duration, b bounds) *Gate {
	return &Gate{
		budget: budget, maxDelay: maxDelay, reports: make([]report, shards),
		limiter: limiter{bounds: b, limit: b.rest, congested: make([]int, shards)},
	}
}

// NewBulk returns a Gate for large results, so that short transactions do not queue behind them.
func (g *Gate) NewBulk() *Gate {
	return newGate(g.budget, len(g.reports), bulkPatience*g.maxDelay, bounds{floor: 8, rest: 16})
}

// Report takes a shard's queueing delay, and the strain on it or on the way to it.
// A lost race between two reports does no harm.
func (g *Gate) Report(shard int, delay time.Duration, level strain.Level) {
	r := &g.reports[shard]
	if least := r.least.Load(); least == 0 || int64(delay)+1 < least {
		r.least.Store(int64(delay) + 1)
	}
	if saturated := level == strain.Saturated; saturated != r.saturated.Load() {
		r.saturated.Store(saturated)
	}
}

// Excuse keeps refusals from beginning for a while. It is for work that has waited for a
// new primary, which meets that backlog with no backends started.
func (g *Gate) Excuse() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shedding.excuse(time.Now())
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
func (g *Gate) Enter(p *Place, shards []int) <-chan error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.gate, g.busy = g, true; !g.ticking {
		g.ticking = true
		time.AfterFunc(interval, g.tick)
	}
	switch {
	case g.anyCongested && !slices.ContainsFunc(shards, func(shard int) bool { return g.congested[shard] > 0 }):
		return nil
	case g.flying < g.limit && (len(g.queue) == 0 || g.shedding.on):
		g.pass(p)
		return nil
	}
	p.since, p.verdict = time.Now(), make(chan error, 1)
	g.queue = append(g.queue, p)
	return p.verdict
}

func (g *Gate) pass(p *Place) {
	p.counted, p.admitted = true, g.now
	g.admitted[g.now%lifetime]++
	g.flying++
}

// Held reports whether p has entered a Gate and not left.
func (p *Place) Held() bool { return p.gate != nil }

// Leave gives up p, if it is held, once the transaction has ended or no longer waits.
func (p *Place) Leave() {
	g := p.gate
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.counted && g.now-p.admitted < lifetime {
		g.admitted[p.admitted%lifetime]--
		g.flying, g.left = g.flying-1, g.left+1
		g.serve()
	} else if p.verdict != nil {
		i := slices.Index(g.queue, p)
		g.queue = slices.Delete(g.queue, i, i+1)
	}
	*p = Place{}
}

// serve admits the oldest first, unless some will be refused anyway. Then the newest go first, so those admitted have hardly waited.
func (g *Gate) serve() {
	for len(g.queue) > 0 && g.flying < g.limit {
		p := g.queue[0]
		switch last := len(g.queue) - 1; {
		case !g.shedding.on:
			g.queue = g.queue[1:]
		case g.anyCongested && time.Since(g.queue[last].since) > g.maxDelay:
			return // all are due to be refused
		default:
			p, g.queue = g.queue[last], g.queue[:last]
		}
		g.pass(p)
		p.answer(nil)
	}
}

func (p *Place) answer(verdict error) {
	p.verdict <- verdict
	p.verdict = nil
}

func (g *Gate) tick() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.adjust(g.takeReport, g.flying, g.left, len(g.queue) > 0)
	g.now, g.left = g.now+1, 0
	g.flying -= g.admitted[g.now%lifetime]
	g.admitted[g.now%lifetime] = 0
	g.serve()

	g.refuse(time.Now())
	if g.ticking = g.busy || len(g.queue) > 0 || g.flying > 0 || g.anyCongested || g.shedding.on; g.ticking {
		time.AfterFunc(interval, g.tick)
	}
	g.busy = false
}

// refuse turns away those that are overdue. A refusal costs the gateway about as much as a
// transaction, so past a share of the work done they wait longer, which keeps their clients away.
func (g *Gate) refuse(now time.Time) {
	waited := func(limit time.Duration) bool {
		return g.anyCongested && len(g.queue) > 0 && now.Sub(g.queue[0].since) > limit
	}
	g.shedding.advance(now, len(g.queue), waited(g.maxDelay))
	for share := max(int(g.rate/2), fewRefusals); g.shedding.on && (share > 0 && waited(g.maxDelay) || waited(g.maxDelay+stretch)); share-- {
		g.queue[0].answer(ErrCongested)
		g.queue = g.queue[1:]
	}
}

func (g *Gate) takeReport(shard int) (delay time.Duration, saturated bool) {
	r := &g.reports[shard]
	least := r.least.Swap(0)
	return time.Duration(least - 1), least != 0 && r.saturated.Load()
}

// State is what a Gate is doing.
type State struct{ Limit, Flying, Waiting int }

// State returns the present state.
func (g *Gate) State() State {
	g.mu.Lock()
	defer g.mu.Unlock()
	return State{g.limit, g.flying, len(g.queue)}
}
