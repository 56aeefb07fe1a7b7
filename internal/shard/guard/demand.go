package guard

import (
	"sync/atomic"
	"time"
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

// demand says how many threads the calls need. Only note is safe for concurrent use.
type demand struct {
	// calls are counted by a hash of their caller.
	calls         [64]atomic.Int32
	threads, calm int
}

func (d *demand) begin() { d.threads, d.calm = 1, 0 }

func (d *demand) note(pid uint32) { d.calls[pid%uint32(len(d.calls))].Add(1) }

// fit ends a window. A process makes one call at a time, so it never needs two threads.
func (d *demand) fit(took time.Duration, processors int) (threads int) {
	all, most := 0, 1
	for i := range d.calls {
		calls := int(d.calls[i].Swap(0))
		all, most = all+calls, max(most, calls)
	}
	callers, rate := (all+most/2)/most, int(time.Duration(all)*window/took)
	needed := min(callers, 1+rate/threadCalls, processors, maxThreads)
	if rate < calmCalls {
		needed = 0
	}
	if d.calm++; needed >= d.threads || d.calm >= calmWindows {
		d.threads, d.calm = needed, 0
	}
	return d.threads
}
