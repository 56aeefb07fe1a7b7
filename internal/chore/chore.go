// Package chore cuts work that no client waits for into pieces, with rests between them.
//
// Linux lets a running thread keep its processor for some milliseconds, and Go a running goroutine its thread for ten.
// Each of a transaction's dozens of hops that meets such work would wait that long. See journal/chores.md.
package chore

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

const (
	// piece is about as long as a commit takes a backend.
	piece, rest = 500 * time.Microsecond, 2 * time.Millisecond
	// patience bounds one chore's rests, so that a large one is not held up for long.
	patience = 4 * time.Second
)

// Chore is one run of such work. One goroutine at a time may Rest in it.
type Chore struct {
	began, resumed time.Time
	rested         time.Duration
}

type key struct{}

// Begin returns the context for a Chore's work.
func Begin(ctx context.Context) (context.Context, *Chore) {
	now := time.Now()
	c := &Chore{began: now, resumed: now}
	return context.WithValue(ctx, key{}, c), c
}

// Worked returns the time since Begin, without the rests.
func (c *Chore) Worked() time.Duration { return time.Since(c.began) - c.rested }

// Rest comes between two steps, with no lock held. It does nothing outside a Chore, so urgent callers can share the code.
func Rest(ctx context.Context) {
	c, _ := ctx.Value(key{}).(*Chore)
	if c == nil || c.rested >= patience || time.Since(c.resumed) < piece {
		return
	}
	stopped := time.Now()
	alarm.Sleep(ctx, rest)
	c.resumed = time.Now()
	c.rested += c.resumed.Sub(stopped)
}

// Mutex is a lock that a Chore may hold while it rests.
type Mutex struct {
	mu      sync.Mutex
	waiting atomic.Int32
}

// Lock waits for the holder's work, and for one of its rests at most.
func (m *Mutex) Lock() {
	m.waiting.Add(1)
	m.mu.Lock()
	m.waiting.Add(-1)
}

// Unlock releases it.
func (m *Mutex) Unlock() { m.mu.Unlock() }

// Rest is for the holder.
func (m *Mutex) Rest(ctx context.Context) {
	if m.waiting.Load() == 0 {
		Rest(ctx)
	}
}

// Spread returns up to a third less than a period, at random. Members that started together would
// otherwise do their chores in the same second for ever, and leave no processor to even that out.
func Spread(period time.Duration) time.Duration { return period - rand.N(period/3+1) }
