package cores

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/procfile"
)

// class is how Linux schedules a thread.
type class struct {
	policy uint32
	// slice is Linux's default if zero. From version 6.12 on, a thread with a shorter one goes first, and gets no larger share.
	slice time.Duration
}

var (
	batch   = class{policy: unix.SCHED_BATCH}
	express = class{policy: unix.SCHED_NORMAL, slice: 300 * time.Microsecond}

	expedited int // needs mu
)

// give leaves a thread alone if an operator has chosen an idle or real-time policy for it.
func (c class) give(id int) {
	attr, err := unix.SchedGetAttr(id, 0)
	if err == nil && (attr.Policy == batch.policy || attr.Policy == express.policy) {
		attr.Policy, attr.Runtime = c.policy, uint64(c.slice)
		_ = unix.SchedSetAttr(id, attr, 0)
	}
}

// Expedite has this process preempt others when it wakes, until done is called, and a partner for as long as that lives.
// It is for short steps that many transactions wait for, and that gather nothing by waiting. See journal/queues.md.
func Expedite(partner int) (done func()) {
	if partner != 0 {
		express.give(partner)
	}
	countExpedited(1)
	return func() { countExpedited(-1) }
}

func countExpedited(change int) {
	mu.Lock()
	defer mu.Unlock()
	c := batch
	if expedited += change; expedited > 0 {
		c = express
	}
	// A thread that starts during the first pass may inherit the old class.
	for range 2 {
		procfile.EachThread(c.give)
	}
}
