package gateway

import (
	"context"
	"errors"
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

// enter gives a gateway its pids and lists it, unless the cluster's level rules its program out. The first look keeps such a one off the list.
func enter(ctx context.Context, nodes *topology.Client, self *topology.Gateway) (level topology.Level, err error) {
	known, err := nodes.Await(ctx)
	if err == nil {
		notable.SetCluster(known.Cluster)
		err = known.Level.Admit()
	}
	if err == nil {
		*self, err = nodes.NumberRun(ctx, known, *self)
	}
	if err == nil {
		err = nodes.RegisterGateway(ctx, *self)
	}
	if err != nil {
		return level, err
	}
	return nodes.Admit(ctx)
}

// mayServe says why a gateway that was forgotten or replaced while it ran must now stop, if it must.
func mayServe(known *topology.Map, self topology.Gateway) error {
	if known.SharesPIDs(self) {
		return errors.New("this gateway was taken off the list, and another now has its pids")
	}
	if level := known.Level; level.Committed || level.Next == 0 {
		return level.Admit()
	}
	return nil
}

// whileAdmitted ends with ctx, or when the gateway may no longer serve.
func whileAdmitted(ctx context.Context, nodes *topology.Client, self topology.Gateway) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			changed := nodes.Changed()
			if mayServe(nodes.Current(), self) != nil {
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
