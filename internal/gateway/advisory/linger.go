package advisory

import (
	"context"
	"maps"
	"slices"
	"time"
)

// What ran under a lock can be replayed only if nobody else has had the lock since. So one that a session
// releases may linger, until its batch is past replay. The client has not heard of the release by then.

// lingerLimit ends a deadlock with those who wait for the lock, which probes do not follow.
const lingerLimit = 2 * time.Second

// linger starts the timer, if any lock lingers.
func (l *Locks) linger() {
	if l.timer != nil || !slices.Contains(slices.Collect(maps.Values(l.held)), 0) {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(lingerLimit, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.timer == timer {
			atOnce, cancel := context.WithCancel(context.Background())
			cancel()
			l.letGo(atOnce)
		}
	})
	l.timer = timer
	l.lingers.Store(true)
}

// Keep reports whether all of these locks are held or linger. None lapses until the next call.
func (l *Locks) Keep(all Held) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stopTimer()
	for lock := range all {
		if _, has := l.held[lock]; !has {
			return false
		}
	}
	return true
}

// LetGo lets others have the locks that linger.
func (l *Locks) LetGo(ctx context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.letGo(ctx)
}

func (l *Locks) letGo(ctx context.Context) {
	l.stopTimer()
	for lock, count := range l.held {
		if count == 0 {
			l.release(ctx, lock)
		}
	}
}

func (l *Locks) stopTimer() {
	if l.timer != nil {
		l.timer.Stop()
		l.timer = nil
		l.lingers.Store(false)
	}
}
