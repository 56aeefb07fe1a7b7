package guard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/cores"
)

// receivers take the calls. Waking a sleeping processor costs several times a check, and each call would do that twice.
// So while calls are frequent, threads of their own wait in the kernel, which runs them on the processor of the caller.
// While they are rare, a goroutine waits in Go's poller, and the node needs no further thread.
type receivers struct {
	listener *listener
	tally    *tally
	// quick returns the reply to a call that passes at once. All others go to handOver in the end.
	quick    func(*call) (reply, error)
	handOver func(*call)
	demand   demand
	// count threads are at work. Those beyond the wanted staff are to end.
	count  atomic.Int32
	wanted atomic.Pointer[staff]
	// A thread must have lineMu to take a call from the kernel, too.
	lineMu spinLock
	line   line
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
		for i := range r.line.calls {
			r.answer(&r.line.calls[i].call)
		}
		r.line = line{}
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
		r.tally.note(c.pid)
		r.answer(c)
		if time.Since(began) > window {
			calls, began = 0, time.Now()
		}
	}
	return r.listener.ring(false)
}

// answer gets rid of a call.
func (r *receivers) answer(c *call) {
	if err := r.try(c); err != nil {
		r.tally.of(c.pid).slow.Add(1)
		r.handOver(c)
	}
}

// try replies to a call, if that passes at once.
func (r *receivers) try(c *call) error {
	result, err := r.quick(c)
	if err == nil {
		r.listener.send(c, result)
	}
	return err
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
	r.wanted.Store(new(r.demand.begin(r.tally)))
	for began := time.Now(); t.step(); {
		took := t.now.Sub(began)
		if took < window {
			continue
		}
		wanted := r.demand.fit(r.tally, took, cores.OpenTo)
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
