package txn

import "github.com/prometheus/client_golang/prometheus"

// Stat is one row of sluice.stats.
type Stat struct {
	Name  string
	Value int64
}

type measure struct {
	name, help string
	kind       prometheus.ValueType
	value      int64
}

func (m *Manager) measures() []measure {
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	usage, gate := m.config.Budget.Usage(), m.config.Gate.State()
	return []measure{
		{"commits", "Commits of transactions that wrote.", counter, m.commits.Load()},
		{"multi_shard_commits", "Those of them on several shards.", counter, m.multiShardCommits.Load()},
		{"unknown_commits", "Commits whose home did not answer.", counter, m.unknownCommits.Load()},
		{"silent_retries", "Attempts that were run again unseen.", counter, m.silentRetries.sum()},
		{"restarts_sent", "Transactions that a client was told to restart.", counter, m.restartsSent.sum()},
		{"deadlocks", "Victims of deadlocks.", counter, m.deadlocks.Load()},
		{"ordered_attempts", "Attempts that took their turns in order first.", counter, m.orderedAttempts.Load()},
		{"refused", "Transactions refused for overload.", counter, m.refused.Load()},
		{"admission_limit", "How many attempts may be in flight, summed over the shards.", gauge, int64(gate.Limit)},
		{"admission_waiting", "Transactions waiting to start.", gauge, int64(gate.Waiting)},
		{"buffer_bytes", "Memory holding results and kept input.", gauge, usage.Memory},
		{"spilled_bytes", "Disk holding results and kept input.", gauge, usage.Spilled},
		{"spill_written_bytes", "All bytes ever written to that disk.", counter, usage.EverSpilled},
		{"early_flushes", "Results that left for none of the retry boundary's reasons.", counter, usage.EarlyFlushes},
	}
}

// Stats returns the gateway's counters.
func (m *Manager) Stats() (stats []Stat) {
	for _, x := range m.measures() {
		stats = append(stats, Stat{x.name, x.value})
	}
	return stats
}

// Describe implements prometheus.Collector.
func (m *Manager) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, out) }

// Collect implements prometheus.Collector.
func (m *Manager) Collect(out chan<- prometheus.Metric) {
	for _, x := range m.measures() {
		name := "sluice_gateway_" + x.name
		if x.kind == prometheus.CounterValue {
			name += "_total"
		}
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, x.help, nil, nil), x.kind, float64(x.value))
	}
	for _, r := range m.Restarts() {
		out <- prometheus.MustNewConstMetric(byCause, prometheus.CounterValue, float64(r.Silent), r.Cause, "silent")
		out <- prometheus.MustNewConstMetric(byCause, prometheus.CounterValue, float64(r.Sent), r.Cause, "sent")
	}
}
