package txn

import (
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// Interrupt makes the running or next wait fail with cause, unless the commit is past recall.
// It serves cancel requests and timeouts, from any goroutine.
func (t *Txn) Interrupt(cause error) {
	t.interrupt.Store(&cause)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopWait != nil {
		t.stopWait(cause)
	}
	t.signal()
}

// ClearInterrupt drops an Interrupt that came too late for its statement.
func (t *Txn) ClearInterrupt() { _ = t.interrupted() }

// interrupted takes the pending Interrupt's cause, if any.
func (t *Txn) interrupted() error {
	if t.interrupt.Load() == nil {
		return nil
	}
	return *t.interrupt.Swap(nil)
}

func (t *Txn) signal() {
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

// wait returns when something may have happened. Rows of a reader that fall due meanwhile are sent.
func (t *Txn) wait() error {
	if err := t.interrupted(); err != nil {
		return err
	}
	if t.out != nil && !t.wrote {
		if due := t.out.Due(); !due.IsZero() {
			if left := time.Until(due); left <= 0 || t.nap(left, nil) {
				return t.out.SendDue()
			}
			return nil
		}
	}
	<-t.wake
	return nil
}

// nap waits for a signal or for done, and reports whether limit passed first.
func (t *Txn) nap(limit time.Duration, done <-chan struct{}) (expired bool) {
	if t.timer == nil {
		t.timer = time.NewTimer(limit)
	} else {
		t.timer.Reset(limit)
	}
	select {
	case <-t.timer.C:
		return true
	case <-t.wake:
	case <-done:
	}
	t.timer.Stop()
	return false
}

// block runs a wait that is off the usual path, with a context that ends on Interrupt or after limit.
func (t *Txn) block(limit time.Duration, f func(context.Context) error) error {
	ctx, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	t.mu.Lock()
	t.stopWait = stop
	t.mu.Unlock()
	if err := t.interrupted(); err != nil {
		return err
	}
	if err := f(ctx); err != nil {
		if cause := t.interrupted(); cause != nil {
			return cause
		}
		return err
	}
	return nil
}

// patience returns how long the transaction may still wait for a node that does not answer.
func (t *Txn) patience() time.Duration {
	if t.retryUntil.IsZero() || !t.replayable() {
		return max(t.options.RetryTimeout, minPatience)
	}
	return max(time.Until(t.retryUntil), minPatience)
}

// minPatience lets a healthy cluster answer even when sluice.retry_timeout is next to nothing.
const minPatience = time.Second

// awaitTick waits for a tick that has been asked for.
func (t *Txn) awaitTick(ticket *oracle.Ticket) (timestamp.Timestamp, error) {
	for since := time.Now(); !isClosed(ticket.Done()); {
		if err := t.interrupted(); err != nil {
			return timestamp.Timestamp{}, err
		}
		if t.nap(t.patience()-time.Since(since), ticket.Done()) {
			return timestamp.Timestamp{}, finalRestart("the timestamp oracle is unavailable")
		}
	}
	return ticket.Wait(context.Background())
}

func (t *Txn) tick() (timestamp.Timestamp, error) { return t.awaitTick(t.manager.config.Oracle.Ask()) }

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
