// Package strain tells whether this process is short of processor time.
//
// Latency cannot tell that, since a slow statement or a lock looks the same. The kernel can: it
// counts how long each thread has been ready and not running. A shard node shares its
// processors with its PostgreSQL, so its own waits stand for those of the backends. Threads also
// wait well below full load, so saturation is believed only if the processors were hardly idle.
package strain

import "github.com/sluicedb/sluice/internal/cores"

// Level is how short of processor time a process is.
type Level uint8

// The levels.
const (
	// Easy means that a thread that wakes mostly finds a processor free.
	Easy Level = iota
	// Busy means that more work would lengthen waits.
	Busy
	// Saturated means that more work would only queue.
	Saturated
)

// Now returns the level under the latest load.
func Now() Level { return level(cores.Latest(), cores.MaxThreads) }

// level judges a process that may run that many threads. Once those are all in
// use goroutines queue, which the kernel does not see.
func level(load cores.Load, threads int) Level {
	used := load.Running / float64(threads)
	switch waits := load.Waiting > 0.05; {
	case used > 0.9 || waits && load.Waiting > 2*load.Running && load.Spare < 1.0/6:
		return Saturated
	case used > 0.7 || waits && load.Waiting > load.Running/2:
		return Busy
	}
	return Easy
}
