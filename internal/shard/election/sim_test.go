package election

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	schedules = flag.Int("schedules", 1500, "the number of simulated schedules")
	firstSeed = flag.Uint64("seed", 1, "the seed of the first schedule")
	trace     = flag.Bool("trace", false, "print every event; use with -seed and -schedules=1")
)

// search runs schedules on all cores until one fails, and returns that failure and the sum of their figures.
func search(count int, run func(seed uint64) *world) (sum figures, failure error) {
	defer debug.SetGCPercent(debug.SetGCPercent(2000)) // little is live, so the default collects all the time
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < uint64(count); i = next.Add(1) - 1 {
				w := run(*firstSeed + i)
				mu.Lock()
				sum.add(w.figures)
				if w.failure != nil && failure == nil {
					failure = fmt.Errorf("seed %d: %w", *firstSeed+i, w.failure)
					next.Store(uint64(count))
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return sum, failure
}

func TestSimulatedFaults(t *testing.T) {
	sum, failure := search(*schedules, func(seed uint64) *world { return runFaults(seed, noBug) })
	if failure != nil {
		t.Fatal(failure)
	}
	t.Logf("%d schedules: %+v", *schedules, sum)
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(20) {
		if a, b := runFaults(seed, noBug), runFaults(seed, noBug); a.figures != b.figures || a.now != b.now {
			t.Fatalf("seed %d gave %+v, then %+v", seed, a.figures, b.figures)
		}
	}
}

// Each planted bug removes one rule. If the checks missed it, they would prove nothing about that rule.
//
//test:planted
func TestPlantedBugsAreFound(t *testing.T) {
	for _, planted := range plantedBugs {
		t.Run(string(planted), func(t *testing.T) {
			_, failure := search(100_000, func(seed uint64) *world {
				w := runFaults(seed, planted)
				// Only a broken promise counts, and only one that the bug caused.
				if w.failure != nil && (w.stuck || runFaults(seed, noBug).failure != nil) {
					w.failure = nil
				}
				return w
			})
			if failure == nil {
				t.Fatal("no schedule failed")
			}
			t.Log(failure)
		})
	}
}

func TestBusyMachineElectsNobody(t *testing.T) {
	_, failure := search(*schedules/5, func(seed uint64) *world {
		w := newWorld(seed, MaxMembers, noBug)
		w.settle()
		term := w.record.Term
		for range 20 {
			// One node stalls for longer than a lease, or the whole machine for much longer.
			if w.chance(0.7) {
				w.pause(w.anyNode(), w.upTo(Patience-Heartbeat-50*time.Millisecond))
			} else {
				stall := w.upTo(10 * time.Second)
				for _, n := range w.nodes {
					w.pause(n, stall+w.upTo(50*time.Millisecond))
				}
				w.run(stall)
			}
			w.run(Patience + w.upTo(time.Second))
		}
		if w.record.Term != term {
			w.fail("an election took place")
		}
		return w
	})
	if failure != nil {
		t.Fatal(failure)
	}
}

func TestOneFaultCostsOneTerm(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*world, *node)
		limit time.Duration
	}{
		"killed":              {func(w *world, n *node) { w.kill(n) }, 400 * time.Millisecond},
		"loses power":         {func(w *world, n *node) { n.mute = true; w.kill(n) }, Patience + 400*time.Millisecond},
		"PostgreSQL dies":     {func(_ *world, n *node) { n.crashPostgres() }, 400 * time.Millisecond},
		"paused":              {func(w *world, n *node) { w.pause(n, time.Minute) }, Patience + 400*time.Millisecond},
		"deaf":                {func(_ *world, n *node) { n.deaf = true }, LeaseTime + Patience + 600*time.Millisecond},
		"yields when cut off": {func(_ *world, n *node) { n.handle(StepDown{To: (n.id.Index + 1) % MaxMembers}) }, 400 * time.Millisecond},
		"yields when stalled": {func(_ *world, n *node) { n.write(); n.handle(StepDown{(n.id.Index + 1) % MaxMembers, true}) }, 400 * time.Millisecond},
		"hangs":               {func(_ *world, n *node) { n.hung = true; n.handle(StepDown{(n.id.Index + 1) % MaxMembers, true}) }, 400 * time.Millisecond},
		"full":                {func(_ *world, n *node) { n.handle(DiskFull(true)) }, 400 * time.Millisecond},
		"yields":              {func(_ *world, n *node) { n.handle(Yield{To: (n.id.Index + 1) % MaxMembers}) }, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			_, failure := search(*schedules/10, func(seed uint64) *world {
				w := newWorld(seed, MaxMembers, noBug)
				w.settle()
				w.run(time.Second)
				old, term := w.primary(), w.record.Term
				c.fault(w, old)
				w.run(c.limit)
				if next := w.primary(); next == nil || w.record.Served != term+1 {
					w.fail("term %d has served and term %d is taken, after term %d", w.record.Served, w.record.Term, term)
				} else if name == "yields" && next.id.Index != (old.id.Index+1)%MaxMembers || next == old && strings.HasPrefix(name, "yields") {
					w.fail("member %d leads", next.id.Index)
				}
				return w
			})
			if failure != nil {
				t.Fatal(failure)
			}
		})
	}
}

func TestShardWithoutDataDoesNotStartAfresh(t *testing.T) {
	for _, size := range []int{1, MaxMembers} {
		w := newWorld(1, size, noBug)
		w.settle()
		term := w.record.Term
		for i := range size {
			w.kill(w.current[i])
			w.start(i, &disk{})
		}
		w.run(time.Minute)
		lost := false
		for _, n := range w.nodes {
			lost = lost || n.member.Status().Loss.Cause == NoData
		}
		if w.failure != nil || !lost || w.record.Served != term || w.record.Term > term+1 {
			t.Errorf("size %d: failure %v, reported %v, record %+v after term %d", size, w.failure, lost, w.record, term)
		}
	}
}
