package distance

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

// Lockstep is a Line that moves all that it holds at once, one step at a time. What is sent in answer waits for the
// next step. So work that needs n messages in a row takes at least n steps, however fast the machine is.
type Lockstep struct {
	*Line
	steps, pause atomic.Int64
}

// NewLockstep returns a Lockstep that moves until ctx ends.
func NewLockstep(ctx context.Context, pause time.Duration) *Lockstep {
	l := &Lockstep{Line: &Line{queued: make(chan piece, 1<<16)}}
	l.SetPause(pause)
	go func() {
		for alarm.Sleep(ctx, time.Duration(l.pause.Load())) {
			held := len(l.queued)
			l.steps.Add(1)
			for range held {
				p := <-l.queued
				p.to <- p.bytes
			}
		}
	}()
	return l
}

// SetPause sets the time that nodes get between two steps.
func (l *Lockstep) SetPause(pause time.Duration) { l.pause.Store(int64(pause)) }

// Steps returns how many there have been.
func (l *Lockstep) Steps() int { return int(l.steps.Load()) }
