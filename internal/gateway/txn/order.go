package txn

import (
	"errors"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// order has a batch queue for its keys, if statements like it have lately got in each other's way. That takes a round trip for each shard.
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
		if queues = t.core.PlanOrder(b, t.lockers.high()); queues {
			t.core.Queue()
		}
	})
	if err == nil && queues {
		err = t.result()
	}
	t.lockers.note(queues && t.holds(t.core.Queued))
	return err
}

// noteDisorder follows a failure. One deadlock is enough, since all who come meanwhile would join it.
func (t *Txn) noteDisorder(cause error) {
	restart, ok := errors.AsType[*attempt.RestartError](cause)
	switch {
	case t.lockers == nil || !ok:
	case restart.Label == attempt.LabelDeadlock:
		t.lockers.share.Store(always)
	case restart.Label == attempt.LabelConflict:
		t.lockers.note(true)
	}
	t.lockers = nil
}
