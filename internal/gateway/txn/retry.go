package txn

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/txid"
)

const (
	firstBackoff = time.Millisecond
	maxBackoff   = 100 * time.Millisecond
)

// Retry takes any error that a statement or Commit gave. If it returns nil, the attempt is
// rolled back, the Output is rewound, and a new attempt has begun with Begin's Options: the
// caller must run the transaction's input again. Otherwise it returns the error for the
// client, and the transaction is failed, awaiting Rollback or RollbackTo.
func (t *Txn) Retry(cause error) error {
	if errors.Is(cause, boundary.ErrDiverged) || errors.Is(cause, ErrStaleSchema) {
		cause = Restart(cause.Error())
	}
	// 53300 says that nothing was started, so it cannot follow a result.
	if _, ok := errors.AsType[*refusal](cause); ok && t.out != nil && t.out.HasResults() {
		cause = Restart("a shard is overloaded")
	}
	cause = t.fail(cause)
	restart, ok := errors.AsType[*restartError](cause)
	if !ok {
		return cause
	}
	if t.retryUntil.IsZero() {
		t.retryUntil = time.Now().Add(t.options.RetryTimeout)
	}
	if restart.cause != permanent && t.replayable() && time.Now().Before(t.retryUntil) {
		if restart.cause != contention {
			t.leaveGate()
		}
		if err := t.backOff(restart); err != nil && !IsRestart(err) {
			t.leaveGate()
			return err
		} else if err == nil && (t.out == nil || t.out.Rewind()) {
			t.manager.noteRetry(t.id, restart)
			t.beginAttempt(txid.Attempt{ID: t.id.ID, N: t.id.N + 1})
			t.contended = restart.cause == contention
			return nil
		}
	}
	t.restarted = t.Started()
	t.collided = t.restarted && restart.cause == contention
	t.leaveGate()
	t.manager.noteRestart(t.id, restart)
	return cause
}

func (t *Txn) replayable() bool {
	return (t.out == nil || !t.out.Exposed()) && (t.in == nil || t.in.Complete())
}

// backOff waits until another attempt is worth making.
func (t *Txn) backOff(restart *restartError) error {
	// An early retry goes at once while the budget lasts. One with turns needs no budget, since it queues.
	queues := restart.cause == contention && len(t.turns) > 0 && t.retries() == 0
	if queues || restart.cause != outage && t.retries() < 2 && t.manager.retries.Spend() {
		return t.interrupted()
	}
	return t.block(time.Until(t.retryUntil), func(ctx context.Context) error {
		was := t.manager.config.Shards.Linked(restart.shard, shards.Short)
		ceiling := min(firstBackoff<<min(t.retries(), 10), maxBackoff)
		select {
		case <-time.After(ceiling/2 + rand.N(ceiling)):
		case <-ctx.Done():
			return restart
		}
		if restart.cause == outage {
			if _, err := t.manager.config.Shards.Link(ctx, restart.shard, shards.Short); err != nil {
				return cmp.Or(t.interrupted(), error(restart))
			}
			if t.manager.config.Shards.Linked(restart.shard, shards.Short) != was {
				t.manager.config.Gate.Excuse()
			}
		}
		return nil
	})
}
