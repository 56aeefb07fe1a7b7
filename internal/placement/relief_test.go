package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// farm plays a planner whose machines each have a power. A primary takes load of that, and a machine's standbys as much.
type farm struct {
	Relief
	shards     []Shard
	powers     map[Site]float64
	load, rate float64
	random     *rand.Rand
	// spared is what the machines' members remember: for how many more rounds.
	spared map[Site]int
}

// calmRounds is SpareTime, at a survey each 4 s.
const calmRounds = int(SpareTime / (4 * time.Second))

func newFarm(t *testing.T, seed uint64, power func(*rand.Rand) float64) *farm {
	r := rand.New(rand.NewPCG(seed, 0))
	f := &farm{shards: layout(r, 64, 5, false), powers: map[Site]float64{}, rate: 5000, random: r, spared: map[Site]int{}}
	for _, s := range f.shards {
		for _, site := range s.Members {
			f.powers[site] = power(r)
		}
	}
	apply(t, f.shards, Plan(f.shards))
	return f
}

func (f *farm) demand(site Site) float64 {
	load := f.load
	for _, s := range f.shards {
		if s.site() == site {
			load += f.load
		}
	}
	return load / f.powers[site]
}

func (f *farm) run(t *testing.T, rounds int) (moved int) {
	for range rounds {
		reports := map[Site][]Usage{}
		for _, site := range slices.SortedFunc(maps.Keys(f.powers), func(a, b Site) int { return strings.Compare(a.Zone+a.Machine, b.Zone+b.Machine) }) {
			if f.spared[site]--; f.StillNeedsSparing(site) {
				f.spared[site] = calmRounds
			}
			power, busy := f.powers[site], min(1, f.demand(site))
			reports[site] = []Usage{{busy, power * (1 - busy/5) * (0.92 + 0.16*f.random.Float64()), f.rate, f.spared[site] > 0}}
		}
		f.Survey(reports)
		moves := f.Plan(f.shards)
		for _, move := range moves {
			f.spared[f.shards[move.Shard].site()], f.Relief = calmRounds, Relief{}
		}
		if moves == nil {
			seen := slices.Clone(f.shards)
			f.Restrict(seen)
			moves = Plan(seen)
		}
		apply(t, f.shards, moves)
		moved += len(moves)
	}
	return moved
}

func even(*rand.Rand) float64 { return 10 }

func TestLoadAloneMovesNoPrimary(t *testing.T) {
	f := newFarm(t, 1, even)
	for f.load = 0.5; f.load < 6; f.load += 0.05 {
		if moved := f.run(t, 2*reliefRounds); moved > 0 {
			t.Fatalf("%d moves at a load of %.2f", moved, f.load)
		}
	}
}

func TestAWeakMachineIsRelievedWhileItIsFull(t *testing.T) {
	for seed := range uint64(5) {
		f := newFarm(t, seed, even)
		weak := f.shards[1].site()
		f.powers[weak] = 4
		if f.load = 0.4; f.run(t, 20) > 0 {
			t.Fatal("a machine with room was relieved")
		}
		f.Survey(nil)
		if f.load, f.rate = 1.1, 1; f.run(t, 20) > 0 {
			t.Fatal("bulk work was moved")
		}
		f.rate = 5000
		// It must give up three, and each may make the others uneven.
		if moved := f.run(t, 2*calmRounds); moved > 2*3 || f.demand(weak) > full {
			t.Fatalf("seed %d: after %d moves, the demand on the weak machine is %.2f", seed, moved, f.demand(weak))
		}
		if f.Relief = (Relief{}); f.run(t, calmRounds) > 0 {
			t.Fatal("a new planner undid the moves")
		}
		if f.load = 0.1; f.run(t, calmRounds/2) > 0 {
			t.Fatal("a lull undid the moves")
		}
		if f.run(t, calmRounds); !Even(f.shards) {
			t.Fatal("the spread stays uneven after the peak")
		}
	}
}

func TestAMachineThatHasRecoveredGetsItsPrimariesBack(t *testing.T) {
	f := newFarm(t, 1, even)
	weak := f.shards[0].site()
	if f.powers[weak], f.load = 4, 1.1; f.run(t, 20) == 0 {
		t.Fatal("it was not relieved")
	}
	f.powers[weak] = 10
	if f.run(t, calmRounds/2) > 0 {
		t.Error("it got them back at once")
	}
	if f.run(t, calmRounds); !Even(f.shards) {
		t.Error("the spread stays uneven")
	}
}

func TestAFullMachineGivesItsSurplusToOneThatHasRecovered(t *testing.T) {
	for seed := range uint64(5) {
		f := newFarm(t, seed, even)
		weak := f.shards[0].site()
		if f.powers[weak], f.load = 4, 1.1; f.run(t, 20) == 0 {
			t.Fatal("it was not relieved")
		}
		before := f.demand(weak) * f.powers[weak] / f.load
		f.powers[weak], f.load = 10, 1.6
		moved := f.run(t, calmRounds/4)
		if after := f.demand(weak) * f.powers[weak] / f.load; after < before+0.5 || f.demand(weak) > full {
			t.Errorf("seed %d: after %d moves its load has gone from %.0f to %.0f", seed, moved, before, after)
		}
		if later := f.run(t, calmRounds/2); later > 0 {
			t.Errorf("seed %d: %d more moves followed", seed, later)
		}
	}
}

func TestReliefComesToRest(t *testing.T) {
	for seed := range uint64(15) {
		f := newFarm(t, seed, func(r *rand.Rand) float64 { return 5 + 8*r.Float64() })
		f.load = 0.8 + f.random.Float64()
		if first, later := f.run(t, calmRounds), f.run(t, 3*calmRounds); first > len(f.shards)/3 || later > 0 {
			t.Errorf("seed %d: %d moves at first, and %d later", seed, first, later)
		}
	}
}

func TestStolenTimeIsBusyAndNoPower(t *testing.T) {
	old := totals{at: time.Now()}
	now := totals{at: old.at.Add(time.Second), idle: 2, working: 3, stolen: 3, transactions: 7}
	if got := now.since(old, 100); got != (Usage{0.75, 50, 7, false}) {
		t.Errorf("got %+v", got)
	}
	if got, err := new(Meter).Read(0); err != nil || got != (Usage{}) {
		t.Errorf("a first reading gave %+v, %v", got, err)
	}
}
