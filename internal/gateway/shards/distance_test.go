package shards

import (
	"testing"
	"time"
)

func TestAClusterIsFarIfMostOfItsPrimariesAre(t *testing.T) {
	c := new(Cluster)
	c.peers.Store(new([]*peer))
	c.Grow(4)
	for i, step := range []struct {
		shard int
		trip  time.Duration
		far   bool
	}{{0, time.Second, false}, {0, time.Second, false}, {1, farTrip, false}, {2, farTrip / 2, false}, {3, farTrip, true}, {0, 0, false}} {
		if c.noteDistance(step.shard, step.trip); c.Far() != step.far {
			t.Errorf("after link %d, far is %v", i, c.Far())
		}
	}
}
