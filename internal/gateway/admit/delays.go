package admit

import (
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/strain"
)

const (
	// target is the queueing delay that keeps a shard busy without making it slow.
	target = 10 * time.Millisecond
	// tripTarget is the same for the mean of whole round trips, which wait for a processor in the gateway, the node and the backend.
	tripTarget = 25 * time.Millisecond
	// drift is how far the unloaded round trip may rise in an interval, so that a primary which has moved away is not blamed for long.
	drift = 20 * time.Microsecond
)

// delays holds one more than the shortest delay reported in this interval, or zero.
type delays struct{ least atomic.Int64 }

func (d *delays) report(delay time.Duration) {
	if least := d.least.Load(); least == 0 || int64(delay)+1 < least {
		d.least.Store(int64(delay) + 1)
	}
}

// end reports whether the interval had any reports, and whether a queue stood for all of it.
func (d *delays) end() (heard, stood bool) {
	least := d.least.Swap(0)
	return least != 0, time.Duration(least-1) > target
}

// trips estimates the queueing for processors, which nobody can report. Their mean
// is used, since a scheduler lets a few requests through at once however many wait.
type trips struct {
	shortest   delays
	sum, count atomic.Int64
	// unloaded is the shortest of late. Only end uses it.
	unloaded time.Duration
}

func (t *trips) report(trip time.Duration) {
	t.shortest.report(trip)
	t.sum.Add(int64(trip))
	t.count.Add(1)
}

// end reports whether the interval's round trips took much longer than they need to.
func (t *trips) end() (slow bool) {
	least := time.Duration(t.shortest.least.Swap(0))
	sum, count := t.sum.Swap(0), t.count.Swap(0)
	if least == 0 || count == 0 {
		return false
	}
	if t.unloaded == 0 || least < t.unloaded+drift {
		t.unloaded = least
	} else {
		t.unloaded += drift
	}
	return time.Duration(sum/count)-t.unloaded > tripTarget
}

// strains finds the typical level of an interval's reports, which come from all of a machine's shards.
type strains struct {
	counts [strain.Saturated + 1]atomic.Int32
	// last is the level of the latest interval that had any. Only end uses it.
	last strain.Level
}

func (s *strains) report(level strain.Level) { s.counts[min(level, strain.Saturated)].Add(1) }

// end returns the median, or the higher of two.
func (s *strains) end() strain.Level {
	easy, busy, saturated := s.counts[strain.Easy].Swap(0), s.counts[strain.Busy].Swap(0), s.counts[strain.Saturated].Swap(0)
	switch {
	case easy > busy+saturated:
		s.last = strain.Easy
	case easy+busy > saturated:
		s.last = strain.Busy
	case saturated > 0:
		s.last = strain.Saturated
	}
	return s.last
}

// wire finds a queue on the way to a shard, which no lock or slow statement explains.
type wire struct {
	delays
	// unloaded is the shortest time on the way of late. Only end uses it.
	unloaded time.Duration
}

// end reports whether a queue stood for the whole interval. Narrowest says that the window can do
// no more against it. The delay is then not of this gateway's making, and counts as distance.
func (w *wire) end(narrowest bool) (stood bool) {
	least := time.Duration(w.least.Swap(0))
	switch {
	case least == 0:
		return false
	case w.unloaded == 0 || least < w.unloaded+drift || narrowest:
		w.unloaded = least
	default:
		w.unloaded += drift
	}
	return least-w.unloaded > target
}
