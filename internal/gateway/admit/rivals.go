package admit

import (
	"slices"
	"sync"
	"time"
)

const (
	// rivalTime is how long a rerun keeps the others out. A slower one is waiting for its client or a lock.
	rivalTime = 100 * time.Millisecond
	// rivalPatience is the longest that a rerun is held back. None is refused.
	rivalPatience = 5 * time.Second
	// A rerun that fails again takes rivalLoss of the limit, and one that does not adds rivalGain.
	rivalLoss, rivalGain = 0.1, 0.15
)

// Rivals queues the transactions that clients run again after a conflict. Their rows are not known in
// advance, so they cannot take turns first. But the fewer run at once, the fewer doom each other, and
// those that wait here have no snapshot to go stale. The zero value is ready for use.
type Rivals struct {
	mu      sync.Mutex
	extra   float64 // how many may run beside the first
	running int
	queue   []*Rival // oldest first
}

// Rival is one rerun.
type Rival struct {
	// Verdict gives nil when it may start.
	Verdict chan error

	rivals  *Rivals
	age     uint64
	timer   *time.Timer
	running bool
}

// Enter queues a rerun of the given age. The caller must Leave.
func (q *Rivals) Enter(age uint64) *Rival {
	q.mu.Lock()
	defer q.mu.Unlock()
	r := &Rival{Verdict: make(chan error, 1), rivals: q, age: age}
	r.timer = time.AfterFunc(rivalPatience, r.expire)
	at := len(q.queue)
	for at > 0 && q.queue[at-1].age > age {
		at--
	}
	q.queue = slices.Insert(q.queue, at, r)
	q.serve()
	return r
}

func (q *Rivals) serve() {
	for len(q.queue) > 0 && q.running <= int(q.extra) {
		r := q.queue[0]
		q.queue, q.running, r.running = q.queue[1:], q.running+1, true
		r.timer.Reset(rivalTime)
		r.Verdict <- nil
	}
}

func (r *Rival) expire() {
	r.rivals.mu.Lock()
	defer r.rivals.mu.Unlock()
	r.drop()
}

// Leave ends the rerun, which may be nil, and says whether it met another conflict.
func (r *Rival) Leave(collided bool) {
	if r == nil {
		return
	}
	q := r.rivals
	q.mu.Lock()
	defer q.mu.Unlock()
	if collided {
		q.extra = max(q.extra-(q.extra+1)*rivalLoss, 0)
	} else if len(q.queue) > 0 {
		q.extra += rivalGain
	}
	r.timer.Stop()
	r.drop()
}

func (r *Rival) drop() {
	q := r.rivals
	if r.running {
		r.running, q.running = false, q.running-1
	} else if i := slices.Index(q.queue, r); i >= 0 {
		q.queue = slices.Delete(q.queue, i, i+1)
		r.Verdict <- nil
	}
	q.serve()
}
