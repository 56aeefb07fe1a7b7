package txn

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sluicedb/sluice/internal/gateway/admit"
	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn/debt"
	"github.com/sluicedb/sluice/internal/gateway/txn/intent"
	"github.com/sluicedb/sluice/internal/gateway/txn/proof"
	"github.com/sluicedb/sluice/internal/meta/oracle"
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
	config  Config
	bulk    *admit.Gate
	pacer   admit.Pacer
	habits  *habits
	hotRows debt.HotRows
	proofs  *proof.Keeper
	convoys convoys
	intents intent.Table

	commits, multiShardCommits, unknownCommits atomic.Int64
	refused                                    atomic.Int64
	deadlocks, orderedAttempts                 atomic.Int64

	silentRetries, restartsSent byLabel
	// lingering counts the stalled readers that keep their backends.
	lingering atomic.Int32

	board board
}

// NewManager returns a Manager.
func NewManager(c Config) *Manager {
	m := &Manager{config: c, bulk: c.Gate.NewBulk(), habits: newHabits()}
	m.pacer.Slowest = c.SlowestExport
	m.watchBeats()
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
	t.notice = m.board.add(t)
	return t
}

// Budget returns the one for all that the gateway buffers.
func (m *Manager) Budget() *boundary.Budget { return m.config.Budget }
