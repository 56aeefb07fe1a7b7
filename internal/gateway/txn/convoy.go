package txn

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/strain"
	"github.com/sluicedb/sluice/internal/trace"
)

// While processors are short, reads that hold nothing and whose clients are in no hurry leave together. They then
// share a beat, a write on each link, and the waking of a node and a backend. See journal/patience.md.
const (
	convoyEvery = 4 * time.Millisecond
	// Convoys run during a period if the one before had strain, and enough reads for leastConvoy in each.
	convoyPeriod = 25 * convoyEvery
	leastConvoy  = 4
)

// convoys is safe for concurrent use. The zero value runs none until it has had a period.
type convoys struct {
	// strained says that the gateway or a shard has been short of processors in this period.
	strained atomic.Bool

	mu sync.Mutex
	// reads counts those of the period that began then.
	began   time.Duration
	reads   int
	running bool
	// next, unless nil, is closed when the next convoy leaves.
	next chan struct{}
}

func (c *convoys) note(level strain.Level) {
	if level > strain.Easy && !c.strained.Load() {
		c.strained.Store(true)
	}
}

// join returns a channel that is closed within convoyEvery, or nil if the read should leave at once.
func (c *convoys) join(now time.Duration) <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if lasted := now - c.began; lasted >= convoyPeriod {
		c.running = c.strained.Swap(false) && c.reads >= leastConvoy*int(lasted/convoyEvery)
		c.began, c.reads = now, 0
	}
	if c.reads++; !c.running {
		return nil
	}
	if c.next == nil {
		c.next = make(chan struct{})
		// By the wall clock, so that a shard gets all gateways' convoys at once, as far as their clocks agree.
		time.AfterFunc(convoyEvery-time.Duration(uint64(time.Now().UnixNano())%uint64(convoyEvery)), c.leave)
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
