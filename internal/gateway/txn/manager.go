package txn

import (
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/forecast"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// Config is what a gateway's transactions share.
type Config struct {
	Shards *shards.Cluster
	Oracle *oracle.Client
	Budget *boundary.Budget
	Gate   *admit.Gate
	// SlowestExport is admit.Pacer.Slowest.
	SlowestExport int64
}

// Manager is the gateway-wide part. It reports the oldest snapshot to the oracle.
type Manager struct {
	config     Config
	convoy     *admit.Convoy
	bulk       *admit.Gate
	pacer      admit.Pacer
	rivals     [64]admit.Rivals // by kind
	hot        forecast.HotTurns
	collisions forecast.Collisions
	retries    forecast.RetryBudget

	commits, multiShardCommits, unknownCommits atomic.Int64
	refused                                    atomic.Int64
	deadlocks, orderedAttempts                 atomic.Int64

	silentRetries, restartsSent byLabel

	mu   sync.Mutex
	txns map[*Txn]struct{}
}

// NewManager returns a Manager.
func NewManager(c Config) *Manager {
	m := &Manager{config: c, convoy: c.Gate.NewConvoy(), bulk: c.Gate.NewBulk(), txns: map[*Txn]struct{}{}}
	m.pacer.Slowest = c.SlowestExport
	c.Oracle.ReportOldest(m.oldest)
	_ = prometheus.Register(m) // it fails only for a process's second Manager
	return m
}

// NewTxn returns the Txn for one session, which reuses it for each of its transactions
// and must Close it. out and in are nil for the gateway's own work, which is always replayable.
func (m *Manager) NewTxn(out *boundary.Output, in *boundary.Input) *Txn {
	t := &Txn{manager: m, out: out, in: in, wake: make(chan struct{}, 1)}
	if out != nil {
		out.OnStall(t.drainWhileStalled)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.txns[t] = struct{}{}
	return t
}

func (m *Manager) forget(t *Txn) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.txns, t)
}

func (m *Manager) oldest() (oldest timestamp.Timestamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for t := range m.txns {
		if tick := t.pinned.Load(); tick != 0 && (oldest.Tick == 0 || tick < oldest.Tick) {
			oldest.Tick = tick
		}
	}
	return oldest
}
