package txn

import (
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/notable"
	"github.com/sluicedb/sluice/internal/txid"
)

var (
	byCause = prometheus.NewDesc("sluice_gateway_restarts_total", "Failed attempts, by cause, and by whether the retry was silent or 40001 was sent.", []string{"cause", "kind"}, nil)

	silentRetry    = notable.New(slog.LevelDebug, "a transaction is retried silently")
	restartSent    = notable.New(slog.LevelInfo, "a client was told to restart its transaction")
	deadlockVictim = notable.New(slog.LevelInfo, "a transaction was the victim of a deadlock")
	settledCommit  = notable.New(slog.LevelInfo, "a commit's answer was lost, and its home was asked again")
	unknownCommit  = notable.New(slog.LevelWarn, "a commit's outcome is unknown")
)

type byLabel [len(attempt.Labels)]atomic.Int64

func (b *byLabel) sum() (n int64) {
	for i := range b {
		n += b[i].Load()
	}
	return n
}

func (m *Manager) noteRetry(a txid.Attempt, e *attempt.RestartError) {
	m.silentRetries[e.Label].Add(1)
	m.log(silentRetry, a, e)
}

func (m *Manager) noteRestart(a txid.Attempt, e *attempt.RestartError) {
	m.restartsSent[e.Label].Add(1)
	m.log(restartSent, a, e)
}

func (m *Manager) log(event *notable.Event, a txid.Attempt, e *attempt.RestartError) {
	if e.Label == attempt.LabelDeadlock {
		m.deadlocks.Add(1)
		deadlockVictim.Log(a.ID, "attempt", a.N)
	}
	event.Log(a.ID, "attempt", a.N, "cause", attempt.Labels[e.Label], "error", e.Err.Message)
}

// Restarts counts the attempts that failed for one cause.
type Restarts struct {
	Cause        string
	Silent, Sent int64
}

// Restarts returns the counts for every cause.
func (m *Manager) Restarts() (all []Restarts) {
	for i, name := range attempt.Labels {
		all = append(all, Restarts{name, m.silentRetries[i].Load(), m.restartsSent[i].Load()})
	}
	return all
}
