package gateway

import (
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/sluicedb/sluice/internal/cores"
)

// Go looks at the network only when no goroutine is ready, or else every 10 ms, and its sweeper is ready until it is done.
// So on a gateway's one thread, each message waits that long throughout a collection. The gateway therefore starts each
// one itself, just before the runtime would, with threads to spare. See journal/gateway-stalls.md.
const (
	// sweepers are the runtime's, and the goroutine that asks for the collection.
	sweepers = 2
	// The runtime starts once 70 to 95% of the room for garbage is used, or after two minutes.
	fullEnough, oldEnough = 0.65, 110 * time.Second
	// A heap that fills in less than slowEnough is left to the runtime, which may have begun already.
	slowEnough = 2 * time.Second
)

// collector follows the runtime's collections.
type collector struct {
	cycles uint64
	last   time.Time
}

// heap is in bytes, but for the count of cycles.
type heap struct{ used, live, goal, cycles uint64 }

func readHeap() heap {
	s := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(s)
	return heap{s[0].Value.Uint64(), s[1].Value.Uint64(), s[2].Value.Uint64(), s[3].Value.Uint64()}
}

func (c *collector) collectIfDue() {
	if c.isDue(readHeap(), time.Now()) {
		cores.Borrow(sweepers, runtime.GC)
	}
}

func (c *collector) isDue(h heap, now time.Time) bool {
	if h.cycles != c.cycles || c.last.IsZero() {
		c.cycles, c.last = h.cycles, now
	}
	garbage, room := float64(h.used)-float64(h.live), float64(h.goal)-float64(h.live)
	age := now.Sub(c.last)
	return age >= oldEnough || age >= slowEnough && garbage >= fullEnough*room
}
