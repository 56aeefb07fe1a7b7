package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// layout gives each shard a member in each of three zones, or anywhere.
func layout(r *rand.Rand, shards, machinesInZone int, anywhere bool) []Shard {
	all := make([]Shard, shards)
	for i := range all {
		for zone := range 3 {
			if anywhere {
				zone = r.IntN(3)
			}
			all[i].Members = append(all[i].Members, Site{fmt.Sprint(zone), fmt.Sprint(zone, "-", r.IntN(machinesInZone))})
		}
		all[i].Primary = r.IntN(1 + i%3)
		all[i].Able = others(all[i].Primary)
	}
	return all
}

func others(member int) []int { return []int{(member + 1) % 3, (member + 2) % 3} }

func apply(t *testing.T, shards []Shard, moves []Move) {
	for _, m := range moves {
		s := &shards[m.Shard]
		at := slices.Index(s.Able, m.To)
		if at < 0 {
			t.Fatalf("%+v names a member that is not able", m)
		}
		s.Able[at], s.Primary = s.Primary, m.To
	}
}

// unevenness sums the squares of the primaries on each machine, and in each zone.
func unevenness(shards []Shard) []int {
	machines, zones, sums := map[Site]int{}, map[string]int{}, []int{0, 0}
	for _, s := range shards {
		site := s.Members[s.Primary]
		sums[0] += 2*machines[site] + 1
		sums[1] += 2*zones[site.Zone] + 1
		machines[site]++
		zones[site.Zone]++
	}
	return sums
}

func leastUnevenness(shards []Shard, from int) []int {
	if from == len(shards) {
		return unevenness(shards)
	}
	s := &shards[from]
	before, least := s.Primary, leastUnevenness(shards, from+1)
	for _, s.Primary = range s.Able {
		least = slices.MinFunc([][]int{least, leastUnevenness(shards, from+1)}, slices.Compare)
	}
	s.Primary = before
	return least
}

func TestPlanIsAsEvenOverMachinesAsAnyAndThenRests(t *testing.T) {
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 0))
		shards := layout(r, 1+r.IntN(7), 1+r.IntN(3), seed%2 == 0)
		for i := range shards {
			shards[i].Able = shards[i].Able[:min(r.IntN(5), 2)]
		}
		before, least, moves := unevenness(shards), leastUnevenness(shards, 0), Plan(shards)
		apply(t, shards, moves)
		after := unevenness(shards)
		if after[0] != least[0] || len(moves) > 0 && slices.Compare(after, before) >= 0 {
			t.Fatalf("seed %d: %d moves took %v to %v, and %v is possible", seed, len(moves), before, after, least)
		}
		if again := Plan(shards); again != nil {
			t.Fatalf("seed %d: a second plan has %v", seed, again)
		}
	}
}

func TestZonesAreEvenAgainAfterACut(t *testing.T) {
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 0))
		count := 3 + r.IntN(280)
		shards := layout(r, count, 1, false)
		for i := range shards {
			// Every member has a machine to itself, or all of a zone share one.
			for m := range shards[i].Members {
				shards[i].Members[m].Machine += fmt.Sprint("-", i*int(seed%2))
			}
			shards[i].Primary = 1 + r.IntN(5)/4
			shards[i].Able = others(shards[i].Primary)
		}
		moves := Plan(shards)
		apply(t, shards, moves)
		led := make([]int, 3)
		for _, s := range shards {
			led[s.Primary]++
		}
		if slices.Max(led)-slices.Min(led) > 1 || len(moves) > count*2/3 {
			t.Errorf("seed %d: after %d moves the zones lead %v", seed, len(moves), led)
		}
	}
}

// Only some moves of each plan are made, as when switches fail or the planner dies.
func TestPlansThatAreCutShortStillComeToRest(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		shards := layout(r, 64, 1+r.IntN(20), seed%2 == 0)
		made := 0
		for moves := Plan(shards); moves != nil; moves = Plan(shards) {
			moves = slices.DeleteFunc(moves, func(Move) bool { return r.IntN(2) == 0 })
			apply(t, shards, moves)
			if made += len(moves); made > 2*len(shards) {
				t.Fatalf("seed %d: %d moves, and no rest", seed, made)
			}
		}
	}
}

func TestNoPaceSendsAPrimaryBothWays(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	some := func() time.Duration { return time.Duration(r.Int64N(int64(time.Microsecond) << r.IntN(18))) }
	for range 100_000 {
		a, b := Pace{some(), some(), some()}, Pace{some(), some(), some()}
		if a.MuchSlowerThan(b) && (a.AboutAsQuickAs(b) || b.MuchSlowerThan(a) || !a.MaybeSlow()) {
			t.Fatalf("%+v and %+v", a, b)
		}
	}
	const ms = time.Millisecond
	quick := Pace{Network: 2 * ms, Disk: ms}
	for pace, slow := range map[Pace]bool{
		{22 * ms, ms, 0}:            true,
		{2 * ms, 400 * ms, 0}:       true,
		{11 * ms, 2 * ms, 0}:        false,
		{40 * ms, 30 * ms, 30 * ms}: false,
	} {
		if pace.MuchSlowerThan(quick) != slow {
			t.Errorf("%+v: want slow = %v", pace, slow)
		}
	}
}

func TestSetbacksDoubleAndAreForgotten(t *testing.T) {
	var s Setbacks
	now := time.Unix(1e9, 0)
	for _, seconds := range []time.Duration{10, 20, 40, 80, 160, 160} {
		s.Add(now, AfterOutage)
		now = now.Add(seconds * time.Second)
		if s.Over(now.Add(-time.Second)) || !s.Over(now) || !s.Over(now.Add(-time.Hour)) {
			t.Fatalf("the wait of %d s ends at %v, and it is %v", seconds, s.Until, now)
		}
	}
	now = now.Add(time.Hour)
	if s.Add(now, AfterOutage); !s.Over(now.Add(AfterOutage)) {
		t.Errorf("after a good hour the wait ends at %v, and it is %v", s.Until, now)
	}
}
