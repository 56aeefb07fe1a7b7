// Package forecast is what a gateway has learnt from recent conflicts: which rows are
// fought over, whether a first try is likely to fail, and whether a retry can be afforded.
//
// All sessions share these without a lock, and zero values are ready. A wrong
// forecast, or a lost race between two updates, costs only time.
package forecast

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// hotFor is how many seconds a turn counts as hot after a conflict or a wait.
const hotFor = 2

// HotTurns remembers the turns lately fought over. A slot holds a turn's high bits and the second
// when that last happened. Forgetting or confusing one costs a retry or a few round trips, no more.
type HotTurns [8192]atomic.Uint64

var processStart = time.Now()

func second(now time.Time) uint16 { return uint16(now.Sub(processStart) / time.Second) }

// Add notes that a turn has been fought over.
func (h *HotTurns) Add(hash uint64, now time.Time) {
	h[hash%uint64(len(h))].Store(hash>>16<<16 | uint64(second(now)))
}

// Has reports whether a turn is hot.
func (h *HotTurns) Has(hash uint64, now time.Time) bool {
	slot := h[hash%uint64(len(h))].Load()
	return slot>>16 == hash>>16 && second(now)-uint16(slot) <= hotFor
}

// Collisions follows how often a first attempt on several shards finds a turn busy. When
// conflicts are spread over many rows none of them is hot, yet trying first is a waste.
type Collisions struct{ level atomic.Int32 }

const (
	// A collision adds this much to the level and a clear run takes one off, so
	// the level rises while more than one attempt in eight collides.
	collisionWeight = 7
	collisionsHigh  = 64
	// sampleEvery is how many attempts there are for each that still tries first, to tell when that pays again.
	sampleEvery = 16
)

// Note takes the result of one first attempt.
func (c *Collisions) Note(collided bool) {
	if level := c.level.Load(); collided && level < 2*collisionsHigh {
		c.level.Add(collisionWeight)
	} else if !collided && level > 0 {
		c.level.Add(-1)
	}
}

// Likely reports whether the next attempt should queue for its turns without trying first.
func (c *Collisions) Likely() bool { return c.level.Load() > collisionsHigh && rand.N(sampleEvery) > 0 }

// RetryBudget ties immediate retries to successes. Without budget a retry is delayed, never refused.
type RetryBudget struct{ debt atomic.Int64 }

const (
	retryCost = 5 // commits that pay for one retry
	maxDebt   = 100 * retryCost
)

// Earn counts a commit.
func (b *RetryBudget) Earn() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

// Spend pays for a retry, and reports whether it could.
func (b *RetryBudget) Spend() bool {
	if b.debt.Load() >= maxDebt {
		return false
	}
	b.debt.Add(retryCost)
	return true
}
