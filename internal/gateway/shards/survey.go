package shards

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// Survey asks every shard's primary what it is doing, and fails unless all answer before ctx ends.
func (c *Cluster) Survey(ctx context.Context) ([]shardwire.Activity, error) {
	all := make([]shardwire.Activity, c.Count())
	var asking errgroup.Group
	for shard := range all {
		asking.Go(func() error {
			return c.persist(ctx, shard, func(l *Link) error { return l.Call(ctx, shardwire.MethodActivity, struct{}{}, &all[shard]) })
		})
	}
	return all, asking.Wait()
}
