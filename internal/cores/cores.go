// Package cores keeps a node on as few threads and processors as carry its load.
//
// Waking a thread on an idle processor costs more than most statements do, and it starts with
// cold caches. Linux and Go both spread work as widely as they can, so a node undoes that: it
// starts with one Go thread and adds more while they are busy. A primary also keeps itself and
// its backends together, in a nest of processors that grows while others are idle.
//
// Only speed depends on any of this, so errors are dropped. The state is the process's own.
// Callers of Adjust do the work, at most once a period, so an idle process does none.
package cores

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// period is long enough for Linux's idle times, which come in steps of 10 ms.
const period = 100 * time.Millisecond

// Set is some processors. One that is in use never changes.
type Set = unix.CPUSet

var (
	// MaxThreads is GOMAXPROCS as the process started.
	MaxThreads = runtime.GOMAXPROCS(0)
	// All is the processors that the process was started on.
	All = func() *Set {
		all := new(Set)
		_ = unix.SchedGetaffinity(0, all)
		return all
	}()

	started = time.Now()
	due     atomic.Int64
	home    atomic.Pointer[Set]
	latest  atomic.Pointer[Load]

	mu      sync.Mutex
	last    sample
	threads *threadCount // nil outside a node
	nested  *nest        // nil unless gathered
)

// Init makes this process a node. It joins Linux's batch class, as will the PostgreSQL that it starts. A process
// that is woken then preempts nobody, so on a busy machine messages gather and each wake-up does more.
func Init() {
	eachThread(func(id int) {
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Policy = unix.SCHED_BATCH
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	})
	mu.Lock()
	defer mu.Unlock()
	threads = &threadCount{now: 1, most: MaxThreads}
	runtime.GOMAXPROCS(1)
}

// Gather keeps the process in a nest until scatter is called. It must start no other process meanwhile,
// which would inherit the nest. Nodes that share a machine should give different numbers.
func Gather(number int) (scatter func()) {
	mu.Lock()
	defer mu.Unlock()
	nested = newNest(number, All.Count())
	move(nested.set(All))
	return func() {
		mu.Lock()
		defer mu.Unlock()
		nested = nil
		move(All)
	}
}

// Latest returns the load of the last period.
func Latest() Load {
	if load := latest.Load(); load != nil {
		return *load
	}
	return Load{Spare: 1}
}

// headroom is how many threads Spread gives for each that is busy.
const headroom = 2.5

var spreadUntil atomic.Int64

// Spread asks for spare threads during the next second. Go has no priorities,
// so only they keep urgent goroutines from queueing behind a flood of others.
func Spread() { spreadUntil.Store(int64(time.Since(started) + time.Second)) }

// Follow calls Adjust until ctx ends.
func Follow(ctx context.Context) {
	for ticks := time.Tick(period + period/10); ctx.Err() == nil; <-ticks {
		Adjust()
	}
}

// Adjust fits the threads and the nest to the load since it last did.
func Adjust() {
	at := time.Since(started)
	if int64(at) < due.Load() || !mu.TryLock() {
		return
	}
	defer mu.Unlock()
	due.Store(int64(at + period))
	load, idle := last.renew(at)
	latest.Store(&load)
	wanted := load.wanted(nested != nil)
	if int64(at) < spreadUntil.Load() {
		wanted = max(wanted, headroom*load.Running)
	}
	if threads != nil && threads.fit(wanted) {
		runtime.GOMAXPROCS(threads.now)
	}
	if nested != nil && nested.fit(idle, load.Running+load.Guests) {
		move(nested.set(All))
	}
}

func move(to *Set) {
	home.Store(to)
	// A thread that starts during the first pass may inherit the old set.
	for range 2 {
		eachThread(func(id int) { _ = unix.SchedSetaffinity(id, to) })
	}
}
