package shards

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// Pin asks every shard to keep old snapshots, and does not wait. A shard that misses
// one round hears in the next, long before the pins lapse.
func (c *Cluster) Pin(pins shardwire.Pins) {
	for shard := range c.Count() {
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), shardwire.PinAfter)
			defer cancel()
			_ = c.persist(ctx, shard, func(l *Link) error { return l.Call(ctx, shardwire.MethodPin, pins, &struct{}{}) })
		}()
	}
}

// Serve reports whether the primaries of all the given shards answer before ctx ends. It asks them to pin nothing.
func (c *Cluster) Serve(ctx context.Context, shards []int) bool {
	var asking errgroup.Group
	for _, shard := range shards {
		asking.Go(func() error {
			l, err := c.Link(ctx, shard, Short)
			if err != nil {
				return err
			}
			return l.Call(ctx, shardwire.MethodPin, shardwire.Pins{}, &struct{}{})
		})
	}
	return asking.Wait() == nil
}
