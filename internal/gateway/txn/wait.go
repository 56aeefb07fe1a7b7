package txn

import (
	"context"
	"time"
)

// A shard has servingPatience to show that it serves, and is asked again after servingPause.
const servingPatience, servingPause = 250 * time.Millisecond, 20 * time.Millisecond

// Interrupt makes the running or next wait fail with cause, unless the commit is past recall.
// It serves cancel requests and timeouts, from any goroutine.
func (t *Txn) Interrupt(cause error) {
	t.interrupt.Store(&cause)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.stopWait != nil {
		t.stopWait(cause)
	}
	if t.deputy != nil {
		t.deputy.Interrupt(cause)
	}
	t.signal()
}

// PassInterrupts has Interrupts, and any that is pending, reach a transaction that works for this one, until stop is called.
func (t *Txn) PassInterrupts(to *Txn) (stop func()) {
	pass := func(to *Txn) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.deputy = to
	}
	pass(to)
	if cause := t.interrupt.Load(); cause != nil {
		to.Interrupt(*cause)
	}
	return func() { pass(nil) }
}

// ClearInterrupt drops an Interrupt that came too late for its statement.
func (t *Txn) ClearInterrupt() { _ = t.interrupted() }

// interrupted takes the pending Interrupt's cause, if any.
func (t *Txn) interrupted() error {
	if t.interrupt.Load() == nil {
		return nil
	}
	t.place.Forsake()
	return *t.interrupt.Swap(nil)
}

// heedInterrupt is interrupted, except that only the home can tell whether a commit past recall was stopped.
func (t *Txn) heedInterrupt() error {
	cause := t.interrupted()
	if cause == nil {
		return nil
	}
	t.mu.Lock()
	defer t.unlock()
	if !t.core.Interrupt(cause) {
		return nil
	}
	return cause
}

func (t *Txn) signal() {
	select {
	case t.wake <- struct{}{}:
	default:
	}
}

// unlock follows a step of the attempt, and wakes the session. Any step may be the one that it waits for, or may make the attempt wait for unread rows.
func (t *Txn) unlock() {
	t.unlockOwn()
	t.signal()
}

// unlockOwn will do for the session's own steps, since it looks before it waits. It publishes what the Manager reads without the lock.
func (t *Txn) unlockOwn() {
	if pinned := t.core.Pinned().Tick; pinned != t.pinned.Load() {
		t.pinned.Store(pinned)
	}
	if deadline := int64(t.core.Deadline()); deadline != t.deadline.Load() {
		t.deadline.Store(deadline)
	}
	t.mu.Unlock()
}

// start waits until the attempt is free, and has it take a step with the latest options.
func (t *Txn) start(step func()) error {
	for {
		t.mu.Lock()
		if !t.core.Busy() {
			t.configure()
			step()
			t.unlockOwn()
			return nil
		}
		t.mu.Unlock()
		if err := t.await(t.isFree); err != nil {
			return err
		}
	}
}

func (t *Txn) isFree() bool { return !t.core.Busy() }

// await waits until done, which runs under Txn.mu.
func (t *Txn) await(done func() bool) error {
	for !t.holds(done) {
		if err := t.wait(); err != nil {
			return err
		}
	}
	return nil
}

// awaitEnd is await for an attempt that is ending, which no Interrupt can speed up.
func (t *Txn) awaitEnd() {
	for !t.holds(t.isFree) {
		if progress, _ := t.drain(); !progress { // their rows are discarded
			<-t.wake
		}
	}
}

func (t *Txn) holds(condition func() bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return condition()
}

// drain buffers what has come for the calls that the attempt waits for. Without credit they would never end.
func (t *Txn) drain() (progress bool, err error) {
	var unread []*answer
	t.mu.Lock()
	for c := range t.core.Awaited() {
		if a := answerOf(c); a.inbox.first != nil {
			unread = append(unread, a)
		}
	}
	t.mu.Unlock()
	return pumpEach(unread)
}

func pumpEach(answers []*answer) (progress bool, err error) {
	for _, a := range answers {
		_, moved, err := a.pump(-1)
		if err != nil {
			return true, err
		}
		progress = progress || moved
	}
	return progress, nil
}

// wait is the one way to wait for shards, and returns when something may have happened.
// Meanwhile it drains, and sends a reader's rows that fall due.
func (t *Txn) wait() error {
	var grace time.Duration
	if t.interrupt.Load() != nil {
		if !t.holds(func() bool { grace = t.core.Grace(); return grace > 0 }) {
			return t.heedInterrupt()
		}
	}
	if progress, err := t.drain(); progress {
		return err
	}
	if grace > 0 {
		t.nap(grace)
		return nil
	}
	if err := t.makeWay(); err != nil {
		if t.holds(func() bool { return t.core.Interrupt(err) }) {
			return err
		}
	}
	var due time.Time
	if t.out != nil && t.core.OnlyReads() {
		due = t.out.Due()
	}
	if due.IsZero() {
		<-t.wake
		return nil
	}
	if left := time.Until(due); left > 0 && !t.nap(left) {
		return nil
	}
	if !t.out.Exposed() && !t.shardsServe() {
		t.nap(servingPause)
		return nil
	}
	return t.out.SendDue()
}

// shardsServe reports whether the shards that are being waited for are merely slow.
// Rows that left while one was failing would turn a silent retry into a 40001.
func (t *Txn) shardsServe() bool {
	t.mu.Lock()
	running := t.core.RunningOn()
	t.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), servingPatience)
	defer cancel()
	return t.manager.config.Shards.Serve(ctx, running)
}

// nap waits for a signal, and reports whether limit passed first.
func (t *Txn) nap(limit time.Duration) (expired bool) {
	if t.timer == nil {
		t.timer = time.NewTimer(limit)
	} else {
		t.timer.Reset(limit)
	}
	select {
	case <-t.timer.C:
		return true
	case <-t.wake:
		t.timer.Stop()
		return false
	}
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
