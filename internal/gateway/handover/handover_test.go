package handover

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/gateway/span"
)

// update is a row's old and new value.
type update struct{ from, to uint64 }

// canMerge tries every order that keeps each shard's.
func canMerge(shards [][]update) bool {
	all := slices.Concat(shards...)
	for i, left := range shards {
		if len(left) == 0 || left[0].to != left[0].from && slices.ContainsFunc(all, func(u update) bool { return u.from == left[0].to }) {
			continue
		}
		rest := slices.Clone(shards)
		if rest[i] = left[1:]; canMerge(rest) {
			return true
		}
	}
	return len(all) == 0
}

func TestRowsAreStuckOnlyIfNoOrderServes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		shards, targets := make([][]update, 3), rapid.Permutation([]uint64{0, 1, 2, 3, 4, 5, 6, 7, 8}).Draw(t, "new values")
		var v Values[uint64]
		var turns []Turn
		for from, to := range targets[:6] {
			shard := rapid.IntRange(0, 2).Draw(t, "shard")
			turns = append(turns, Turn{uint32(shard), uint32(len(shards[shard]))})
			shards[shard] = append(shards[shard], update{uint64(from), to})
			v.Free(uint64(from), turns[from])
		}
		for i, turn := range turns {
			v.Take(targets[i], turn, Label[uint64]{Key: targets[i]})
		}
		if _, stuck := v.Stuck(); stuck == canMerge(slices.Collect(slices.Chunk(slices.Concat(shards...), 1))) {
			t.Fatalf("stuck is %t for %v in any order", stuck, shards)
		}
		v.Published = true
		if _, stuck := v.Stuck(); stuck == canMerge(shards) {
			t.Fatalf("stuck is %t for %v", stuck, shards)
		}
	})
}

func TestARangeIsTakenFromAllThatItOverlaps(t *testing.T) {
	var parser span.Parser
	of := func(text string) span.Span { s, _ := parser.Parse("int4range", text); return s }
	for taken, want := range map[string]bool{"[3,4)": true, "[4,5)": false} {
		var v Values[string]
		a, b, c := Turn{Shard: 0}, Turn{Shard: 1}, Turn{Shard: 2}
		v.Free(1, a, of("[0,4)"))
		v.Free(1, b, of("[10,12)"))
		v.Free(1, c, of("[12,14)"))
		givers := v.Take(1, a, Label[string]{}, of("[1,13)"))
		v.Take(1, b, Label[string]{}, of(taken))
		if _, stuck := v.Stuck(); givers != 2 || stuck != want {
			t.Errorf("for %s stuck is %t, with %d givers", taken, stuck, givers)
		}
	}
}

func TestTheLabelIsOfAValueInTheCycle(t *testing.T) {
	var v Values[string]
	a, b := Turn{Shard: 1}, Turn{Shard: 2}
	v.Free(1, a)
	v.Free(2, b)
	v.Free(3, a)
	v.Take(3, Turn{}, Label[string]{Key: "bystander"})
	v.Take(2, a, Label[string]{Key: "swapped"})
	v.Take(1, b, Label[string]{Key: "swapped"})
	for _, v.Published = range []bool{false, true} {
		if label, _ := v.Stuck(); label.Key != "swapped" {
			t.Errorf("got %q", label)
		}
	}
}
