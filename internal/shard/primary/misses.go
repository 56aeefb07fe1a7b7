package primary

import (
	"time"

	"github.com/sluicedb/sluice/internal/shard/guard"
	"github.com/sluicedb/sluice/internal/shard/pool"
)

// A backend reads one page at a time, so reads that go to the disk must not share one. Time cannot tell them
// from reads that wait for a processor, which only get slower apart. Counts can. See journal/lanes.md.
const (
	// One batch in each probeEvery is counted, and about the last probesKept make up the share.
	probeEvery = 20 * time.Millisecond
	probesKept = 8
	// Under rareMisses, the wake-ups that a batch saves are worth more than the waits that it shares.
	rareMisses = 1.0 / 16
	// So many of the page guard's checks take as long as a read from the disk.
	checksPerMiss = 12
)

// missCounts are a backend's. Under the page guard its own reads never reach the disk, since the guard's come first.
type missCounts struct {
	pages int
	stops guard.Stops
}

func (t *term) countMisses(backend *pool.Backend) missCounts {
	return missCounts{backend.PagesRead(), t.config.Stops(backend.PID())}
}

func (c missCounts) since(before missCounts) float64 {
	return float64(max(c.pages-before.pages, 0)) + float64(c.stops.Slow-before.stops.Slow) + float64(c.stops.All-before.stops.All)/checksPerMiss
}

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

func (m *misses) note(missed float64, reads int) {
	m.share += (min(missed/float64(reads), 1) - m.share) / probesKept
}

// turn returns the most reads for one batch: so many that about one goes to the disk.
func (m *misses) turn() int {
	if m.share < rareMisses {
		return maxBatch
	}
	return int(1 / m.share)
}

// size is turn for a lane with so many reads in all. Once each backend has one, longer batches keep the disk as busy, and save wake-ups.
func (m *misses) size(reads, backends int) int { return min(max(m.turn(), reads/backends), maxBatch) }
