// Package notable logs what happens to single transactions: events that are
// rare in a healthy cluster, and come by the thousand in a fault.
//
// Each kind of event has its own allowance, so a flood of one can neither fill
// the disk nor hide another. A line says how many were left out before it.
package notable

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// Each kind of event may log a burst of lines, and then so many a second.
const burst, perSecond = 500, 1

// Event is one kind of event. It is safe for concurrent use.
type Event struct {
	level     slog.Level
	message   string
	allowance *rate.Limiter
	skipped   atomic.Int64
}

// New returns an Event that logs the given message.
func New(level slog.Level, message string) *Event {
	return &Event{level: level, message: message, allowance: rate.NewLimiter(perSecond, burst)}
}

// Log records that the event happened to a transaction. args are as for slog.
func (e *Event) Log(transaction fmt.Stringer, args ...any) {
	ctx := context.Background()
	if !slog.Default().Enabled(ctx, e.level) {
		return
	}
	if !e.allowance.Allow() {
		e.skipped.Add(1)
		return
	}
	args = append([]any{"transaction", transaction.String()}, args...)
	if n := e.skipped.Swap(0); n > 0 {
		args = append(args, "skipped", n)
	}
	slog.Log(ctx, e.level, e.message, args...)
}
