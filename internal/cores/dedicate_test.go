package cores

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestADedicatedThreadComesOnTopAndKeepsToNoNest(t *testing.T) {
	allowed := func() (set Set) {
		_ = unix.SchedGetaffinity(0, &set)
		return set
	}
	moveTo := func(set *Set) {
		mu.Lock()
		defer mu.Unlock()
		move(set)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer moveTo(All)
	usual, nest := runtime.GOMAXPROCS(0), setOf([]int{0})
	done := Dedicate()
	moveTo(nest)
	for began := threadTime(unix.Gettid()); threadTime(unix.Gettid()) < began+time.Millisecond; {
	}
	mu.Lock()
	ran := dedicatedTime()
	mu.Unlock()
	if runtime.GOMAXPROCS(0) != usual+1 || allowed() != *All || ran < time.Millisecond {
		t.Errorf("with it there are %d threads for %d, and it has run for %v on %v", runtime.GOMAXPROCS(0), usual, ran, members(new(allowed())))
	}
	if done(); runtime.GOMAXPROCS(0) != usual || allowed() != *nest {
		t.Errorf("after it there are %d threads for %d, and it runs on %v", runtime.GOMAXPROCS(0), usual, members(new(allowed())))
	}
}
