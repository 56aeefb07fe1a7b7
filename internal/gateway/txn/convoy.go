package txn

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/strain"
	"github.com/sluicedb/sluice/internal/trace"
)

// While processors are short, reads that hold nothing and whose clients are in no hurry leave together. They then
// share a beat, a write on each link, and the waking of a node and a backend. See journal/patience.md.
// Where the shards are far away and congested, a packet costs more and a trip takes long anyway. Then all that a link carries waits.
const (
	convoyEvery = 4 * time.Millisecond
	// Convoys run during a period if the one before had strain, and enough batches for leastConvoy in each.
	convoyPeriod = 25 * convoyEvery
	leastConvoy  = 4
)

// convoys is safe for concurrent use. The zero value runs none until it has had a period.
type convoys struct {
	// strained says that the gateway or a shard has been short of processors in this period.
	strained atomic.Bool

	mu sync.Mutex
	// batches counts those of the period that began then.
	began   time.Duration
	batches int
	running bool
	// next, unless nil, is closed when the next convoy leaves.
	next chan struct{}
}

func (c *convoys) note(level strain.Level) {
	if level > strain.Easy && !c.strained.Load() {
		c.strained.Store(true)
	}
}

// count notes a batch that could wait, and reports whether convoys run. It needs c.mu.
func (c *convoys) count(now time.Duration) bool {
	if lasted := now - c.began; lasted >= convoyPeriod {
		c.running = c.strained.Swap(false) && c.batches >= leastConvoy*int(lasted/convoyEvery)
		c.began, c.batches = now, 0
	}
	c.batches++
	return c.running
}

// spacing is join for a batch that waits in its links. It returns the time between their writes.
func (c *convoys) spacing(now time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.count(now) {
		return 0
	}
	return convoyEvery
}

// join returns a channel that is closed within convoyEvery, or nil if the read should leave at once.
func (c *convoys) join(now time.Duration) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.count(now) {
		return nil
	}
	if c.next == nil {
		c.next = make(chan struct{})
		time.AfterFunc(link.UntilTurn(convoyEvery), c.leave)
	}
	return c.next
}

func (c *convoys) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.next)
	c.next = nil
}

// awaitConvoy holds a client's reads back for the next convoy, unless someone may be waiting for their transaction.
func (t *Txn) awaitConvoy(b *Batch) {
	holds := !t.core.OnlyReads() || len(t.active) > 0 || b.Statements[0].Joined
	if holds || t.options.Role == "" || !t.chain.isPatient() || b.Changes() || !b.Runs() {
		return
	}
	if leaves := t.manager.convoys.join(t.chain.sentAt); leaves != nil {
		defer t.waited(trace.Admission, trace.NoShard, time.Now())
		<-leaves
	}
}
