package confirm

import (
	"math/rand/v2"
	"testing"
)

func TestATickGetsTheFirstRoundThatBeginsAfterItWasHeard(t *testing.T) {
	peers := []string{"a", "b"}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var rounds Rounds
		var heard uint64
		// knownAt has the highest tick at the start of each round.
		knownAt := []uint64{0}
		begin := func() {
			if rounds.Begin() {
				knownAt = append(knownAt, heard)
			}
		}
		c := NewCoverage(func() Round {
			defer begin()
			return rounds.Want()
		})
		for range 200 {
			if open, _ := rounds.Open(); random.IntN(3) == 0 && rounds.Upheld("a", open, peers) {
				begin()
				c.Confirm(open)
			} else {
				heard += random.Uint64N(3)
				c.Next(heard)
			}
			tick := random.Uint64N(heard + 1)
			var want Round
			for int(want) < len(knownAt) && knownAt[want] < tick {
				want++
			}
			if want <= c.Confirmed() {
				want = 0
			}
			if got := c.For(tick); got != want || len(c.pending) > 2 {
				t.Fatalf("seed %d: tick %d waits for round %d, want %d; pending %v", seed, tick, got, want, c.pending)
			}
		}
	}
}
