package split

import (
	"context"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/foresee"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// review refuses a first split after which a part of the schema may stop working, since shards cannot be merged.
func (j *job) review(ctx context.Context, cluster *shards.Cluster, one, two *catalog.Catalog) error {
	if j.Force {
		return nil
	}
	losses, err := foresee.Losses(ctx, one, two, func(ctx context.Context, role string, statement shardwire.Statement) ([]byte, error) {
		messages, _, err := cluster.ReadWithin(ctx, askTime, 0, shardwire.Request{Role: role, LockTimeout: askTime, Statements: []shardwire.Statement{statement}})
		return messages, err
	})
	if err != nil || len(losses) == 0 {
		return err
	}
	return sqlerr.Unsupported("Change these, or accept them with --force.",
		"these work on one shard, and may fail on two:\n%sShards cannot be merged again", foresee.List(losses))
}
