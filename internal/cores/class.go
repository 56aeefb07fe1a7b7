package cores

import (
	"slices"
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

	// partners has one for each call of Expedite that is not done. It needs mu.
	partners []int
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
	mu.Lock()
	defer mu.Unlock()
	partners = append(partners, partner)
	giveClasses()
	return func() {
		mu.Lock()
		defer mu.Unlock()
		i := slices.Index(partners, partner)
		partners = slices.Delete(partners, i, i+1)
		giveClasses()
	}
}

// giveClasses needs mu.
func giveClasses() {
	c := batch
	if len(partners) > 0 && !isPacked() {
		c = express
	}
	for _, partner := range partners {
		if partner != 0 {
			c.give(partner)
		}
	}
	// A thread that starts during the first pass may inherit the old class.
	for range 2 {
		procfile.EachThread(c.give)
	}
}
