// Package throttle makes a node's bulk work give way to its clients: copies, backups and a split's deletion.
//
// Such work runs at full speed while the clients are calm. While they are busy, all of it together gets a share of the time of
// one worker. That is time by the clock, so it leaves the disk and the link idle as well as a processor. See journal/bulk-work.md.
package throttle

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
)

const (
	// Beside busy clients, work is stretched to roomyStretch times its length, or to tightStretch if less than leastSpare of the machine is idle.
	roomyStretch, tightStretch = 2, 8
	leastSpare                 = 0.25
	// lookTime is the least time between two looks at the load.
	lookTime = 250 * time.Millisecond
	// A worker rests after leastStint. What it takes beyond mostStint was a wait for somebody else.
	leastStint, mostStint = 2 * time.Millisecond, 100 * time.Millisecond
	// grace is how long each worker goes unchecked, so that a small shard is soon whole again.
	grace = time.Second
)

// Throttle is shared by all of a node's workers. A nil one holds nobody back.
type Throttle struct {
	look func() (busy bool, spare float64)

	mu       sync.Mutex
	lookedAt time.Duration
	stretch  time.Duration
	// freeAt is when the work so far has been paid for.
	freeAt time.Duration
}

// New takes what reports whether clients have been busy since it was last called. Those calls take turns.
func New(busy func() bool) *Throttle {
	var gauge cores.Gauge
	return &Throttle{look: func() (bool, float64) { return busy(), gauge.Spare() }}
}

// IsHolding reports whether work would have to give way now.
func (t *Throttle) IsHolding() bool {
	if t == nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.renew(alarm.Now())
	return t.stretch > 0
}

func (t *Throttle) renew(now time.Duration) {
	if now >= t.lookedAt+lookTime {
		t.lookedAt, t.stretch = now, 0
		if busy, spare := t.look(); busy && spare < leastSpare {
			t.stretch = tightStretch
		} else if busy {
			t.stretch = roomyStretch
		}
	}
}

// pay takes a stint that ends now, and returns when its worker may go on.
func (t *Throttle) pay(now, stint time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.renew(now); t.stretch == 0 {
		return now
	}
	stint = min(stint, mostStint)
	t.freeAt = max(t.freeAt, now-stint) + t.stretch*stint
	return t.freeAt
}

// Worker is one goroutine's part.
type Worker struct {
	throttle *Throttle
	// since is the start of the present stint.
	since, graceEnds time.Duration
	held             bool
}

// Begin returns a Worker whose first stint begins now.
func (t *Throttle) Begin() *Worker {
	now := alarm.Now()
	return &Worker{throttle: t, since: now, graceEnds: now + grace}
}

// Rest comes between two pieces of work. It returns at once unless clients need the time.
func (w *Worker) Rest(ctx context.Context) {
	now := alarm.Now()
	if w.throttle == nil || now < w.since+leastStint {
		return
	}
	if now >= w.graceEnds {
		until := w.throttle.pay(now, now-w.since)
		if w.held = until > now; w.held {
			alarm.Sleep(ctx, until-now)
		}
	}
	w.since = alarm.Now()
}

// Writer returns one that counts as a Worker. All the time between its writes is work, and so is that of whoever feeds it.
func (t *Throttle) Writer(ctx context.Context, to io.Writer) io.Writer {
	return restingWriter{ctx, t.Begin(), to}
}

type restingWriter struct {
	ctx    context.Context
	worker *Worker
	to     io.Writer
}

func (w restingWriter) Write(p []byte) (int, error) {
	w.worker.Rest(w.ctx)
	return w.to.Write(p)
}

// Resume begins a stint after a time without work.
func (w *Worker) Resume() { w.since = alarm.Now() }

// IsHeld reports whether the last stint was followed by a rest. Pieces should then be small.
func (w *Worker) IsHeld() bool { return w.held }
