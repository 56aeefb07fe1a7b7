package shard

import (
	"context"
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/election"
)

// A checkup looks for what would otherwise show only once a client, or a failover, depends on it.
const (
	checkupInterval = 20 * time.Second
	checkupTime     = time.Minute
	// checkupShare stretches the interval for a catalog so large that a checkup takes long.
	checkupShare = 100
)

// checkUp runs until ctx ends.
func (n *node) checkUp(ctx context.Context) {
	var last election.Status
	var due time.Duration
	for rest(ctx, upkeepInterval) {
		status, _ := n.current()
		changed := status != last
		last = status
		atWork := status.Serving || status.CaughtUp && status.Task == election.Follow
		if !atWork || !changed && alarm.Now() < due {
			continue
		}
		began := alarm.Now()
		n.checkOnce(ctx)
		due = alarm.Now() + min(max(checkupInterval, checkupShare*(alarm.Now()-began)), 3*checkupInterval)
	}
}

func (n *node) checkOnce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkupTime)
	defer cancel()
	collation, err := n.postgres.CheckUp(ctx)
	if err != nil {
		slog.Debug("no checkup", "error", err) // a standby does not always take connections
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.collation = collation
}

// checkBeforeServing keeps a new primary from using files that have lost rows, or indexes that another machine's libraries
// sorted. It looks while the term starts. Those indexes may be locked by prepared transactions, so finish must wait until these are being resolved.
func (n *node) checkBeforeServing(ctx context.Context) (finish func() error) {
	var changed string
	checked := make(chan error, 1)
	go func() {
		var err error
		changed, err = n.postgres.CheckUp(ctx)
		checked <- err
	}()
	return func() error {
		if err := <-checked; err != nil || changed == "" {
			return err
		}
		slog.Warn("rebuilding the indexes of collations whose libraries have changed", "example", changed)
		n.setProblem("it rebuilds indexes before it serves: collation " + changed)
		return n.postgres.AdoptCollations(ctx)
	}
}

func (n *node) setProblem(problem string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.problem = problem
}
