package txn

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/shardwire"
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

// Manager is the gateway-wide part. It keeps the attempts' deadlines, and tells the cluster which snapshots are in use.
type Manager struct {
	config Config
	bulk   *admit.Gate
	pacer  admit.Pacer
	habits *habits

	commits, multiShardCommits, unknownCommits atomic.Int64
	refused                                    atomic.Int64
	deadlocks, orderedAttempts                 atomic.Int64

	silentRetries, restartsSent byLabel

	mu       sync.Mutex
	txns     map[*Txn]struct{}
	pinnedAt time.Time
}

// NewManager returns a Manager.
func NewManager(c Config) *Manager {
	m := &Manager{config: c, bulk: c.Gate.NewBulk(), habits: newHabits(), txns: map[*Txn]struct{}{}}
	m.pacer.Slowest = c.SlowestExport
	c.Oracle.ReportOldest(m.sweep)
	_ = prometheus.Register(m) // it fails only for a process's second Manager
	return m
}

// NewTxn returns the Txn for one session, which reuses it for each of its transactions
// and must Close it. out and in are nil for the gateway's own work, which is always replayable.
func (m *Manager) NewTxn(out *boundary.Output, in *boundary.Input) *Txn {
	t := &Txn{manager: m, out: out, in: in, wake: make(chan struct{}, 1)}
	t.core.Init((*env)(t))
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

// sweep runs ten times a second, and returns the oldest snapshot in use. It also
// serves as every attempt's timer, since their deadlines are distant and seldom reached.
func (m *Manager) sweep() (oldest timestamp.Timestamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := int64(time.Since(epoch))
	pinning := time.Since(m.pinnedAt) >= shardwire.PinAfter
	elapsed := m.config.Oracle.Last().Elapsed()
	var pins shardwire.Pins
	for t := range m.txns {
		if deadline := t.deadline.Load(); deadline != 0 && deadline <= now {
			t.expire()
		}
		snapshot := timestamp.Timestamp{Tick: t.pinned.Load()}
		if snapshot.IsZero() {
			continue
		}
		if oldest.IsZero() || snapshot.Less(oldest) {
			oldest = snapshot
		}
		if pinning && elapsed-snapshot.Elapsed() >= shardwire.PinAfter {
			pins = append(pins, t.snapshot())
		}
	}
	if pinning {
		m.pinnedAt = time.Now()
	}
	if pins = slices.DeleteFunc(pins, timestamp.Timestamp.IsZero); len(pins) > 0 {
		m.config.Shards.Pin(pins)
	}
	return oldest
}

func (t *Txn) expire() {
	t.mu.Lock()
	defer t.unlock()
	t.core.Expire()
}

func (t *Txn) snapshot() timestamp.Timestamp {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.core.Pinned()
}
