package advisory

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// queues let only the first of a gateway's waiters for each lock try for it. Hundreds that all tried would crowd shard 0.
type queues struct {
	mu     sync.Mutex
	byLock map[Lock]*queue
}

type queue struct {
	turn    *semaphore.Weighted
	waiters int
}

// await returns once the caller is first, who must then leave. It calls behind if others are ahead.
func (qs *queues) await(ctx context.Context, lock Lock, behind func()) (leave func(), err error) {
	q := qs.count(lock, 1)
	if !q.turn.TryAcquire(1) {
		if behind(); q.turn.Acquire(ctx, 1) != nil {
			qs.count(lock, -1)
			return nil, context.Cause(ctx)
		}
	}
	return func() {
		q.turn.Release(1)
		qs.count(lock, -1)
	}, nil
}

func (qs *queues) count(lock Lock, change int) *queue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	q := qs.byLock[lock]
	if q == nil {
		q = &queue{turn: semaphore.NewWeighted(1)}
		qs.byLock[lock] = q
	}
	if q.waiters += change; q.waiters == 0 {
		delete(qs.byLock, lock)
	}
	return q
}
