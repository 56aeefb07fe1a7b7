package cores

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/procfile"
)

// ownWeight is what the process came with.
var ownWeight = sync.OnceValue(func() weight { return weightOf(unix.Getpid()) })

// ownShift is what is added to that. It needs mu.
var ownShift int

// Outweigh gives this process the weight of nine others until done is called. Every statement passes a gateway and a
// primary twice, and Linux would give them no more than each of the backends that wait for them. See journal/far-machines.md.
//
// That takes CAP_SYS_NICE, or room in RLIMIT_NICE. It does nothing in a shell's session, where the weight would
// come from the shell's other children. A process that is started meanwhile inherits it.
func Outweigh() (done func()) {
	if session, _ := unix.Getsid(0); session != unix.Getpid() {
		return func() {}
	}
	shiftOwn(favouredNice)
	return func() { shiftOwn(0) }
}

func shiftOwn(by int) {
	mu.Lock()
	defer mu.Unlock()
	w := ownWeight()
	ownShift, weighed = by, nil // this is more than any number of threads would get
	// A thread that starts during the first pass may inherit the old value.
	for range 2 {
		procfile.EachThread(func(id int) { _ = unix.Setpriority(unix.PRIO_PROCESS, id, w.nice+by) })
	}
	shiftOwnGroup()
}

// shiftOwnGroup needs mu.
func shiftOwnGroup() {
	if g := ownWeight().group; g == nil || g.shift(ownShift) {
		return
	}
	time.AfterFunc(groupPause, func() {
		mu.Lock()
		defer mu.Unlock()
		shiftOwnGroup()
	})
}
