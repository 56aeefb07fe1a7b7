package guard

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/cores"
)

func TestThreadsFollowTheCalls(t *testing.T) {
	var d demand
	var calls tally
	d.begin(&calls)
	for _, step := range []struct {
		name                                string
		callers, each, windows, wantThreads int
	}{
		{"a scan", 1, 3000, 5, 1},
		{"many callers with few calls", 40, 4, 5, 1},
		{"a parallel scan", 3, 1000, 1, 3},
		{"more callers than processors", 30, 1000, 1, 6},
		{"a short lull", 0, 0, calmWindows - 1, 6},
		{"a scan again", 1, 3000, 1, 1},
		{"a trickle", 1, calmCalls - 1, calmWindows, 0},
	} {
		for range step.windows {
			for i := range step.callers * step.each {
				calls.note(uint32(i % step.callers))
			}
			d.fit(&calls, window, func([]int) cores.Set { return cores.Set{1<<6 - 1} })
		}
		if d.staff.threads != step.wantThreads {
			t.Errorf("%s: %d threads, want %d", step.name, d.staff.threads, step.wantThreads)
		}
	}
}

func TestCallerIsFrequentBesideItsLike(t *testing.T) {
	var d demand
	var calls tally
	for _, each := range [][]int{{1000, 500, 20}, {0, 30, 20}} {
		for pid, count := range each {
			for range count {
				calls.note(uint32(pid))
			}
		}
		d.fit(&calls, window, cores.OpenTo)
		for pid, count := range each {
			if got := calls.of(uint32(pid)).isFrequent.Load(); got != (count >= slices.Max(each)/2) {
				t.Errorf("%d calls among %v are frequent: %v", count, each, got)
			}
		}
	}
}

// crew is some threads that receive, without a Guard, and the readers that they serve.
type crew struct {
	receivers
	t       *testing.T
	readers []*reader
	ended   chan struct{}
}

const crewPages = 500

func startCrew(t *testing.T, threads, readers int, quick func(*call) (reply, error), handOver func(*call)) *crew {
	s, started := &scene{t: t, dir: newDataDir(t)}, make(chan struct{})
	c := &crew{receivers: receivers{tally: new(tally), quick: quick, handOver: handOver}, t: t, ended: make(chan struct{}, threads)}
	s.write(table, 0, crewPages, 'x')
	go func() {
		defer close(started)
		runtime.LockOSThread()
		c.listener = must(listen())
		s.Guard = &Guard{listener: c.listener}
		for range readers {
			c.readers = append(c.readers, s.startReader())
		}
	}()
	<-started
	c.listener.takeTurns(true)
	c.count.Store(int32(threads) + 1) // which counts a first one
	c.wanted.Store(&staff{threads, *cores.All})
	for i := range threads {
		go func() { c.help(i); c.ended <- struct{}{} }()
	}
	return c
}

func (c *crew) end() {
	c.wanted.Store(new(staff))
	for range cap(c.ended) {
		select {
		case <-c.ended:
		case <-time.After(10 * time.Second):
			c.t.Fatal("a thread does not end")
		}
	}
	c.listener.close()
}

func isPageRead(c *call) bool { return c.number == unix.SYS_PREAD64 && c.args[2] == pageSize }

// Go stops every thread for a collection, so none may wait where no signal reaches it.
func TestSeveralThreadsAnswerEachCallAndLetGoStopThem(t *testing.T) {
	const rounds = 5
	var scanned atomic.Int64
	usual := runtime.GOMAXPROCS(0)
	c := startCrew(t, 3, 4, func(c *call) (reply, error) {
		if isPageRead(c) {
			scanned.Add(1)
		}
		return goOn, nil
	}, nil)
	for range rounds {
		for _, r := range c.readers {
			r.start("scan", table, 0, crewPages)
		}
		for _, r := range c.readers {
			runtime.GC()
			r.want(nil)
		}
		runtime.GC()
	}
	c.end()
	if want := int64(rounds * len(c.readers) * crewPages); scanned.Load() < want || runtime.GOMAXPROCS(0) > usual {
		t.Errorf("%d of %d reads were seen, and Go has %d threads for %d", scanned.Load(), want, runtime.GOMAXPROCS(0), usual)
	}
}

// Go may have stopped the lock's holder already. If this fails, it hangs.
func TestGoCanStopAThreadThatWaitsForTheLine(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var mu spinLock
	mu.lock()
	var deaf atomic.Bool
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		runtime.LockOSThread() // for good, so that the thread ends with the test
		check(unix.PthreadSigmask(unix.SIG_BLOCK, &unix.Sigset_t{Val: [16]uint64{1 << (unix.SIGURG - 1)}}, nil))
		deaf.Store(true)
		mu.lock()
	}()
	for !deaf.Load() {
		runtime.Gosched()
	}
	runtime.GC()
	mu.unlock()
	<-ended
}

func TestReadThatWaitsForTheDiskHoldsUpNoOtherAndIsHandedOverInTheEnd(t *testing.T) {
	handed := make(chan call, 8)
	c := startCrew(t, 1, 2, func(c *call) (reply, error) {
		if isPageRead(c) && c.args[3] == crewPages*pageSize {
			return goOn, errCold
		}
		return goOn, nil
	}, func(c *call) { handed <- *c })
	defer c.end()
	c.readers[0].start("read", table, crewPages, 1)
	c.readers[1].succeed("scan", table, 0, crewPages)
	select {
	case <-handed:
	case <-time.After(10 * time.Second):
		t.Fatal("the call is kept for good")
	}
	c.readers[0].wantNoResult()
	g := Guard{tally: c.tally}
	cold, scan := g.Stops(c.readers[0].cmd.Process.Pid), g.Stops(c.readers[1].cmd.Process.Pid)
	if cold.Slow == 0 || scan.All < crewPages || scan.Slow > cold.Slow {
		t.Errorf("it has counted %+v for the read from the disk, and %+v for the scan", cold, scan)
	}
}

// Each timer here is late by more than the disk takes.
func TestRetriesFollowTheDisk(t *testing.T) {
	const late = 100 * time.Microsecond
	var cold coldCalls
	now := time.Now()
	for _, disk := range []time.Duration{80 * time.Microsecond, 2 * time.Millisecond, 80 * time.Microsecond} {
		var tries int
		var took time.Duration
		for range 200 {
			began := now
			cold.add(new(call), now)
			for tries = 0; len(cold.calls) > 0; tries++ {
				now = now.Add(cold.patience(now, window) + late)
				cold.retry(now, func(*call, bool) bool { return now.Sub(began) >= disk })
			}
			took = now.Sub(began)
		}
		if tries > 3 || took > disk*5/4+2*late {
			t.Errorf("a read of %v took %v, and %d tries", disk, took, tries)
		}
	}
}
