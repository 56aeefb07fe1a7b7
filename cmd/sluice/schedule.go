package main

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// scheduleForThroughput puts this process, and the PostgreSQL that it starts, in
// Linux's batch class. A process that is woken then takes an idle core but
// preempts nobody, so on a busy machine messages gather and each wake-up does more.
func scheduleForThroughput() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(id, attr, 0) // only speed depends on it
		}
	}
}
