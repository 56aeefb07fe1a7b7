package primary

import (
	"errors"
	"log/slog"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// This file has what primaries do once an operator has accepted a loss. A gateway does the rest: see ddl.Runner.Mend.

func (t *term) losses() topology.Losses {
	return t.config.Topology.Current().Record(t.config.Shard).Losses
}

// admitLoss comes before any client is served. The shard's schema, copies and keys may be out of step with the others'.
// The feed's log and the sequences have gone back with shard 0, and would give their values again.
func (t *term) admitLoss() (err error) {
	if !t.losses().Unmended() {
		return nil
	}
	t.unmended.Store(true)
	go t.awaitMending()
	if t.config.Shard == 0 {
		_, err = t.db.Exec(t.ctx, "SELECT pg_sluice.lose_slots()")
	}
	return err
}

func (t *term) awaitMending() {
	for changed := t.config.Topology.Changed(); t.losses().Unmended(); changed = t.config.Topology.Changed() {
		select {
		case <-changed:
		case <-alarm.Pulse():
			// A core learns of strays only from the split's seal, or as its term begins.
			known, _ := t.layout()
			if stored, err := t.readLayout(); err == nil && stored.Strays && stored.Shards != known.Shards {
				t.end(errors.New("the shard has redone its split, and begins anew to delete the other half's rows"))
			}
		case <-t.ctx.Done():
			return
		}
	}
	t.unmended.Store(false)
}

var errUnmended = errors.New("a shard has lost commits, and has yet to be brought into step with the others")

// MayDraw fails while a sequence could repeat a stored value.
func (s *Service) MayDraw() error {
	switch t := s.serving.Load(); {
	case t == nil:
		return errNotPrimary
	case t.unmended.Load():
		return errUnmended
	}
	return nil
}

// comesTooSoon is the same for a client's Job. Logins and looks at the cluster use no rows.
func (b *branch) comesTooSoon() bool {
	return b.t.unmended.Load() && len(b.Job.Statements) > 0 && b.Request.Role != "" && !b.Request.Flags.Has(shardwire.Mends|shardwire.Urgent)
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
