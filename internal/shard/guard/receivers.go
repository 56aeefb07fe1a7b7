package guard

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/cores"
)

// receivers take the calls. Waking a sleeping processor costs several times a check, and each call would do that twice.
// So while calls are frequent, threads of their own wait in the kernel, which runs them on the processor of the caller.
// While they are rare, a goroutine waits in Go's poller, and the node needs no further thread.
type receivers struct {
	listener *listener
	// quick returns the reply to a call that passes at once. All others go to handOver in the end.
	quick    func(*call) (reply, error)
	handOver func(*call)
	demand   demand
	// count threads are at work. Those beyond the wanted staff are to end.
	count  atomic.Int32
	wanted atomic.Pointer[staff]
}

// run returns once the listener fails or is stopped.
func (r *receivers) run() error {
	for {
		if err := r.poll(); err != nil {
			return err
		}
		r.listener.takeTurns(true)
		r.lead()
		r.listener.takeTurns(false)
	}
}

// poll returns once calls are frequent.
func (r *receivers) poll() error {
	if err := r.listener.ring(true); err != nil {
		return err
	}
	for c, calls, began := new(call), 0, time.Now(); calls < busyCalls; calls++ {
		if err := r.listener.receive(c); err != nil {
			return err
		}
		r.answer(c, true)
		if time.Since(began) > window {
			calls, began = 0, time.Now()
		}
	}
	return r.listener.ring(false)
}

// answer gets rid of a call, unless that waits for the disk and may be tried again.
func (r *receivers) answer(c *call, isLast bool) (isGone bool) {
	switch result, err := r.quick(c); {
	case err == nil:
		r.listener.send(c, result)
	case errors.Is(err, errCold) && !isLast:
		return false
	default:
		r.handOver(c)
	}
	return true
}

// lead is the first thread, which starts and ends the others. It leaves any failure for poll to meet.
func (r *receivers) lead() {
	var others sync.WaitGroup
	var works [maxThreads]atomic.Bool
	defer others.Wait()
	defer r.wanted.Store(new(staff))
	t := r.newThread(0)
	defer t.end()
	r.count.Store(1)
	r.wanted.Store(new(r.demand.begin()))
	for began := time.Now(); t.step(); {
		took := time.Since(began)
		if took < window {
			continue
		}
		wanted := r.demand.fit(took, cores.OpenTo)
		if wanted != *r.wanted.Load() {
			r.wanted.Store(new(wanted))
		}
		for i := 1; i < wanted.threads; i++ {
			if !works[i].Swap(true) {
				r.count.Add(1)
				others.Go(func() {
					r.help(i)
					works[i].Store(false)
				})
			}
		}
		began = time.Now()
	}
}

// help is a further thread, which has been counted.
func (r *receivers) help(index int) {
	t := r.newThread(index)
	defer t.end()
	defer r.count.Add(-1)
	for t.step() {
	}
}

// thread is one receiver that waits in the kernel.
type thread struct {
	*receivers
	// index is its place in the staff that it last saw.
	index int
	staff *staff
	call  call
	cold  coldCalls
	done  func()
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
	for i := range t.cold.calls {
		t.answer(&t.cold.calls[i].call, true)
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
	c, isAlone := &t.call, t.count.Load() == 1
	taken, err := t.listener.await(c, t.cold.patience(time.Now(), window), isAlone)
	if taken {
		t.demand.note(c.pid)
		switch {
		case !t.answer(c, false):
			if !t.cold.add(c, time.Now()) {
				t.handOver(c)
			}
		case !isAlone:
			yield() // a call wakes every thread that sleeps, but this one stays on its caller's processor, ready for the next
		}
	}
	if len(t.cold.calls) > 0 {
		t.cold.retry(time.Now(), t.answer)
	}
	return err == nil
}
