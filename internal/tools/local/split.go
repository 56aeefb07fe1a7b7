package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/sluicedb/sluice/internal/datadir"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/split"
)

// shardsFile has the number of shards that have nodes, once a split has changed it. The last one's may be spares.
const shardsFile = "shards"

// Shards returns how many shards have nodes now. Spec.Shards is how many the cluster began with.
func (c *Cluster) Shards() (count int) {
	text, _ := os.ReadFile(c.path(shardsFile))
	_, _ = fmt.Sscan(string(text), &count) // without the file there has been no split
	return max(count, c.Spec.Shards)
}

// grown returns the cluster's Spec with so many shards.
func (c *Cluster) grown(shards int) Spec {
	spec := c.Spec
	spec.Shards = shards
	return spec
}

// Members returns the nodes of a shard, which need not exist yet.
func (c *Cluster) Members(shard int) []Node {
	return slices.DeleteFunc(c.grown(shard+1).nodes(), func(n Node) bool { return n.Role != health.Shard || n.Shard != shard })
}

// Split splits a shard, and starts the nodes of the new one. Splits take turns.
func (c *Cluster) Split(ctx context.Context, shard int, force bool, progress io.Writer) (split.Result, error) {
	unlock, err := lock(c.SecretFile())
	if err != nil {
		return split.Result{}, err
	}
	defer unlock()
	return split.Run(ctx, split.Options{Meta: c.MetaAddrs(), Secret: c.Secret, Shard: shard, Force: force, Progress: progress, Recruit: c.recruit})
}

func (c *Cluster) recruit(shard int) error {
	unlock, err := lock(c.root)
	if err != nil {
		return err
	}
	defer unlock()
	down := slices.DeleteFunc(c.Members(shard), func(n Node) bool { return c.process(n.Name).alive })
	if err := c.clear(down...); err != nil {
		return err
	}
	err = c.AddShard(shard)
	for i := 0; i < len(down) && err == nil; i++ {
		err = c.spawn(down[i], nil)
	}
	return err
}

// AddShard makes the members of the shard that a split adds nodes of the cluster, and does not start them.
func (c *Cluster) AddShard(shard int) error {
	if err := c.grown(shard + 1).check(); err != nil {
		return err
	}
	return c.setShards(max(c.Shards(), shard+1))
}

// AbandonSplit gives up a split that has not committed, and removes the nodes that it started.
func (c *Cluster) AbandonSplit(ctx context.Context, shard int, progress io.Writer) error {
	options := split.Options{Meta: c.MetaAddrs(), Secret: c.Secret, Shard: shard, Progress: progress}
	if err := split.Abandon(ctx, options); err != nil {
		return err
	}
	for _, path := range []string{c.SecretFile(), c.root} {
		unlock, err := lock(path)
		if err != nil {
			return err
		}
		defer unlock()
	}
	// A split that was waiting for its turn may have taken the nodes over.
	child, spare, err := split.Spare(ctx, options)
	if err != nil || !spare || c.Shards() <= child {
		return err
	}
	members := c.Members(child)
	if err := c.end(syscall.SIGKILL, members); err != nil {
		return err
	}
	for _, n := range members {
		err = errors.Join(err, os.RemoveAll(c.NodeDir(n.Name)))
	}
	return errors.Join(err, c.setShards(child))
}

func (c *Cluster) setShards(count int) error {
	return datadir.WriteFile(c.path(shardsFile), fmt.Appendln(nil, count), 0o644)
}
