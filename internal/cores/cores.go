// Package cores keeps a node on as few threads and processors as carry its load.
//
// Waking a thread on an idle processor costs more than most statements do, and it starts with
// cold caches. Linux and Go both spread work as widely as they can, so a node undoes that: it
// starts with one Go thread and adds more while they are busy. A primary also keeps itself and
// its backends together, in a nest of processors that grows while others are idle. A busy
// gateway on a crowded machine takes seats, which are processors that nests keep off.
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

	"github.com/sluicedb/sluice/internal/procfile"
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
	place   atomic.Pointer[Set]
	latest  atomic.Pointer[Load]

	mu         sync.Mutex
	last       sample
	threads    *threadCount // nil outside a node
	nested     *nest        // nil unless gathered
	seated     *seats       // nil outside a gateway
	weighed    *group       // nil unless a gateway leads its session
	seatClaims = sync.OnceValue(func() claims { return newSocketClaims("seat") })
	homeClaims = sync.OnceValue(func() claims { return newSocketClaims("home") })
)

// Init makes this process a node. It joins Linux's batch class, as will the PostgreSQL that it starts. A process
// that is woken then preempts nobody, so on a busy machine messages gather and each wake-up does more.
func Init() {
	procfile.EachThread(batch.give)
	mu.Lock()
	defer mu.Unlock()
	threads = &threadCount{now: 1, most: MaxThreads}
	runtime.GOMAXPROCS(1)
}

// Gather keeps the process in a nest until scatter is called. It must start no other process meanwhile,
// which would inherit the nest. The number says where to look for room first.
func Gather(number int) (scatter func()) {
	mu.Lock()
	defer mu.Unlock()
	nested = newNest(number, All.Count(), homeClaims(), seatClaims())
	nested.hatch()
	move(setOf(nested.cores))
	return func() {
		mu.Lock()
		defer mu.Unlock()
		nested.leave()
		nested = nil
		move(All)
	}
}

// TakeSeats lets the process take seats when it needs them, and weigh as much as its threads. It must not Gather.
func TakeSeats() {
	mu.Lock()
	defer mu.Unlock()
	if threads != nil {
		seated = &seats{claims: seatClaims()}
		session, _ := unix.Getsid(0)
		weighed = groupLedBy(unix.Getpid(), session)
		place.Store(All)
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
	load, idle := last.renew(at, nested)
	if seated != nil {
		load.Delay = seated.queue.delay()
	}
	latest.Store(&load)
	if seated != nil {
		seated.fit(load, len(idle))
	}
	if threads != nil && fitThreads(load, int64(at) < spreadUntil.Load()) {
		setThreads(threads.now)
	}
	if nested != nil {
		nested.fit(idle, load.Running+load.Guests)
		moveIfNew(setOf(nested.cores))
	}
	if seated != nil {
		sitDown()
	}
}

// fitThreads reports whether their number has changed.
func fitThreads(load Load, spread bool) bool {
	wanted := load.wanted(nested != nil)
	switch {
	case spread:
		return threads.fit(max(wanted, headroom*load.Running))
	case seated == nil || len(seated.cores) == 0:
		return threads.fit(wanted)
	}
	before := threads.now
	threads.now = min(seated.thrift.fit(load, before, len(seated.cores)), threads.most)
	return threads.now != before
}

// sitDown keeps the process on its seats, if there is one for each thread.
func sitDown() {
	set := All
	if len(seated.cores) >= threads.now {
		set = setOf(seated.cores)
	}
	moveIfNew(set)
}

func moveIfNew(to *Set) {
	if *to != *place.Load() {
		move(to)
	}
}

func move(to *Set) {
	place.Store(to)
	// A thread that starts during the first pass may inherit the old set.
	for range 2 {
		procfile.EachThread(func(id int) {
			if _, roams := dedicated[id]; !roams {
				_ = unix.SchedSetaffinity(id, to)
			}
		})
	}
}

// setOf returns some processors, numbered from zero, as a part of All.
func setOf(cores []int) *Set {
	ids, set := members(All), new(Set)
	for _, c := range cores {
		set.Set(ids[c])
	}
	return set
}

func members(s *Set) (ids []int) {
	for id, count := 0, s.Count(); len(ids) < count; id++ {
		if s.IsSet(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
