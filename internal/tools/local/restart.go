package local

import (
	"context"
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/tools/health"
)

// RestartInTurn restarts the named nodes, or all, and tells restarted of each. It stops one only while the whole cluster is healthy.
func (c *Cluster) RestartInTurn(ctx context.Context, names []string, restarted func(name string)) error {
	if slices.ContainsFunc(c.Status(ctx).Nodes, func(n health.Node) bool { return n.TooOld }) {
		return errors.New("the cluster runs a release from which an upgrade does not roll: run sluice down, and then sluice up")
	}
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
