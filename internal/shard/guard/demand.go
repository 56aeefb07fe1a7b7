package guard

import (
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/cores"
)

const (
	window = 20 * time.Millisecond
	// busyCalls in a window are worth a thread, for as long as it gets calmCalls.
	busyCalls, calmCalls = 32, 10
	// A further thread comes with each threadCalls. All that sleep wake for each call, hence the limit.
	threadCalls, maxThreads = 200, 8
	// Threads go only after calmWindows in a row with too many, since each change stops the node for a moment.
	calmWindows = 10
)

// staff is how many threads receive, and the processors that they share out. One that is in use never changes.
type staff struct {
	threads    int
	processors cores.Set
}

// demand says what staff the calls need. Only note is safe for concurrent use.
type demand struct {
	// callers are kept by a hash of their ids.
	callers [64]struct{ pid, calls atomic.Uint32 }
	staff   staff
	calm    int
}

func (d *demand) begin() staff {
	d.staff, d.calm = staff{1, *cores.All}, 0
	return d.staff
}

func (d *demand) note(pid uint32) {
	caller := &d.callers[pid%uint32(len(d.callers))]
	if caller.calls.Add(1) == 1 {
		caller.pid.Store(pid)
	}
}

// fit ends a window. A process makes one call at a time, so it never needs two threads. It takes cores.OpenTo.
func (d *demand) fit(took time.Duration, openTo func(pids []int) cores.Set) staff {
	var calls [len(d.callers)]int
	all, most := 0, 1
	for i := range calls {
		calls[i] = int(d.callers[i].calls.Swap(0))
		all, most = all+calls[i], max(most, calls[i])
	}
	callers, rate := (all+most/2)/most, int(time.Duration(all)*window/took)
	needed := staff{min(callers, 1+rate/threadCalls, maxThreads), *cores.All}
	if rate < calmCalls {
		needed.threads = 0
	} else if needed.threads > 1 {
		var busy []int
		for i := range calls {
			if calls[i] > most/4 {
				busy = append(busy, int(d.callers[i].pid.Load()))
			}
		}
		needed.processors = openTo(busy)
		needed.threads = min(needed.threads, needed.processors.Count())
	}
	if d.calm++; needed.threads >= d.staff.threads || d.calm >= calmWindows {
		if d.staff, d.calm = needed, 0; needed.threads == 1 {
			d.staff.processors = *cores.All
		}
	}
	return d.staff
}
