package admit

import (
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/strain"
)

const (
	// longWait is a wait for turns that counts towards a convoy.
	longWait = 50 * time.Millisecond
	// convoyLevel is reached once long waits outnumber short ones by this many.
	convoyLevel = 8
)

// Convoy is a Gate of its own for first batches that want rows on several shards. Each of
// those holds some turns while it waits for others, so past a point more of them only lengthen
// the waits, while the backends see no queue. It has one shard, 0.
type Convoy struct {
	*Gate
	level atomic.Int32
}

// NewConvoy returns the Convoy that goes with g.
func (g *Gate) NewConvoy() *Convoy {
	// A burst of them could take all of one shard's backends and wait for another's, so there are no leaps.
	return &Convoy{Gate: newGate(g.budget, 1, g.maxDelay, bounds{floor: 32, rest: 32})}
}

// Waited reports how long one such batch waited for its turns. Only the majority counts,
// so the waiters for one stuck row do not hold up everyone else.
func (c *Convoy) Waited(wait time.Duration) {
	level := c.level.Load()
	if wait > longWait && level < 2*convoyLevel {
		c.level.Add(1)
	} else if wait <= longWait && level > 0 {
		c.level.Add(-1)
	}
	if level >= convoyLevel {
		c.Report(0, longWait, strain.Easy)
	} else {
		c.Report(0, 0, strain.Easy)
	}
}
