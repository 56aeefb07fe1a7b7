package cores

import (
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/procfile"
)

func TestThreadsFollowTheLoad(t *testing.T) {
	count := threadCount{now: 1, most: 8}
	for _, step := range []struct {
		demand        float64
		periods, want int
	}{{0.5, 20, 1}, {3, 3, 5}, {2.5, 20, 3}, {100, 2, 8}, {0.1, calmPeriods - 1, 8}, {1, 20, 2}, {0.1, 20, 1}} {
		for range step.periods {
			count.fit(min(step.demand, float64(count.now)))
		}
		if count.now != step.want {
			t.Fatalf("%d threads after %+v", count.now, step)
		}
	}
}

func TestAStarvedGatewayGetsAnotherThread(t *testing.T) {
	starved := Load{Running: 0.7, Waiting: 0.3}
	for nested, want := range map[bool]int{false: 2, true: 1} {
		count := threadCount{now: 1, most: 8}
		if count.fit(starved.wanted(nested)); count.now != want {
			t.Errorf("nested %v: %d threads, want %d", nested, count.now, want)
		}
	}
}

// settle runs nests on one machine, each spreading its demand evenly, and returns the last period's idle shares.
func settle(machine int, nests []*nest, demands []float64, periods int) (idle []float64) {
	for range periods {
		for own, n := range nests {
			idle = slices.Repeat([]float64{1}, machine)
			for i, other := range nests {
				for _, c := range other.cores {
					idle[c] = max(0, idle[c]-demands[i]/float64(len(other.cores)))
				}
			}
			n.fit(idle, min(demands[own], float64(len(n.cores))))
		}
	}
	return idle
}

func TestANestFollowsTheLoad(t *testing.T) {
	n := newNest(3, 32, listedClaims{}, listedClaims{})
	for _, step := range []struct {
		demand        float64
		periods, want int
	}{{0.5, 20, 1}, {1.5, 1, 2}, {100, 7, 32}, {3, 100, 5}, {0.1, 100, 1}} {
		if settle(32, []*nest{n}, []float64{step.demand}, step.periods); len(n.cores) != step.want {
			t.Fatalf("the nest is %v after %+v", n.cores, step)
		}
	}
}

func TestNestsSpreadOverAMachine(t *testing.T) {
	var nests []*nest
	homes := listedClaims{}
	for shard := range 8 {
		nests = append(nests, newNest(shard, 16, homes, listedClaims{}))
	}
	if idle := settle(16, nests, slices.Repeat([]float64{0.7}, 8), 1); slices.Min(idle) < cramped {
		t.Errorf("two nests began on one processor: %v", idle)
	}
	idle := settle(16, nests, []float64{100, 0.7, 0.7, 0.7, 0.7, 0.7, 0.7, 0.7}, 20)
	if slices.Max(idle) > roomy {
		t.Errorf("processors stay idle beside a busy shard: %v", idle)
	}
}

func TestNestsShareABusyMachineEvenly(t *testing.T) {
	var nests []*nest
	homes, seats := listedClaims{}, listedClaims{}
	for shard := range 8 {
		nests = append(nests, newNest(shard, 10, homes, seats))
	}
	seats[8], seats[9] = true, true
	idle := settle(10, nests, slices.Repeat([]float64{0.8}, 8), 50)
	if slices.Min(idle) < cramped || idle[8]+idle[9] < 2 || len(homes) != 8 {
		t.Errorf("the idle shares are %v, and the homes %v", idle, homes)
	}
}

func TestANestThatSharesItsHomeMovesToOneThatComesFree(t *testing.T) {
	homes := listedClaims{}
	first, second, third := newNest(0, 2, homes, nil), newNest(1, 2, homes, nil), newNest(2, 2, homes, nil)
	if third.cores[0] != first.cores[0] {
		t.Fatalf("the homes are %v", homes)
	}
	second.leave()
	if third.fit([]float64{0, 0}, 0.5); third.cores[0] != second.cores[0] || len(homes) != 2 {
		t.Errorf("the nest is %v, and the homes %v", third.cores, homes)
	}
}

