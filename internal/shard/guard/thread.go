package guard

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/cores"
)

// soonAgain is the most between two calls of a process that is likely to make a third.
const soonAgain = 50 * time.Microsecond

// thread is one receiver that waits in the kernel.
type thread struct {
	*receivers
	// index is its place in the staff that it last saw.
	index int
	staff *staff
	call  call
	cold  coldCalls
	done  func()
	// now is when its last step stopped waiting, and patience how long the next may wait.
	now      time.Time
	patience time.Duration
	// seesCall says that the kernel has one, which no other thread can take.
	seesCall bool
	failed   bool
}

func (r *receivers) newThread(index int) *thread {
	t := &thread{receivers: r, index: index, done: cores.Dedicate()}
	setTimerSlack(leastRetry / 4)
	return t
}

// setTimerSlack says how late the calling thread may wake, or with zero restores the default of 50 µs.
func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0)
}

func (t *thread) end() {
	t.lineMu.lock()
	t.line.leave(t.index)
	t.lineMu.unlock()
	t.listener.nudge()
	for i := range t.cold.calls {
		t.answer(&t.cold.calls[i].call)
	}
	setTimerSlack(0)
	t.done()
}

// step takes one call, if that comes soon. It reports whether the thread is wanted, and the listener works.
func (t *thread) step() bool {
	switch wanted := t.wanted.Load(); {
	case wanted.threads <= t.index:
		return false
	case wanted != t.staff: // or else all would gather on one processor, and draw their callers there
		t.staff = wanted
		cores.Share(&wanted.processors, t.index, wanted.threads)
	}
	isAlone, lastCaller, last := t.count.Load() == 1, t.call.pid, t.now
	t.seesCall = t.patience > 0 && t.listener.await(t.cold.patience(time.Now(), t.patience)) && isAlone
	t.now = time.Now()
	switch {
	case !t.next() || !t.serve():
	case !isAlone || t.call.pid == lastCaller && t.now.Sub(last) < soonAgain:
		yield() // a call wakes every thread that sleeps, but this one stays on its caller's processor, ready for the next
	case len(t.line.calls) == 0:
		t.patience = window
	}
	if len(t.cold.calls) > 0 {
		t.cold.retry(time.Now(), t.retry)
	}
	return !t.failed && !t.listener.stopped.Load()
}

// next reports whether the line has given it a call.
func (t *thread) next() (found bool) {
	t.lineMu.lock()
	found, t.patience = t.line.next(t.index, t.now, &t.call, t.take)
	needsOther := found && t.line.needsIdleThread()
	t.lineMu.unlock()
	if needsOther {
		t.listener.nudge()
	}
	return found
}

func (t *thread) take(w *waitingCall) bool {
	if !t.seesCall && !t.listener.hasCall() {
		return false
	}
	taken, err := t.listener.take(&w.call)
	if t.seesCall, t.failed = false, err != nil; taken {
		t.tally.note(w.pid)
		w.isFrequent = t.tally.of(w.pid).isFrequent.Load()
	}
	return taken
}

// serve reports whether the call has passed.
func (t *thread) serve() bool {
	c := &t.call
	err := t.try(c)
	if err == nil {
		return true
	}
	if t.tally.of(c.pid).slow.Add(1); !errors.Is(err, errCold) || !t.cold.add(c, t.now) {
		t.handOver(c)
	}
	return false
}

// retry gets rid of a call, unless that still waits for the disk and may be tried again.
func (t *thread) retry(c *call, isLast bool) (isGone bool) {
	switch err := t.try(c); {
	case errors.Is(err, errCold) && !isLast:
		return false
	case err != nil:
		t.handOver(c)
	}
	return true
}

// spinLock is held for two system calls. Go would take many times as long to put a thread to sleep and wake it.
type spinLock struct{ held atomic.Bool }

func (l *spinLock) lock() {
	const spins = 5000
	for tries := 0; l.held.Load() || l.held.Swap(true); tries++ {
		if tries > spins {
			yield() // its holder may be waiting for this processor
		}
	}
}

func (l *spinLock) unlock() { l.held.Store(false) }
