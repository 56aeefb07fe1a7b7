package primary

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Stats is what a primary is doing now. It is zero between terms.
type Stats struct {
	// Prepared counts prepared transactions, and InDoubt those prepared for over a second.
	Prepared int `json:"prepared"`
	InDoubt  int `json:"in_doubt"`
	// Branches counts the open streams.
	Branches        int `json:"branches"`
	Backends        int `json:"backends"`
	BusyBackends    int `json:"busy_backends"`
	AwaitingBackend int `json:"awaiting_backend"`
	AwaitingTurn    int `json:"awaiting_turn"`
	// History counts the commits kept for building snapshots.
	History int `json:"history"`
	// Durable counts the term's commits and prepares that reached a standby.
	Durable uint64 `json:"durable"`
}

// Stats returns the serving term's figures.
func (s *Service) Stats() Stats {
	var stats Stats
	t := s.serving.Load()
	if t == nil {
		return stats
	}
	stats.Backends, stats.BusyBackends, stats.AwaitingBackend = t.clients.Usage()
	t.mu.Lock()
	defer t.mu.Unlock()
	stats.Branches, stats.History = len(t.branches), t.ledger.HistoryLen()
	stats.Durable = t.durable
	for e, b := range t.committing {
		if e.Participant {
			stats.Prepared++
			if time.Since(b.entered) > time.Second {
				stats.InDoubt++
			}
		}
	}
	for _, waiting := range t.turns.Queues {
		stats.AwaitingTurn += waiting
	}
	return stats
}

// Describe implements prometheus.Collector.
func (s *Service) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(s, out) }

// Collect implements prometheus.Collector.
func (s *Service) Collect(out chan<- prometheus.Metric) {
	gauge := func(name, help string, value int) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("sluice_shard_"+name, help, nil, nil), prometheus.GaugeValue, float64(value))
	}
	stats := s.Stats()
	gauge("prepared", "Prepared transactions.", stats.Prepared)
	gauge("in_doubt", "Transactions prepared for over a second.", stats.InDoubt)
	gauge("branches", "Transactions with work open on this shard.", stats.Branches)
	gauge("backends", "PostgreSQL backends open for clients.", stats.Backends)
	gauge("busy_backends", "Those of them in use.", stats.BusyBackends)
	gauge("awaiting_backend", "Transactions waiting for a backend.", stats.AwaitingBackend)
	gauge("awaiting_turn", "Transactions queued for a row.", stats.AwaitingTurn)
	gauge("history", "Commits remembered for building snapshots.", stats.History)
}

var (
	events = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "sluice_shard_events_total", Help: "What the primary has done, by kind.",
	}, []string{"event"})

	laneReads    = events.WithLabelValues("lane_read")
	laneBatches  = events.WithLabelValues("lane_batch")
	laneReruns   = events.WithLabelValues("lane_rerun")
	imports      = events.WithLabelValues("snapshot_import")
	commitWaits  = events.WithLabelValues("wait_for_commit")
	turnWaits    = events.WithLabelValues("wait_for_turn")
	commits      = events.WithLabelValues("commit")
	prepares     = events.WithLabelValues("prepare")
	resolutions  = events.WithLabelValues("resolve_sent")
	failedAnswer = events.WithLabelValues("failure")
)

var turnSeconds = promauto.NewHistogram(prometheus.HistogramOpts{
	Name: "sluice_shard_turn_wait_seconds", Help: "Waits for a row's turn that ended in getting it.",
	Buckets: prometheus.ExponentialBuckets(0.001, 4, 7),
})
