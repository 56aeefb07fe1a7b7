package primary

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shard/guard"
)

func TestReadsFromTheDiskDoNotShareABatch(t *testing.T) {
	var m misses
	before := missCounts{7, guard.Stops{All: 1<<32 - 1, Slow: 1<<32 - 1}}
	for _, step := range []struct {
		pages       int
		stops       guard.Stops
		reads, want int
	}{
		{0, guard.Stops{}, 24, maxBatch},
		{96, guard.Stops{}, 24, 1},
		{2, guard.Stops{}, 9, 4},
		{1, guard.Stops{}, 24, maxBatch},
		{0, guard.Stops{All: 24, Slow: 24}, 24, 1},
		{0, guard.Stops{All: 44}, 24, 6},
		{0, guard.Stops{All: 12}, 24, maxBatch},
	} {
		after := missCounts{before.pages + step.pages, guard.Stops{All: before.stops.All + step.stops.All, Slow: before.stops.Slow + step.stops.Slow}}
		for range 10 * probesKept {
			m.note(after.since(before), step.reads)
		}
		if got := m.size(0, 32); got != step.want {
			t.Errorf("a batch takes %d reads after %+v", got, step)
		}
	}
}

func TestBatchesGrowOnceALaneHasAllItsBackends(t *testing.T) {
	m := misses{share: 1}
	for reads, want := range map[int]int{1: 1, 32: 1, 128: 4, 10000: maxBatch} {
		if got := m.size(reads, 32); got != want {
			t.Errorf("a batch takes %d of %d reads", got, reads)
		}
	}
}
