package shard

import (
	"context"
	"fmt"
	"time"
)

const (
	// replayTime is how far behind the member that is to take over may be.
	replayTime = 5 * time.Second
	// exportPatience is how long a switch that no operator asked for waits for long transactions, which it would end.
	exportPatience = 30 * time.Second
	// longTransaction is the age from which a transaction is worth that wait.
	longTransaction = time.Second
)

// prepareHandover does, while the primary still serves, what clients would otherwise wait for.
func (n *node) prepareHandover(ctx context.Context, to int) error {
	// The second round does what came up during the first.
	for range 2 {
		if err := n.postgres.Checkpoint(ctx); err != nil {
			return err
		}
		if err := n.awaitReplay(ctx, to); err != nil {
			return fmt.Errorf("the member is too far behind: %w", err)
		}
	}
	return nil
}

func (n *node) awaitReplay(ctx context.Context, member int) error {
	ctx, cancel := context.WithTimeout(ctx, replayTime)
	defer cancel()
	return n.postgres.AwaitReplay(ctx, member)
}

// awaitLongTransactions returns when none is open, or patience has run out. One that
// holds no backend here counts too, since a new primary could not give it its snapshot.
func (n *node) awaitLongTransactions(ctx context.Context, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		earlier, err := n.service.Oracle().Tick(ctx)
		if err != nil || !rest(ctx, longTransaction) {
			return
		}
		oldest, _ := n.service.Oracle().Horizon(ctx) // it fails only when ctx ends
		if oldest.Less(earlier) {
			continue
		}
		if open, _ := n.postgres.HasTransactionOlderThan(ctx, longTransaction); !open {
			return
		}
	}
}
