package placement

import (
	"fmt"
	"testing"
)

func TestOnlyAPlanThatNeedsNoAbsentMemberSettles(t *testing.T) {
	for _, c := range []struct {
		able []int
		want bool
	}{{[]int{1, 2}, true}, {[]int{1}, false}} {
		var shards []Shard
		for range 6 {
			shards = append(shards, Shard{Members: []Site{{Machine: "a"}, {Machine: "b"}, {Machine: "c"}}, Able: c.able})
		}
		if moves := Plan(shards); len(moves) == 0 || Settles(shards, moves) != c.want {
			t.Errorf("with %v able, the moves %v settle: %v", c.able, moves, !c.want)
		}
	}
}

// BenchmarkPlan has every member on a machine of its own, and all primaries in one zone.
func BenchmarkPlan(b *testing.B) {
	shards := make([]Shard, 280)
	for i := range shards {
		for _, zone := range []string{"a", "b", "c"} {
			shards[i].Members = append(shards[i].Members, Site{zone, fmt.Sprint(zone, i)})
		}
		shards[i].Able = []int{1, 2}
	}
	for b.Loop() {
		Plan(shards)
	}
}

func TestRoundsAreSmallAndEndEven(t *testing.T) {
	shards := make([]Shard, 280)
	for i := range shards {
		shards[i] = Shard{Members: []Site{{Machine: "a"}, {Machine: "b"}, {Machine: "c"}}, Able: []int{0, 1, 2}}
	}
	for !Even(shards) {
		round := FirstRound(shards, Plan(shards))
		if len(round) == 0 || len(round) > maxAtOnce {
			t.Fatalf("a round has %d moves from one machine", len(round))
		}
		for _, move := range round {
			shards[move.Shard].Primary = move.To
		}
	}
}
