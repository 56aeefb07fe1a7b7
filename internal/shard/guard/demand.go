package guard

import (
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

// demand says what staff the calls need.
type demand struct {
	// counted is the tally as the window began.
	counted [len(tally{})]uint32
	staff   staff
	calm    int
}

func (d *demand) begin(t *tally) staff {
	d.count(t)
	d.staff, d.calm = staff{1, *cores.All}, 0
	return d.staff
}

// count returns the calls since it last did, by caller.
func (d *demand) count(t *tally) (calls [len(tally{})]int) {
	for i := range calls {
		all := t[i].all.Load()
		calls[i], d.counted[i] = int(all-d.counted[i]), all
	}
	return calls
}

// fit ends a window. A process makes one call at a time, so it never needs two threads. It takes cores.OpenTo.
func (d *demand) fit(t *tally, took time.Duration, openTo func(pids []int) cores.Set) staff {
	calls, all, most := d.count(t), 0, 1
	for _, own := range calls {
		all, most = all+own, max(most, own)
	}
	for i, own := range calls {
		if isFrequent := own > most/8; isFrequent != t[i].isFrequent.Load() {
			t[i].isFrequent.Store(isFrequent)
		}
	}
	callers, rate := (all+most/2)/most, int(time.Duration(all)*window/took)
	needed := staff{min(callers, 1+rate/threadCalls, maxThreads), *cores.All}
	if rate < calmCalls {
		needed.threads = 0
	} else if needed.threads > 1 {
		var busy []int
		for i := range calls {
			if calls[i] > most/4 {
				busy = append(busy, int(t[i].pid.Load()))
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
