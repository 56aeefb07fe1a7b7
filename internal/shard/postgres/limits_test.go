package postgres

import (
	"slices"
	"testing"
)

func TestNeighbouringShardsCheckpointApart(t *testing.T) {
	const run, leastGapMB = 8, 24
	for first := range 300 {
		var limits []int
		for shard := first; shard < first+run; shard++ {
			limits = append(limits, staggered(defaultMaxWALMB, shard))
		}
		slices.Sort(limits)
		if limits[0] < defaultMaxWALMB*2/3 || limits[run-1] > defaultMaxWALMB {
			t.Fatalf("the shards from %d on have the limits %v", first, limits)
		}
		for i := 1; i < run; i++ {
			if limits[i]-limits[i-1] < leastGapMB {
				t.Fatalf("the shards from %d on have the limits %v", first, limits)
			}
		}
	}
}
