package admit

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// rivalTime is how long a rival keeps others out. A slower one is waiting for its client or a lock.
	rivalTime = 100 * time.Millisecond
	// One that has waited for rivalPatience is refused, if a crowd is waiting. Letting it start would only doom the others.
	rivalPatience = 10 * time.Second
	// rivalMemory is how long a limit outlasts the last conflict.
	rivalMemory = 2 * time.Second
	// The limit moves between these. At the ceiling there is none.
	rivalFloor, rivalCeiling = 2, 128
	// A conflict multiplies the limit by rivalLoss and any other end by rivalGain, so it falls while over 45% fail.
	rivalLoss, rivalGain = 0.9, 1.09
)

// Rivals limits how many interactive transactions of one kind run at once, while many of them end in
// conflicts. Their rows are not known in advance, so they cannot take turns first. But the fewer run
// at once, the fewer doom each other, and those that wait here have no snapshot to go stale.
// The zero value is ready for use.
type Rivals struct {
	// kind is the one being limited, or zero.
	kind atomic.Uint64

	mu       sync.Mutex
	limit    float64
	conflict time.Time // the last
	running  int
	queue    []*Rival // oldest first
}

// Rival is one transaction of the kind that is limited.
type Rival struct {
	// Verdict admits or refuses it. It is nil if there is no need to wait.
	Verdict chan error

	rivals  *Rivals
	age     uint64
	timer   *time.Timer
	running bool
	began   time.Time
}

// Enter queues a transaction of the given age, or returns nil if its kind has no limit. The caller must Leave.
func (q *Rivals) Enter(kind, age uint64) *Rival {
	if q.kind.Load() != kind {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	r := &Rival{rivals: q, age: age}
	r.timer = time.AfterFunc(rivalPatience, r.expire)
	at := len(q.queue)
	for at > 0 && q.queue[at-1].age > age {
		at--
	}
	q.queue = slices.Insert(q.queue, at, r)
	if q.serve(); !r.running {
		r.Verdict = make(chan error, 1)
	}
	return r
}

// Leave ends a transaction, for which Enter gave r, and says as how many conflicts its end counts.
func (q *Rivals) Leave(kind uint64, r *Rival, conflicts int) {
	collided := conflicts > 0
	if r == nil && !collided {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	if now.Sub(q.conflict) > rivalMemory || q.limit == rivalCeiling {
		q.kind.Store(0)
		q.limit = rivalCeiling
	}
	if collided && (q.kind.CompareAndSwap(0, kind) || q.kind.Load() == kind) {
		q.limit, q.conflict = max(q.limit*math.Pow(rivalLoss, float64(conflicts)), rivalFloor), now
	} else if !collided {
		q.limit = min(q.limit*rivalGain, rivalCeiling)
	}
	if r != nil {
		r.timer.Stop()
		r.drop()
	}
}

// Crowded reports whether transactions of the kind are waiting.
func (q *Rivals) Crowded(kind uint64) bool {
	if q.kind.Load() != kind {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.queue) > 0
}

func (q *Rivals) serve() {
	for len(q.queue) > 0 && q.running < int(q.limit) {
		r := q.queue[0]
		q.queue, q.running, r.running = q.queue[1:], q.running+1, true
		r.began = time.Now()
		r.timer.Reset(rivalTime)
		if r.Verdict != nil {
			r.Verdict <- nil
		}
	}
}

func (r *Rival) expire() {
	q := r.rivals
	q.mu.Lock()
	defer q.mu.Unlock()
	// The timer for its patience may have fired just as it was let in.
	if r.running && time.Since(r.began) >= rivalTime {
		r.drop()
	} else if len(q.queue) > crowd && slices.Contains(q.queue, r) {
		r.drop()
		r.Verdict <- ErrCongested
	}
}

func (r *Rival) drop() {
	q := r.rivals
	if r.running {
		r.running, q.running = false, q.running-1
	} else if i := slices.Index(q.queue, r); i >= 0 {
		q.queue = slices.Delete(q.queue, i, i+1)
	}
	q.serve()
}
