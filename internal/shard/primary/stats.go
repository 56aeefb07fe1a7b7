package primary

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sluicedb/sluice/internal/shard/core"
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
	load := t.core.Load(t.now())
	stats.Branches, stats.History = load.Branches, t.core.Ledger.HistoryLen()
	stats.Prepared, stats.InDoubt = load.Prepared, load.InDoubt
	stats.AwaitingBackend += load.AwaitingBackend
	stats.AwaitingTurn = load.AwaitingTurn
	return stats
}

// Transactions returns about how many the serving term has run.
func (s *Service) Transactions() uint64 {
	t := s.serving.Load()
	if t == nil {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.lanes.reads + t.core.Counts.Imports + t.core.Counts.Commits + t.core.Counts.Prepares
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
	total := s.past.Load()
	if t := s.serving.Load(); t != nil {
		total = t.counts().plus(total)
	}
	for event, n := range total.events {
		out <- prometheus.MustNewConstMetric(eventsDesc, prometheus.CounterValue, float64(n), event)
	}
	out <- prometheus.MustNewConstMetric(turnWaitDesc, prometheus.CounterValue, total.turnWaited.Seconds())
}

var (
	eventsDesc   = prometheus.NewDesc("sluice_shard_events_total", "What the primary has done, by kind.", []string{"event"}, nil)
	turnWaitDesc = prometheus.NewDesc("sluice_shard_turn_wait_seconds_total", "Time spent waiting for rows' turns.", nil, nil)
)

// counts says how often things have happened.
type counts struct {
	events     map[string]uint64
	turnWaited time.Duration
}

func (t *term) counts() *counts {
	t.mu.Lock()
	defer t.mu.Unlock()
	return countsOf(t.core.Counts, &t.lanes, t.passedOn.Load())
}

func countsOf(c core.Counts, l *lanes, passedOn uint64) *counts {
	return &counts{turnWaited: c.TurnWaited, events: map[string]uint64{
		"lane_read": l.reads, "lane_batch": l.batches, "rerun": c.Reruns, "snapshot_import": c.Imports,
		"wait_for_commit": c.CommitWaits, "wait_for_turn": c.TurnWaits, "probe": c.Probes, "examination": c.Examinations, "cleared": c.Cleared,
		"commit": c.Commits, "prepare": c.Prepares, "resolve_sent": c.Questions, "resolve_passed_on": passedOn, "failure": c.Failures, "epoch": c.Epochs,
	}}
}

// plus adds other to c, and returns c.
func (c *counts) plus(other *counts) *counts {
	c.turnWaited += other.turnWaited
	for event, n := range other.events {
		c.events[event] += n
	}
	return c
}
