package cores

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestSharesCoverTheirProcessorsOnce(t *testing.T) {
	runtime.LockOSThread() // for good, so that the thread ends with the test
	for shares := 1; shares <= min(All.Count(), 4); shares++ {
		var covered []int
		for i := range shares {
			Share(All, i, shares)
			covered = append(covered, members(new(OpenTo([]int{unix.Gettid()})))...)
		}
		if slices.Sort(covered); !slices.Equal(covered, members(All)) {
			t.Errorf("%d shares cover %v", shares, covered)
		}
	}
}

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
