package cores

import (
	"math"
	"time"
)

const (
	// A seated gateway gets another thread after this many periods in a row in which
	// it never paused, or its goroutines queued for longDelay. A collection takes fewer.
	fullPeriods = 4
	longDelay   = 2 * time.Millisecond
	// threadCost is the share of a processor that goes into waking one more thread, and into smaller batches.
	threadCost = 0.3
	// A try with one thread less has failed if that comes back within trialPeriods. The next waits twice as long, up to longestCalm.
	trialPeriods, longestCalm = 50, 1200

	// A checkout passes the gateway dozens of times, so it is late long before the threads are full. While over
	// affordable of the machine is idle, work for more than one gets threads that are half busy. See journal/ten-minutes.md.
	affordable, ampleThreads = 0.1, 2
	// Work that nearly fills one thread gets them too, while over plentiful is idle.
	nearlyFull, plentiful = 0.9, 0.3
)

// thrift chooses GOMAXPROCS for a gateway that has seats. Its cost for each statement falls as its
// threads get busier, so the load does not tell whether one less would do. Only a try does.
type thrift struct {
	full, calm int
	// patience is the calm that a try needs beyond calmPeriods, and trial counts down the last try.
	patience, trial int
}

// fit returns the number of threads to go on with.
func (t *thrift) fit(load Load, threads, seats int) int {
	t.count(load, float64(threads), threads <= seats)
	switch wanted := ample(load, threads); {
	case wanted >= threads:
		t.full, t.calm = 0, 0
		return wanted
	case t.full >= fullPeriods:
		if t.trial > 0 {
			t.patience = min(2*t.patience+calmPeriods, longestCalm)
		}
		t.full, t.calm, t.trial = 0, 0, 0
		return threads + (threads+1)/2
	case t.calm >= calmPeriods+t.patience:
		t.trial = trialPeriods
		return threads - 1
	case t.trial == 1:
		t.patience = 0
	}
	t.trial = max(t.trial-1, 0)
	return threads
}

// ample returns how many threads would keep requests from queueing. It is zero if one will do, or the machine cannot afford them.
func ample(load Load, threads int) int {
	const leastCost = threadCost / 2
	running := load.Running // as it would be on several
	if threads == 1 {
		running += leastCost
	}
	if running > 1+threadCost && load.Spare > affordable || running > nearlyFull+leastCost && load.Spare > plentiful {
		return int(math.Ceil(ampleThreads * running))
	}
	return 0
}

func (t *thrift) count(load Load, threads float64, seated bool) {
	// Batches shrink until they nearly fill a thread, so that alone says little.
	full := load.Running > 0.985*threads
	// Where a thread has no seat, goroutines queue behind it however many others there are.
	if queued := load.Delay > longDelay; queued && (seated || load.Running > 0.8*threads) {
		full = true
	}
	if t.full++; !full {
		t.full = 0
	}
	if t.calm++; threads == 1 || load.Running > threads-1+threadCost {
		t.calm = 0
	}
}
