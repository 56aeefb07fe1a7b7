package gateway

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/gateway/admit"
)

const (
	// baseMemory is what a gateway aims to stay under, apart from its buffers.
	baseMemory = 352 << 20
	// It grows by waiterMemory for each transaction past fewWaiters that waits to start. They would
	// leave so little room that collecting took most of the gateway. See journal/refusals.md.
	fewWaiters, waiterMemory = 5000, 40 << 10
	// garbagePercent is GOGC. Every transaction feels a collection, so under load they
	// come as seldom as the aim allows. See journal/keyed-path.md.
	garbagePercent = 800
	memoryEvery    = 250 * time.Millisecond
	// Collections come too often if they are at most hastyChecks apart, and seldom enough past calmChecks.
	hastyChecks, calmChecks = 4, 12
	// A gateway is quiet once it has allocated under quietBytes in each of quietChecks in a row.
	// That outlasts the time after which idle sessions give back their stacks.
	quietBytes, quietChecks = 1 << 20, 12
	// Thousands of statements a second allocate less than that, so it must also use under quietLoad of a processor.
	quietLoad = 0.1
	// worthFreeing is how much it must have allocated since it last gave memory back.
	worthFreeing = 64 << 20
)

// limitMemory has the collector rest until memory nears an aim, and work harder
// from there. The limit gives way to what is live, since a fixed one would then have it run all the time.
func limitMemory(ctx context.Context, base uint64, gate *admit.Gate) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
	needs := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/metadata/other:bytes"},
	}
	var lull lull
	var headroom headroom
	var collector collector
	ticker := time.NewTicker(memoryEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		metrics.Read(needs)
		var needed uint64
		for _, need := range needs {
			needed += need.Value.Uint64()
		}
		aim := base + waiterMemory*uint64(max(gate.State().Waiting-fewWaiters, 0))
		// The share for garbage grows with the excess, so a gateway far past its aim collects as often as any other program.
		limit := max(aim, needed+needed/8, 2*needed-min(2*needed, aim*5/4))
		debug.SetMemoryLimit(int64(limit + headroom.fit(readHeap().cycles, needed)))
		if lull.begins() {
			debug.FreeOSMemory()
		}
		collector.collectIfDue()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// headroom is what the limit gets on top while collections follow each other closely. They would take most of a
// gateway that has many sessions, or whose heap is in fragments. See journal/bugs/gateway-collects-all-the-time.md.
type headroom struct {
	bytes, cycles uint64
	// checks counts those since the last collection.
	checks int
}

// fit takes the count of collections at each check. The result is at most twice what is needed.
func (h *headroom) fit(cycles, needed uint64) uint64 {
	h.checks++
	switch {
	case cycles != h.cycles && h.checks <= hastyChecks:
		h.bytes += needed / 8
	case h.checks > calmChecks:
		h.bytes -= min(needed/64+1, h.bytes)
	}
	if cycles != h.cycles {
		h.cycles, h.checks = cycles, 0
	}
	h.bytes = min(h.bytes, 2*needed)
	return h.bytes
}

// lull finds the moment after a busy time, such as a wave of logins, whose garbage would otherwise stay for minutes.
type lull struct {
	allocated, freedAt uint64
	checks             int
}

func (l *lull) begins() bool {
	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	before := l.allocated
	if l.allocated, l.checks = sample[0].Value.Uint64(), l.checks+1; l.allocated-before > quietBytes || cores.Latest().Running > quietLoad {
		l.checks = 0
	}
	if l.checks < quietChecks || l.allocated-l.freedAt < worthFreeing {
		return false
	}
	l.freedAt = l.allocated
	return true
}
