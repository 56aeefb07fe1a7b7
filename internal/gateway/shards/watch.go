package shards

import (
	"context"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// AwaitCommit returns once some shard may have a commit on the tables that is later than after, or ctx ends.
// A shard that cannot tell counts as having one.
func (c *Cluster) AwaitCommit(ctx context.Context, tables shardwire.Tables, after timestamp.Timestamp) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for shard := range c.Count() {
		go func() {
			defer cancel()
			if l, err := c.Link(ctx, shard, Short); err == nil {
				_ = l.Call(ctx, shardwire.MethodWatch, shardwire.Watch{Tables: []byte(tables), After: after}, &struct{}{})
			}
		}()
	}
	<-ctx.Done()
}
