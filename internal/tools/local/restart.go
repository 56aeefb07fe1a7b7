package local

import (
	"context"
	"slices"
)

// RestartInTurn restarts the named nodes, or all, and tells restarted of each. It stops one only while the whole cluster is healthy.
func (c *Cluster) RestartInTurn(ctx context.Context, names []string, restarted func(name string)) error {
	nodes, err := c.named(names)
	if err == nil {
		err = c.AwaitHealthy(ctx)
	}
	if err != nil {
		return err
	}
	if rollout := c.Status(ctx).Rollout; rollout != nil && rollout.Level.Admit() != nil {
		return rollout.Level.Admit()
	}
	if len(nodes) == 0 {
		nodes = c.Nodes()
		slices.Reverse(nodes) // meta nodes first
	}
	for _, n := range nodes {
		if err := c.Stop(n.Name); err != nil {
			return err
		}
		if err := c.Start(n.Name); err != nil {
			return err
		}
		if err := c.AwaitHealthy(ctx); err != nil {
			return err
		}
		restarted(n.Name)
	}
	return nil
}
