package txn

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/trace"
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
	if _, ok := errors.AsType[*attempt.Refusal](cause); ok && t.out != nil && t.out.HasResults() {
		cause = Restart("a shard is overloaded")
	}
	cause = t.fail(cause)
	restart, ok := errors.AsType[*attempt.RestartError](cause)
	if !ok {
		return cause
	}
	t.mu.Lock()
	t.configure()
	pause, left, again := t.core.Backoff(restart)
	patience := t.core.Patience()
	lethal := t.core.Lethal()
	// Any shard may do for its reads. If not, the next attempt waits for this one, and holds no lock meanwhile.
	if restart.Cause == attempt.Outage && !t.core.Wrote() {
		restart = &attempt.RestartError{Err: restart.Err, Label: restart.Label}
	}
	t.unlock()
	if lethal != nil {
		t.place.Leave()
		return lethal
	}
	if restart.Cause != attempt.Contention {
		t.place.Leave()
	}
	if again {
		err := t.backOff(restart, pause, left)
		if err != nil && !IsRestart(err) {
			t.place.Leave()
			return err
		}
		if restart.Cause == attempt.Aside && err != nil {
			cause = err // the wait has lost a deadlock
			restart, _ = errors.AsType[*attempt.RestartError](err)
		}
		again = err == nil && (t.out == nil || t.out.Rewind())
	} else if restart.Cause == attempt.Straggler {
		if err := t.backOff(restart, time.Millisecond, patience); err != nil && !IsRestart(err) {
			return err
		}
	}
	if !again {
		t.place.Leave()
		t.manager.noteRestart(t.Attempt(), restart)
		t.mu.Lock()
		defer t.unlock()
		t.core.GiveUp()
		return cause
	}
	t.manager.noteRetry(t.Attempt(), restart)
	t.options = t.begun
	t.troubled.Store(false)
	t.mu.Lock()
	defer t.unlock()
	t.core.Again(&t.options, restart)
	return nil
}

// configure tells the attempt what the session has changed since its last step. It needs t.mu.
func (t *Txn) configure() {
	t.replayable = (t.out == nil || !t.out.Exposed()) && (t.in == nil || t.in.Complete())
	t.core.Configure(&t.options)
}

// backOff waits for a random time around pause, and after an outage for the shard's new primary.
func (t *Txn) backOff(restart *attempt.RestartError, pause, left time.Duration) error {
	if restart.Cause == attempt.Aside {
		return restart.Await()
	}
	if pause == 0 {
		return t.interrupted()
	}
	if restart.Cause == attempt.Outage || restart.Cause == attempt.Straggler {
		defer t.waited(trace.Failover, restart.Shard, time.Now())
	} else {
		defer t.waited(trace.Backoff, trace.NoShard, time.Now())
	}
	cluster := t.manager.config.Shards
	return t.block(left, func(ctx context.Context) error {
		was := cluster.Linked(restart.Shard, shards.Short)
		if !alarm.Sleep(ctx, pause/2+rand.N(pause)) {
			return restart
		}
		switch {
		case restart.Cause == attempt.Straggler && !t.awaitRecovery(ctx, restart.Shard):
			return restart
		case restart.Cause != attempt.Outage && restart.Cause != attempt.Straggler:
			return nil
		}
		if _, err := cluster.Link(ctx, restart.Shard, shards.Short); err != nil {
			return cmp.Or(t.interrupted(), error(restart))
		}
		if cluster.Linked(restart.Shard, shards.Short) != was {
			t.manager.config.Gate.Excuse()
		}
		return nil
	})
}
