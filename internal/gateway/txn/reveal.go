package txn

import (
	"errors"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
)

// Reveal is for a caller that knows of no earlier error. If err only says that there was
// one, as after a planner has tried another way or a cursor was given up, it returns that one.
func (t *Txn) Reveal(err error) error {
	if !errors.Is(err, attempt.ErrFailed) {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if first := t.core.Failure(); first != nil && !errors.Is(first, attempt.ErrFailed) && !errors.Is(first, attempt.ErrEnded) {
		return first
	}
	return attempt.FinalRestart("one of its statements was cut short")
}
