package primary

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// This file has what primaries do once an operator has accepted a loss. A gateway does the rest: see ddl.Runner.Mend.

func (t *term) losses() topology.Losses {
	return t.config.Topology.Current().Record(t.config.Shard).Losses
}

// admitLoss comes before any client is served. The feed's log and the sequences have gone back with shard 0, and would give their values again.
func (t *term) admitLoss() error {
	if t.config.Shard != 0 || !t.losses().Unmended() {
		return nil
	}
	t.sequencesLag.Store(true)
	go t.awaitMending()
	_, err := t.db.Exec(t.ctx, "SELECT pg_sluice.lose_slots()")
	return err
}

func (t *term) awaitMending() {
	for changed := t.config.Topology.Changed(); t.losses().Unmended(); changed = t.config.Topology.Changed() {
		select {
		case <-changed:
		case <-t.ctx.Done():
			return
		}
	}
	t.sequencesLag.Store(false)
}

var errSequencesLag = errors.New("shard 0 has lost commits, and its sequences have yet to pass the values on other shards")

// MayDraw fails while a sequence could repeat a stored value.
func (s *Service) MayDraw() error {
	switch t := s.serving.Load(); {
	case t == nil:
		return errNotPrimary
	case t.sequencesLag.Load():
		return errSequencesLag
	}
	return nil
}

// drawsTooSoon is the same for a client's Job.
func (b *branch) drawsTooSoon() bool {
	return b.t.sequencesLag.Load() && slices.ContainsFunc(b.Job.Statements, func(s shardwire.Statement) bool { return b.Request.Role != "" && s.MayDraw() })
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
