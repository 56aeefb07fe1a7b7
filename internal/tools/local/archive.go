package local

import (
	"context"
	"slices"
	"strings"
	"time"
)

// pointLimit is how long AwaitPoint waits. The first base backups of large shards take longer.
const pointLimit = 15 * time.Second

// Archives reports whether shard nodes are started with an archive.
func (c *Cluster) Archives() bool {
	return slices.ContainsFunc(c.Spec.ShardFlags, func(flag string) bool {
		dir, is := strings.CutPrefix(flag, "--archive=")
		return is && dir != ""
	})
}

// AwaitPoint waits a while for the archive to have a restorable point, and says how it stands.
func (c *Cluster) AwaitPoint(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, pointLimit)
	defer cancel()
	for ; ; time.Sleep(statusInterval) {
		progress := c.Status(context.WithoutCancel(ctx)).Archive
		if progress == nil {
			return "Nothing is archived yet: --archive applies to each node from its next start."
		}
		if !progress.Latest.IsZero() || ctx.Err() != nil {
			return progress.String()
		}
	}
}
