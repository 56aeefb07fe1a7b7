package cores

import (
	"os"
	"slices"
	"testing"
	"time"
)

type listedClaims map[int]bool

func (l listedClaims) take(core int) bool {
	was := l[core]
	l[core] = true
	return !was
}

func (l listedClaims) release(core int)    { delete(l, core) }
func (l listedClaims) taken(core int) bool { return l[core] }

func TestSeatsFollowTheLoad(t *testing.T) {
	claimed := listedClaims{9: true}
	s := seats{claims: claimed}
	for _, step := range []struct {
		load Load
		want []int
	}{
		{Load{Running: 0.8, Spare: 0.7}, nil},
		{Load{Running: 0.2}, nil},
		{Load{Running: 0.8}, []int{8}},
		{Load{Running: 1.1}, []int{8}},
		{Load{Running: 9}, []int{8, 7, 6, 5}},
		{Load{Running: 1.2}, []int{8, 7}},
		{Load{Running: 0.5, Spare: 0.4}, []int{8}},
		{Load{Running: 0.8, Spare: 0.7}, nil},
	} {
		for range 20 {
			s.fit(step.load, 10)
		}
		if !slices.Equal(s.cores, step.want) || len(claimed) != 1+len(step.want) {
			t.Fatalf("the seats are %v and the claims %v after %+v", s.cores, claimed, step)
		}
	}
}

// spend runs a gateway with one seat whose work takes so many processors on one thread, and a quarter of one more for each
// further thread. It returns the periods for which it was short of threads, and how many it has at the end.
func spend(t *thrift, threads int, demand float64, periods int) (short, left int) {
	for range periods {
		running := min(demand+0.25*float64(threads-1), float64(threads))
		if running < demand {
			short++
		}
		threads = t.fit(Load{Running: running, Waiting: float64(threads - 1)}, threads, 1)
	}
	return short, threads
}

func TestASeatedGatewayFindsTheFewestThreads(t *testing.T) {
	var th thrift
	if short, threads := spend(&th, 8, 0.9, 20); short > 0 || threads != 1 {
		t.Errorf("work for one thread has %d, and was short for %d periods", threads, short)
	}
	if short, threads := spend(&th, 1, 1.04, 6000); short > 60 || threads != 2 {
		t.Errorf("a little more has %d, and was short for %d periods of 6,000", threads, short)
	}
	if _, threads := spend(&th, 2, 0.5, longestCalm+trialPeriods+2*calmPeriods); threads != 1 {
		t.Errorf("%d threads stay", threads)
	}
}

func TestANestKeepsOffSeats(t *testing.T) {
	claimed := listedClaims{2: true, 3: true}
	n := newNest(3, 4, listedClaims{}, listedClaims{})
	n.cores, n.seats = append(n.cores, 2), claimed
	for range 20 {
		if n.fit([]float64{0.01, 0.02, 0.9, 0.9}, 3); !slices.Equal(n.cores, []int{0}) {
			t.Fatalf("the nest is %v", n.cores)
		}
	}
}

func TestOneProcessAtATimeHoldsASeat(t *testing.T) {
	first, second := newSocketClaims("seat"), newSocketClaims("seat")
	// No machine has this processor, so no node beside the test can have claimed it.
	first.ids, second.ids = []int{-os.Getpid()}, []int{-os.Getpid()}
	if second.taken(0) || !first.take(0) || !second.taken(0) || second.take(0) {
		t.Fatal("a claim is not seen, or not exclusive")
	}
	if first.release(0); second.taken(0) || !second.take(0) {
		t.Fatal("a claim outlasts its release")
	}
	second.release(0)
}

func TestAnIdleSeatIsNoRoomForANest(t *testing.T) {
	idle := []float64{0, 0, 0, 1}
	n := newNest(0, len(idle), listedClaims{}, listedClaims{3: true})
	if nested, other := spare(idle, n), spare(idle, nil); nested != 0 || other != 0.25 {
		t.Errorf("a nest has %v to spare, and another process %v", nested, other)
	}
}

func TestManySmallGatewaysTakeNoSeats(t *testing.T) {
	claimed := listedClaims{}
	for range 12 {
		(&seats{claims: claimed}).fit(Load{Running: 0.35}, 26)
	}
	if len(claimed) != 0 {
		t.Errorf("work for four processors has taken %d from the primaries", len(claimed))
	}
}

func TestASmallMachineGivesNoSeatThatWouldBeHalfIdle(t *testing.T) {
	for running, want := range map[float64]int{0.45: 0, 0.7: 1} {
		s := seats{claims: listedClaims{}}
		if s.fit(Load{Running: running}, 6); len(s.cores) != want {
			t.Errorf("%d seats for %v of a processor", len(s.cores), running)
		}
	}
}

func TestOnlyQueueingEarnsABusyGatewayAThread(t *testing.T) {
	for delay, want := range map[time.Duration]int{300 * time.Microsecond: 1, 5 * time.Millisecond: 2} {
		var th thrift
		threads := 1
		for range fullPeriods {
			threads = th.fit(Load{Running: 0.95, Waiting: 1, Delay: delay}, threads, 1)
		}
		if threads != want {
			t.Errorf("%d threads at a delay of %v", threads, delay)
		}
	}
}

func TestABusyGatewayGetsSpareThreadsOnlyIfTheMachineHasRoom(t *testing.T) {
	for _, c := range []struct {
		load        Load
		first, want int
	}{
		{Load{Running: 1.7, Spare: 0.2}, 2, 4},
		{Load{Running: 1.7, Spare: 0.2}, 8, 4},
		{Load{Running: 1.7, Spare: 0.05}, 4, 2},
		{Load{Running: 1.1, Spare: 0.4}, 2, 3},
		{Load{Running: 0.8, Spare: 0.4}, 3, 1},
		{Load{Running: 0.95, Spare: 0.2}, 1, 1},
	} {
		var th thrift
		threads := c.first
		for period := range 100 {
			if threads = th.fit(c.load, threads, 2); period > 2*calmPeriods && threads != c.want {
				t.Fatalf("%+v: %d threads in period %d", c, threads, period)
			}
		}
	}
	if threads := new(thrift).fit(Load{Running: 1, Spare: 0.5}, 1, 1); threads < 3 {
		t.Errorf("a gateway that holds up an idle machine gets %d threads", threads)
	}
}
