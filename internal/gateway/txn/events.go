package txn

import (
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/txid"
)

// label is a restart's cause as operators see it.
type label byte

const (
	labelOther label = iota
	labelConflict
	labelDeadlock
	labelUnavailable
	labelSnapshot
)

var labelNames = [...]string{"other", "conflict", "deadlock", "unavailable", "snapshot"}

var (
	byCause = prometheus.NewDesc("sluice_gateway_restarts_total", "Failed attempts, by cause, and by whether the retry was silent or 40001 was sent.", []string{"cause", "kind"}, nil)

	silentRetry    = notable.New(slog.LevelDebug, "a transaction is retried silently")
	restartSent    = notable.New(slog.LevelInfo, "a client was told to restart its transaction")
	deadlockVictim = notable.New(slog.LevelInfo, "a transaction was the victim of a deadlock")
	settledCommit  = notable.New(slog.LevelInfo, "a commit's answer was lost, and its home was asked again")
	unknownCommit  = notable.New(slog.LevelWarn, "a commit's outcome is unknown")
)

type byLabel [len(labelNames)]atomic.Int64

func (b *byLabel) sum() (n int64) {
	for i := range b {
		n += b[i].Load()
	}
	return n
}

func (m *Manager) noteRetry(a txid.Attempt, e *restartError) {
	m.silentRetries[e.label].Add(1)
	e.log(silentRetry, a)
}

func (m *Manager) noteRestart(a txid.Attempt, e *restartError) {
	m.restartsSent[e.label].Add(1)
	e.log(restartSent, a)
}

func (e *restartError) log(event *notable.Event, a txid.Attempt) {
	if e.label == labelDeadlock {
		deadlockVictim.Log(a.ID, "attempt", a.N)
	}
	event.Log(a.ID, "attempt", a.N, "cause", labelNames[e.label], "error", e.err.Message)
}

// Restarts counts the attempts that failed for one cause.
type Restarts struct {
	Cause        string
	Silent, Sent int64
}

// Restarts returns the counts for every cause.
func (m *Manager) Restarts() (all []Restarts) {
	for i, name := range labelNames {
		all = append(all, Restarts{name, m.silentRetries[i].Load(), m.restartsSent[i].Load()})
	}
	return all
}
