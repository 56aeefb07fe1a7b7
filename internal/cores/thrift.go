package cores

import "time"

const (
	// A seated gateway gets another thread after this many periods in a row in which
	// it never paused, or its goroutines queued for longDelay. A collection takes fewer.
	fullPeriods = 4
	longDelay   = 2 * time.Millisecond
	// threadCost is the share of a processor that goes into waking one more thread, and into smaller batches.
	threadCost = 0.3
	// A try with one thread less has failed if that comes back within trialPeriods. The next waits twice as long, up to longestCalm.
	trialPeriods, longestCalm = 50, 1200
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
	switch {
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
