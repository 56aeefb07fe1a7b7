package alarm

import (
	"context"
	"time"
)

// Sleep waits for d, on one of Go's own timers, and reports whether ctx still lasts.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
