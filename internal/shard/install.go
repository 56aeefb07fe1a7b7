package shard

import (
	"context"
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/shard/election"
)

const (
	methodInstall = "member.install"
	// installPatience is how long the switch for an install waits for long transactions, which it ends.
	installPatience = 2 * time.Second
)

// Install succeeds if a shard serves with the catalog of its primary's program. Otherwise it asks for that, and must be called again.
func Install(ctx context.Context, nodes *topology.Client, shard int) error {
	return nodes.CallPrimary(ctx, shard, methodInstall, struct{}{}, &struct{}{})
}

// answerInstall ends the term, since a catalog is installed only at the start of one, while no client uses it.
func (n *node) answerInstall(ctx context.Context, none struct{}) (struct{}, error) {
	status, _ := n.current()
	installed := n.installs.Load()
	switch again, _ := n.current(); {
	case !status.Serving || again != status:
		return none, errors.New("the shard is between primaries")
	case installed:
		return none, nil
	case !n.topology.Current().Level.Installs():
		return none, errors.New("its primary has not heard of the upgrade")
	}
	n.awaitLongTransactions(ctx, installPatience)
	if n.size == 1 {
		_ = n.postgres.Checkpoint(ctx) // it only shortens the restart
		n.interrupt(status, errHandover)
		return none, errHandover
	}
	to, ok := n.soundStandby(ctx)
	if !ok {
		return none, errors.New("no standby has caught up")
	}
	if err := n.prepareHandover(ctx, to); err != nil {
		return none, err
	}
	n.handle(election.Yield{To: to})
	return none, errHandover
}
