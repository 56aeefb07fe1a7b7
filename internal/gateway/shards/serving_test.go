package shards

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/straggler"
	"github.com/sluicedb/sluice/internal/link"
)

// linked returns a Cluster whose links never break, and whose shards are taken to serve.
func linked(shards int) *Cluster {
	c := new(Cluster)
	c.peers.Store(new([]*peer))
	c.Grow(shards)
	for _, p := range *c.peers.Load() {
		p.links[Short].Store(&Link{Conn: new(link.Conn)})
		p.verdict.nextProbe.Store(math.MaxInt64)
	}
	return c
}

func TestAQuestionLeavesASilentShardZeroBeforeItsLinkBreaks(t *testing.T) {
	c := linked(2)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var asked []int
	err := c.AskFirstOrStandIn(ctx, 0, func(ctx context.Context, shard int) error {
		for asked = append(asked, shard); shard == 0 && ctx.Err() == nil; time.Sleep(time.Millisecond) {
			straggler.Judge([]*straggler.Shard{c.Conduct(0), c.Conduct(1)})
		}
		return ctx.Err()
	})
	if err != nil || !slices.Equal(asked, []int{0, 1}) {
		t.Errorf("it asked the shards %v, and ended with %v", asked, err)
	}
}

func TestASlowShardZeroNeedsNoStandIn(t *testing.T) {
	c := linked(2)
	for !c.Straggles(0) {
		c.Conduct(0).Answered(time.Second)
		c.Conduct(1).Answered(time.Millisecond)
		straggler.Judge([]*straggler.Shard{c.Conduct(0), c.Conduct(1)})
	}
	if shard := c.FirstOrStandIn(1); shard != 0 {
		t.Errorf("shard %d stands in", shard)
	}
}