func TestLargeNestsThatShareAHomeRoam(t *testing.T) {
	homes, seats := listedClaims{}, listedClaims{3: true}
	var nests []*nest
	for shard := range 4 {
		nests = append(nests, newNest(shard, 4, homes, seats))
	}
	used := 0.0
	sizes := func() (sizes []int) {
		for _, n := range nests {
			for range calmPeriods {
				n.fit(make([]float64, 4), used)
			}
			sizes = append(sizes, len(n.cores))
		}
		return slices.Sorted(slices.Values(sizes))
	}
	for _, step := range []struct {
		used float64
		size int
	}{{0.3, 1}, {0.5, 3}, {0.3, 3}, {0.2, 1}, {0.5, 3}} {
		used = step.used
		if got := sizes(); !slices.Equal(got, []int{1, 1, step.size, step.size}) {
			t.Errorf("four nests on three processors have the sizes %v after %+v", got, step)
		}
	}
	nests[3].leave()
	if nests = nests[:3]; !slices.Equal(sizes(), []int{1, 1, 1}) {
		t.Errorf("three have the sizes %v", sizes())
	}
}

// Its predecessor's backends are exiting on its home, so that its own work gets nowhere near enough to borrow another.
func TestAYoungNestIsNotHeldToItsHome(t *testing.T) {
	homes, seats := listedClaims{}, listedClaims{3: true}
	newNest(1, 4, homes, seats)
	newNest(2, 4, homes, seats)
	n := newNest(0, 4, homes, seats)
	for n.hatch(); n.young > 0; n.fit([]float64{0, 0.3, 0.3, 0.3}, 0.02) {
		if len(n.cores) != 3 {
			t.Fatalf("%d periods before it is grown, it has %v", n.young, n.cores)
		}
	}
	if len(n.cores) != 1 {
		t.Errorf("once it is grown, it has %v", n.cores)
	}
}

func TestANestDoesNotSpreadOverAFullMachine(t *testing.T) {
	n := newNest(0, 16, listedClaims{}, listedClaims{})
	for period := range 200 {
		idle := make([]float64, 16)
		idle[period%16] = 1
		if n.fit(idle, 0.5); len(n.cores) > 3 {
			t.Fatalf("half a processor's work has the nest %v", n.cores)
		}
	}
}

func TestScatterGivesBackEveryProcessor(t *testing.T) {
	want := func(want *Set) {
		t.Helper()
		procfile.EachThread(func(id int) {
			var got Set
			if err := unix.SchedGetaffinity(id, &got); err == nil && got != *want {
				t.Errorf("thread %d runs on %v, want %v", id, members(&got), members(want))
			}
		})
	}
	scatter := Gather(1)
	if nested.young == 0 {
		t.Error("the nest is not young")
	}
	home := setOf(nested.cores[:1])
	move(home)
	want(home)
	scatter()
	want(All)
}

func TestKernelCountsThisProcess(t *testing.T) {
	defer Invite(os.Getpid()).Leave()
	var s sample
	s.renew(time.Second, nil)
	for began := time.Now(); ; {
		if load, idle := s.renew(s.at+time.Second, nil); load.Running > 0 && load.Guests > 0 && len(idle) == All.Count() && s.idle[0] > 0 {
			return
		}
		if time.Since(began) > time.Minute {
			t.Fatalf("a minute of work was not counted: %+v", s)
		}
	}
}

func TestANestBorrowsAHomeOnlyForItsOwnWork(t *testing.T) {
	homes := listedClaims{}
	n, _ := newNest(0, 2, homes, nil), newNest(1, 2, homes, nil)
	for _, step := range []struct {
		used float64
		want int
	}{{0.6, 1}, {0.95, 2}, {0.8, 2}, {0.6, 1}} {
		if n.fit([]float64{0, 0.3}, step.used); len(n.cores) != step.want {
			t.Fatalf("the nest is %v after %+v", n.cores, step)
		}
	}
}
