package cores

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// favourTime covers Sluice's own part of a change of schema, and little of an index build.
	favourTime = time.Second
	// favouredNice is added to a nice value, for about nine times the weight.
	favouredNice = -10
	// Linux lets a process that is not root change one group's weight in groupPause.
	groupPause = 100 * time.Millisecond
)

// favour is a process's greater weight, which ends by itself.
type favour struct {
	mu sync.Mutex
	// until is zero while there is none.
	until time.Time
}

// Favour gives the guest the weight of several processes, for a second from now. It is for one that holds what
// a whole cluster waits for. That takes CAP_SYS_NICE, or room in RLIMIT_NICE.
func (g *Guest) Favour() {
	f := &g.favour
	f.mu.Lock()
	defer f.mu.Unlock()
	had := !f.until.IsZero()
	if f.until = time.Now().Add(favourTime); had {
		return
	}
	// This handle stays with the process, whose pid may soon be another's.
	process, _ := os.FindProcess(g.pid) // it cannot fail on Linux
	w := weightOf(g.pid)
	w.shift(favouredNice)
	go func() {
		defer func() { _ = process.Release() }()
		for f.follow(w, process) {
			time.Sleep(groupPause)
		}
	}()
}

// follow reports whether there is more to do.
func (f *favour) follow(w weight, process *os.Process) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch gone := process.Signal(unix.Signal(0)) != nil; {
	case !gone && time.Now().Before(f.until):
		w.shift(favouredNice)
	case gone || w.shift(0):
		f.until = time.Time{}
	}
	return !f.until.IsZero()
}

// weight is what a process has among others: by its group if Linux makes those, and else by its nice value.
type weight struct {
	pid, nice int
	group     *group
}

func weightOf(pid int) weight {
	const base = 20 // the system call returns this less the nice value
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, pid)
	session, _ := unix.Getsid(pid)
	return weight{pid, base - priority, groupLedBy(pid, session)}
}

// shift sets both relative to what they were at first. It returns false if that is worth another try.
func (w weight) shift(by int) bool {
	_ = unix.Setpriority(unix.PRIO_PROCESS, w.pid, w.nice+by)
	return w.group == nil || w.group.shift(by)
}
