package cores

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// dedicated has, by thread, the processor time that it had used at the last sample. It needs mu.
var dedicated = map[int]time.Duration{}

// Dedicate gives the calling goroutine a thread beside those that the load asks for, until it calls done. So it may
// wait in the kernel without telling Go's scheduler, in calls that a signal ends, and holds up no other goroutine.
// It is for serving other processes on their processors, so the thread keeps to no nest, and its time counts as a guest's.
func Dedicate() (done func()) {
	runtime.LockOSThread()
	id := unix.Gettid()
	mu.Lock()
	defer mu.Unlock()
	others := ownThreads()
	dedicated[id] = threadTime(id)
	setThreads(others)
	_ = unix.SchedSetaffinity(id, All)
	return func() {
		mu.Lock()
		defer mu.Unlock()
		others := ownThreads()
		delete(dedicated, id)
		setThreads(others)
		if set := place.Load(); set != nil {
			_ = unix.SchedSetaffinity(id, set)
		}
		runtime.UnlockOSThread()
	}
}

// OpenTo returns those of All on which any of some processes may run. It is All if none of them is left.
func OpenTo(pids []int) (open Set) {
	for _, pid := range pids {
		var own Set
		_ = unix.SchedGetaffinity(pid, &own)
		for i := range open {
			open[i] |= own[i] & All[i]
		}
	}
	if open.Count() == 0 {
		return *All
	}
	return open
}

// Share keeps a dedicated thread to one of so many shares of some processors, which overlap only if those are too few.
func Share(of *Set, index, shares int) {
	ids, own := members(of), new(Set)
	for i := index % len(ids); i < len(ids); i += shares {
		own.Set(ids[i])
	}
	_ = unix.SchedSetaffinity(0, own)
}

// setThreads takes the number of those that are not dedicated. It and dedicatedTime need mu.
func setThreads(count int) {
	if weighed != nil {
		weighed.weigh(count)
	}
	runtime.GOMAXPROCS(count + len(dedicated) + added)
}

func ownThreads() int { return runtime.GOMAXPROCS(0) - len(dedicated) - added }

// added counts the threads of AddThreads. It needs mu.
var added int

// AddThreads gives the process more until done is called. It is for long work on a node that does not Adjust, and so has one.
func AddThreads(more int) (done func()) {
	add := func(more int) {
		mu.Lock()
		defer mu.Unlock()
		own := ownThreads()
		added += more
		setThreads(own)
	}
	add(more)
	return func() { add(-more) }
}

// dedicatedTime returns how long those threads have run since it was last called.
func dedicatedTime() (total time.Duration) {
	for id, before := range dedicated {
		dedicated[id] = threadTime(id)
		total += dedicated[id] - before
	}
	return total
}

// threadTime reads the clock that pthread_getcpuclockid gives.
func threadTime(id int) time.Duration {
	ran, _ := cpuTime(^int32(id)<<3 | 6)
	return ran
}
