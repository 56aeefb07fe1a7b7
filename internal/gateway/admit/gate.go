// Package admit decides when a new transaction may start. It never touches one that has.
//
// Shards report how long work has queued for their backends. While such a queue stands, the
// Gate lowers the number of transactions that may be in their first batch, and the rest wait
// here, where they hold nothing. Those that have waited too long are refused. Refusing on
// arrival would be quicker, but clients then return so fast that refusals take all the CPU.
//
// Only that queueing delay leads to refusals. Slow statements and waits for locks do not, since
// turning others away would not shorten them. Nor does a congested shard hold up a transaction
// that starts elsewhere.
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
)

// DefaultMaxDelay is how long a new transaction may wait for a congested shard.
const DefaultMaxDelay = 100 * time.Millisecond

const (
	// burst is how many intervals of backlog refuse nothing, and warmUp how many more after Excuse.
	burst, warmUp = 12, 80
	// shortQueue is how many may wait for any time. A modest pool of clients is then never refused.
	shortQueue = 64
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
	// least is, by shard, one more than the shortest delay reported in this interval, or zero.
	least []atomic.Int64

	mu sync.Mutex
	limiter
	starting int
	queue    []*Place
	// busy says that a transaction came in this interval, and ticking that its end is scheduled.
	busy, ticking bool
	// backlogged is for how many intervals the queue was left waiting, less those in which it was not.
	backlogged int
}

// Place is a transaction's place at the Gate, or past it. The zero value is neither.
type Place struct {
	counted bool
	since   time.Time
	verdict chan error // nil unless it had to wait
}

// NewGate returns the Gate for a cluster of that many shards. It also holds new transactions
// while budget is scarce. A maxDelay of zero is DefaultMaxDelay.
func NewGate(budget *boundary.Budget, shards int, maxDelay time.Duration) *Gate {
	return &Gate{
		budget: budget, maxDelay: cmp.Or(maxDelay, DefaultMaxDelay), least: make([]atomic.Int64, shards),
		limiter: limiter{bounds: bounds{floor: 16, rest: 256, leaps: true}, limit: 256, congested: make([]int, shards)},
	}
}

// Report takes a shard's queueing delay. A lost race between two reports does no harm.
func (g *Gate) Report(shard int, delay time.Duration) {
	if least := g.least[shard].Load(); least == 0 || int64(delay)+1 < least {
		g.least[shard].Store(int64(delay) + 1)
	}
}

// Excuse stops refusals for a while. It is for work that has waited for a new primary,
// which meets that backlog with no backends started.
func (g *Gate) Excuse() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.backlogged = -warmUp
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
	if g.busy = true; !g.ticking {
		g.ticking = true
		time.AfterFunc(interval, g.tick)
	}
	switch {
	case g.anyCongested && !slices.ContainsFunc(shards, func(shard int) bool { return g.congested[shard] > 0 }):
		return nil
	case g.starting < g.limit && len(g.queue) == 0:
		g.pass(p)
		return nil
	}
	p.since, p.verdict = time.Now(), make(chan error, 1)
	g.queue = append(g.queue, p)
	return p.verdict
}

func (g *Gate) pass(p *Place) {
	p.counted = true
	g.starting++
}

// Leave gives up p, once the transaction's first batch has been answered or it no longer waits.
func (g *Gate) Leave(p *Place) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if p.counted {
		g.starting--
		g.serve()
	} else if p.verdict != nil {
		i := slices.Index(g.queue, p)
		g.queue = slices.Delete(g.queue, i, i+1)
	}
	*p = Place{}
}

func (g *Gate) serve() {
	for len(g.queue) > 0 && g.starting < g.limit {
		g.pass(g.queue[0])
		g.answerFirst(nil)
	}
}

func (g *Gate) answerFirst(verdict error) {
	p := g.queue[0]
	p.verdict <- verdict
	p.verdict, g.queue = nil, g.queue[1:]
}

func (g *Gate) tick() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.adjust(func(shard int) time.Duration { return time.Duration(g.least[shard].Swap(0) - 1) }, g.starting, len(g.queue) > 0)
	g.serve()
	if len(g.queue) > 0 || g.backlogged < 0 {
		g.backlogged = min(g.backlogged+1, 2*burst)
	} else {
		g.backlogged = max(g.backlogged-1, 0)
	}
	for g.anyCongested && g.backlogged >= burst && len(g.queue) > shortQueue && time.Since(g.queue[0].since) > g.maxDelay {
		g.answerFirst(ErrCongested)
	}
	if g.ticking = g.busy || len(g.queue) > 0 || g.anyCongested || g.backlogged != 0; g.ticking {
		time.AfterFunc(interval, g.tick)
	}
	g.busy = false
}

// State is what a Gate is doing.
type State struct{ Limit, Starting, Waiting int }

// State returns the present state.
func (g *Gate) State() State {
	g.mu.Lock()
	defer g.mu.Unlock()
	return State{g.limit, g.starting, len(g.queue)}
}
