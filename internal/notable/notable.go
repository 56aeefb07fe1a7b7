// Package notable logs what happens to single transactions: events that are
// rare in a healthy cluster, and come by the thousand in a fault.
//
// Each kind of event has its own allowance, so a flood of one can neither fill
// the disk nor hide another. A line says how many were left out before it.
package notable

import (
	"context"
	"log/slog"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/sluicedb/sluice/internal/txid"
)

// Each kind of event may log a burst of lines, and then so many a second.
const burst, perSecond = 500, 1

// tag is that of the cluster to which this process, and so its log, belongs.
var tag atomic.Uint32

// SetCluster has the log spell ids as that cluster's clients see them.
func SetCluster(c txid.Cluster) { tag.Store(c.Tag) }

// Format returns an id as the log spells it.
func Format(id txid.ID) string { return txid.Cluster{Tag: tag.Load()}.Format(id) }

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
func (e *Event) Log(transaction txid.ID, args ...any) {
	ctx := context.Background()
	if !slog.Default().Enabled(ctx, e.level) {
		return
	}
	if !e.allowance.Allow() {
		e.skipped.Add(1)
		return
	}
	args = append([]any{"transaction", Format(transaction)}, args...)
	if n := e.skipped.Swap(0); n > 0 {
		args = append(args, "skipped", n)
	}
	slog.Log(ctx, e.level, e.message, args...)
}
