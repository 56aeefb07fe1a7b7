package shard

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/shard/replicate"
)

const (
	methodLag = "member.lag"
	// maxLag is how far behind a standby may be and yet be called caught up. A failover would wait for its replay.
	maxLag = 5 * time.Second
)

type lagQuestion struct {
	Slot string
	Last replicate.Lag
}

// watchLag keeps a standby informed of how far behind it is, and of the WAL that it must keep for the others, until ctx ends.
func (n *node) watchLag(ctx context.Context, leader election.ID, slot postgres.Slot) {
	defer n.setLag(replicate.Lag{})
	var lag replicate.Lag
	for {
		if err := n.postgres.KeepForOthers(ctx, lag.Needed); err != nil {
			slog.Debug("cannot keep WAL for the other members", "error", err) // a standby does not always take connections
		}
		if n.askLeader(ctx, leader, methodLag, lagQuestion{slot.String(), lag}, &lag) != nil {
			return
		}
		n.setLag(lag)
	}
}

func (n *node) answerLag(ctx context.Context, q lagQuestion) (replicate.Lag, error) {
	log := n.leadingLog()
	if log == nil {
		return replicate.Lag{}, replicate.ErrEnded
	}
	return log.AwaitLag(ctx, q.Slot, q.Last)
}

func (n *node) setLag(lag replicate.Lag) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lag = lag
	observeStatus(n.status, lag)
}

// lagging says what is wrong with a lag, or nothing.
func lagging(lag replicate.Lag) string {
	if lag.Time <= maxLag {
		return ""
	}
	return fmt.Sprintf("it is %v and %d MiB of WAL behind its primary", lag.Time.Truncate(time.Second), lag.Bytes>>20)
}
