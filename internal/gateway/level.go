package gateway

import (
	"context"
	"sync"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/secret"
)

// enter lists a gateway, unless the cluster's level rules its program out. The first look keeps such a one off the list.
func enter(ctx context.Context, nodes *topology.Client, self topology.Gateway) (level topology.Level, err error) {
	known, err := nodes.Await(ctx)
	if err == nil {
		notable.SetCluster(known.Cluster)
		err = known.Level.Admit()
	}
	if err == nil {
		err = nodes.RegisterGateway(ctx, self)
	}
	if err != nil {
		return level, err
	}
	return nodes.Admit(ctx)
}

// whileAdmitted ends with ctx, or when an upgrade has left this gateway behind, as it may one that was forgotten while it was cut off.
func whileAdmitted(ctx context.Context, nodes *topology.Client) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			changed := nodes.Changed()
			if level := nodes.Current().Level; level.Admit() != nil && (level.Committed || level.Next == 0) {
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}()
	return ctx
}

// UpgradeCatalog runs, with no clients, the transaction that follows an install on every shard. The nodes' client must be running.
func UpgradeCatalog(ctx context.Context, nodes *topology.Client, dialer *link.Dialer, key secret.Secret) error {
	budget, err := boundary.NewBudget(boundary.Config{})
	if err != nil {
		return err
	}
	defer budget.Close()
	ctx, stop := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer stop()
	clock, cluster := oracle.NewClient(nodes.Metas(), dialer).FollowMoves(nodes.Metas), shards.New(nodes, key)
	background.Go(func() { _ = clock.Run(ctx) }) // it returns only nil
	background.Go(func() { cluster.Run(ctx) })
	txns := txn.NewManager(txn.Config{Shards: cluster, Oracle: clock, Budget: budget, Gate: admit.NewGate(budget, cluster.Count(), 0)})
	return ddl.NewRunner(txns).Upgrade(ctx, cluster, clock)
}
