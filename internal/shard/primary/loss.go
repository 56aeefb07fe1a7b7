package primary

import (
	"errors"
	"log/slog"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// This file has what primaries do once an operator has accepted a loss. A gateway does the rest: see ddl.Runner.Mend.

func (t *term) losses() topology.Losses {
	return t.config.Topology.Current().Record(t.config.Shard).Losses
}

// loseSlots comes before any consumer is served, since the feed's log has gone back with shard 0 and gives its positions out again.
func (t *term) loseSlots() error {
	if t.config.Shard != 0 || !t.losses().Unmended() {
		return nil
	}
	_, err := t.db.Exec(t.ctx, "SELECT pg_sluice.lose_slots()")
	return err
}

// findOutcome takes a purged outcome for a fence, if the asker has lost its watermark. No other branch that has voted outlives its outcome.
func (t *term) findOutcome(q shardwire.Resolve) (*commit.Outcome, error) {
	row, err := t.outcomes.Read(q.Attempt.ID)
	if !q.AfterLoss || !errors.Is(err, commit.ErrExpired) {
		return row, err
	}
	slog.Warn("a shard that has lost commits rolls back its part of a transaction whose outcome has expired", "transaction", notable.Format(q.Attempt.ID))
	return &commit.Outcome{Fence: true}, nil
}
