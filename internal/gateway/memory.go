package gateway

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// baseMemory is what a gateway aims to stay under, apart from its buffers.
	baseMemory  = 352 << 20
	memoryEvery = 250 * time.Millisecond
)

// limitMemory has the collector work harder near aim, where by itself it would let garbage grow as large as
// what is live. The limit gives way to what is live, since a fixed one would then have it run all the time.
func limitMemory(ctx context.Context, aim uint64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	needs := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/stacks:bytes"},
		{Name: "/memory/classes/metadata/other:bytes"},
	}
	ticker := time.NewTicker(memoryEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		metrics.Read(needs)
		var needed uint64
		for _, need := range needs {
			needed += need.Value.Uint64()
		}
		// The share for garbage grows with the excess, so a gateway far past its aim collects as often as any other program.
		debug.SetMemoryLimit(int64(max(aim, needed+needed/8, 2*needed-min(2*needed, aim*5/4))))
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}
