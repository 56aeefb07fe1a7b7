package restore

import (
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/tools/local"
)

// RunLocal starts empty nodes on this machine, restores onto them, and returns their cluster once it serves.
// The number of shards is the point's, and by default that of members is the archive's.
func RunLocal(ctx context.Context, source Source, dir string, spec local.Spec) (_ *local.Cluster, at time.Time, err error) {
	label, err := source.Archive.Label()
	if err != nil {
		return nil, at, err
	}
	// A run that goes on has its shape already, and the archive may have grown since.
	if !local.Unfinished(dir) {
		point, err := source.Archive.Find(source.Moment)
		if err != nil {
			return nil, at, err
		}
		if spec.Shards = len(point.Shards); spec.Replicas == 0 {
			spec.Replicas = label.Replicas
		}
	}
	cluster, err := local.CreateFilled(ctx, dir, spec, func(c *local.Cluster) error {
		j := &job{Source: source, Target: Target{Meta: c.MetaAddrs(), Secret: c.Secret}, check: c.CheckRunning}
		err := j.restore(ctx)
		at = j.plan.Time
		return err
	})
	return cluster, at, err
}
