package txn

import (
	"errors"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

const (
	// One deadlock has shortestOrder statements ordered. If another follows within relapse statements of the last of
	// those, the next term is orderGrowth times as long, up to longestOrder.
	shortestOrder, longestOrder, orderGrowth, relapse = 512, 1 << 17, 8, 1024
)

// tangle says whether some statements need an order. Waits for that order must not count, since strangers
// have those too, and would never be free again. A lost race between two notes does no harm.
type tangle struct {
	// left counts down the term, and goes on below zero.
	left, term atomic.Int32
}

// next reports whether the next statement is to be ordered.
func (t *tangle) next() bool { return t.left.Load() > -relapse && t.left.Add(-1) >= 0 }

func (t *tangle) noteDeadlock() {
	switch left := t.left.Load(); {
	case left > 0:
		return
	case left > -relapse:
		t.term.Store(min(max(t.term.Load()*orderGrowth, shortestOrder), longestOrder))
	default:
		t.term.Store(shortestOrder)
	}
	t.left.Store(t.term.Load())
}

// order has a batch queue for its keys, if statements like it have lately deadlocked. That takes a round trip for each shard.
func (t *Txn) order(b *Batch) error {
	if !b.Statements[0].Joined {
		t.lockers = nil
	}
	tables, unordered := b.Unordered()
	if !unordered {
		return nil
	}
	all := &t.manager.habits.lockers
	t.lockers = &all[tables%uint64(len(all))]
	var queues bool
	err := t.start(func() {
		if queues = t.core.PlanOrder(b, t.lockers.next()); queues {
			t.core.Queue()
		}
	})
	if err == nil && queues {
		err = t.result()
	}
	return err
}

// noteDisorder follows a failure. One deadlock is enough, since all who come meanwhile would join it.
func (t *Txn) noteDisorder(cause error) {
	if restart, ok := errors.AsType[*attempt.RestartError](cause); ok && t.lockers != nil && restart.Label == attempt.LabelDeadlock {
		t.lockers.noteDeadlock()
	}
	t.lockers = nil
}
