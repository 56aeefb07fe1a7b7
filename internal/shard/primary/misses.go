package primary

import "time"

// A backend reads one page at a time, so reads that go to the disk must not share one. Time cannot tell them
// from reads that wait for a processor, which only get slower apart. The kernel's count can. See journal/lanes.md.
const (
	// One batch in each probeEvery is counted, and about the last probesKept make up the share.
	probeEvery = 20 * time.Millisecond
	probesKept = 8
	// Under rareMisses, the wake-ups that a batch saves are worth more than the waits that it shares.
	rareMisses = 1.0 / 16
)

// misses follows the share of a lane's reads that go to the disk.
type misses struct {
	share  float64
	probed time.Time
}

// isDue reports whether a batch that starts now is to be counted.
func (m *misses) isDue(now time.Time) bool {
	if now.Sub(m.probed) < probeEvery {
		return false
	}
	m.probed = now
	return true
}

func (m *misses) note(pages, reads int) {
	m.share += (float64(min(max(pages, 0), reads))/float64(reads) - m.share) / probesKept
}

// turn returns the most reads for one batch: so many that about one goes to the disk.
func (m *misses) turn() int {
	if m.share < rareMisses {
		return maxBatch
	}
	return int(1 / m.share)
}
