// Package strain tells whether this process is short of processor time.
//
// Latency cannot tell that, since a slow statement or a lock looks the same. The kernel can: it
// counts how long each thread has been ready and not running. A shard node shares its
// processors with its PostgreSQL, so its own waits stand for those of the backends. Threads also
// wait well below full load, so saturation is believed only if the processors were hardly idle.
//
// Callers do the measuring, at most once a period, so an idle process does none.
package strain

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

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

const period = 50 * time.Millisecond

// times are sums over the process's threads, at a time since it started.
type times struct{ at, running, ready time.Duration }

var (
	started = time.Now()
	due     atomic.Int64
	level   atomic.Uint32

	measuring sync.Mutex
	last      times
	lastCores cores
)

// Now returns the level over the last period, or since the call before if that is longer ago.
func Now() Level {
	if at := time.Since(started); int64(at) >= due.Load() && measuring.TryLock() {
		defer measuring.Unlock()
		due.Store(int64(at + period))
		now := measure(at)
		level.Store(uint32(now.since(last).level(runtime.GOMAXPROCS(0), hardlyIdle)))
		last = now
	}
	return Level(level.Load())
}

func measure(at time.Duration) times {
	sum := times{at: at}
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		// A thread that has ended counts as nothing, which at worst misjudges one period.
		text, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat")
		sum.running, sum.ready = sum.running+field(string(text), 0), sum.ready+field(string(text), 1)
	}
	return sum
}

func (t times) since(before times) times {
	return times{t.at - before.at, t.running - before.running, t.ready - before.ready}
}

// level judges a period of a process that may run that many threads. Once those are all in
// use goroutines queue, which the kernel does not see.
func (t times) level(threads int, full func() bool) Level {
	used := float64(t.running) / float64(t.at) / float64(threads)
	switch waits := t.ready > t.at/20; {
	case used > 0.9 || waits && t.ready > 2*t.running && full():
		return Saturated
	case used > 0.7 || waits && t.ready > t.running/2:
		return Busy
	}
	return Easy
}

// cores is the mean time for which the processors that this process may use have been idle, at a time since it started.
type cores struct{ at, idle time.Duration }

// hardlyIdle judges the time since it was last called, which after a long gap delays a true answer by one period.
func hardlyIdle() bool {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	text, _ := os.ReadFile("/proc/stat") // without it the processors count as never idle
	before, now := lastCores, cores{at: time.Since(started)}
	// The procfs package is too slow at this for a request's goroutine.
	for line := range strings.Lines(string(text)) {
		name, counts, _ := strings.Cut(line, " ")
		if cpu, err := strconv.Atoi(strings.TrimPrefix(name, "cpu")); err == nil && allowed.IsSet(cpu) {
			const idle, ioWait, tick = 3, 4, 10 * time.Millisecond
			now.idle += (field(counts, idle) + field(counts, ioWait)) * tick / time.Duration(allowed.Count())
		}
	}
	lastCores = now
	return now.idle-before.idle < (now.at-before.at)/8
}

// field returns the number at that index of a line, or zero.
func field(line string, index int) time.Duration {
	for text := range strings.FieldsSeq(line) {
		if index--; index < 0 {
			n, _ := strconv.ParseInt(text, 10, 64)
			return time.Duration(n)
		}
	}
	return 0
}
