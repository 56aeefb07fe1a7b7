package cores

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Guest is another process that does short work for this one. Its methods are safe for concurrent use.
type Guest struct {
	pid   int
	place atomic.Pointer[Set]
	// called says that it has had work since its clock was last read.
	called atomic.Bool
	ran    time.Duration // needs mu
	favour favour
}

var guests sync.Map // the keys are those that have not left

// Invite returns a Guest, which must Leave.
func Invite(pid int) *Guest {
	g := &Guest{pid: pid}
	guests.Store(g, nil)
	return g
}

// Leave forgets the guest.
func (g *Guest) Leave() { guests.Delete(g) }

// Call brings the guest into the nest.
func (g *Guest) Call() {
	g.called.Store(true)
	g.runOn(place.Load())
}

// Free lets the guest run anywhere until the next Call.
func (g *Guest) Free() { g.runOn(nil) }

func (g *Guest) runOn(nest *Set) {
	if g.place.Swap(nest) == nest {
		return
	}
	if nest == nil {
		nest = All
	}
	_ = unix.SchedSetaffinity(g.pid, nest)
}

// guestTime returns how long the guests have run since it was last called.
func guestTime() (total time.Duration) {
	for key := range guests.Range {
		g := key.(*Guest)
		if !g.called.Swap(false) && g.place.Load() != nil {
			continue // work that lasts is set free, so this one is idle
		}
		if ran, ok := TimeOf(g.pid); ok {
			total += ran - g.ran
			g.ran = ran
		}
	}
	return total
}
