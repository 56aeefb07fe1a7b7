package txn

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// notice is what a Txn tells the Manager without a lock.
type notice struct {
	// pinned is the tick of attempt.Pinned, and deadline is attempt.Deadline.
	pinned   atomic.Uint64
	deadline atomic.Int64
	txn      *Txn // guarded by board.mu
}

// board keeps the notices side by side. Visiting each Txn instead took a cache miss for every session, ten times a second.
type board struct {
	mu     sync.Mutex
	pages  []*[256]notice
	vacant []*notice
	// pinnedAt is when old snapshots were last pinned. Only sweep uses it.
	pinnedAt time.Time
}

func (b *board) add(t *Txn) *notice {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.vacant) == 0 {
		page := new([256]notice)
		b.pages = append(b.pages, page)
		for i := range page {
			b.vacant = append(b.vacant, &page[i])
		}
	}
	n := b.vacant[len(b.vacant)-1]
	b.vacant = b.vacant[:len(b.vacant)-1]
	n.txn = t
	return n
}

func (b *board) remove(n *notice) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n.txn == nil {
		return // it was closed before
	}
	n.txn = nil
	n.pinned.Store(0)
	n.deadline.Store(0)
	b.vacant = append(b.vacant, n)
}

// survey is what one look at the board finds.
type survey struct {
	oldest uint64
	// overdue have passed their deadline, and aged have a snapshot from before the given tick.
	overdue, aged []*Txn
}

func (b *board) survey(now time.Duration, agedBefore uint64) (s survey) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, page := range b.pages {
		for i := range page {
			n := &page[i]
			if deadline := n.deadline.Load(); deadline != 0 && deadline <= int64(now) {
				s.overdue = append(s.overdue, n.txn)
			}
			tick := n.pinned.Load()
			if tick != 0 && (s.oldest == 0 || tick < s.oldest) {
				s.oldest = tick
			}
			if tick != 0 && tick < agedBefore {
				s.aged = append(s.aged, n.txn)
			}
		}
	}
	return s
}

// wakeAll has every transaction that waits look again.
func (b *board) wakeAll() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, page := range b.pages {
		for i := range page {
			if t := page[i].txn; t != nil {
				t.signal()
			}
		}
	}
}

// sweep runs ten times a second, and returns the oldest snapshot in use.
// It also serves as every attempt's timer, since their deadlines are distant and seldom reached.
func (m *Manager) sweep() timestamp.Timestamp {
	if m.config.Shards.FindStragglers() {
		m.board.wakeAll()
	}
	var agedBefore uint64
	if last := m.config.Oracle.Last().Elapsed(); time.Since(m.board.pinnedAt) >= shardwire.PinAfter {
		m.board.pinnedAt = time.Now()
		agedBefore = uint64(max(last-shardwire.PinAfter, 0) / time.Microsecond)
	}
	s := m.board.survey(time.Since(epoch), agedBefore)
	for _, t := range s.overdue {
		t.expire()
	}
	var pins shardwire.Pins
	for _, t := range s.aged {
		pins = append(pins, t.snapshot())
	}
	if pins = slices.DeleteFunc(pins, timestamp.Timestamp.IsZero); len(pins) > 0 {
		m.config.Shards.Pin(pins)
	}
	return timestamp.Timestamp{Tick: s.oldest}
}

func (t *Txn) expire() {
	t.mu.Lock()
	defer t.unlock()
	t.core.Expire()
}

func (t *Txn) snapshot() timestamp.Timestamp {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Pinned()
}
