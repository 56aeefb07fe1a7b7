package drive

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
)

const reportFormat = 1

// LatencyLimit is the highest p99 at which a run counts, for single-shard and multi-shard transactions each.
const LatencyLimit Millis = 50

// Report is the raw tally of a run, or of one process's share. Reports add up
// exactly; Summarize works out the figures.
type Report struct {
	Format   int    `json:"format"`
	Scenario string `json:"scenario"`
	Layout
	Seed     uint64 `json:"seed"`
	Sessions int    `json:"sessions"`
	// Start is the Unix time at which the measured time began. Earlier releases' reports lack it.
	Start float64 `json:"start,omitempty"`
	// Offered is statements a second over all processes, or 0 for a closed loop.
	Offered float64 `json:"offered"`
	// Includes lists which of the run's Processes are counted here.
	Includes  []int `json:"includes"`
	Processes int   `json:"processes"`
	Findings
	Usage
	Trace
	Kinds   []KindTally `json:"kinds"`
	Seconds []Second    `json:"seconds"`
}

// KindTally holds the latencies of one kind of transaction.
type KindTally struct {
	Name       string     `json:"name"`
	MultiShard bool       `json:"multi_shard"`
	Latency    *Histogram `json:"histogram"`
	// Network holds the network's shares of those that committed. Earlier releases' reports lack it.
	Network *Histogram `json:"network,omitempty"`
}

// Tally counts how transactions ended.
type Tally struct {
	Statements   int64 `json:"statements"`
	Transactions int64 `json:"transactions"`
	Rows         int64 `json:"rows"`
	Restarts     int64 `json:"restarts"`
	Refused      int64 `json:"refused"`
	Abandoned    int64 `json:"abandoned"`
	Declined     int64 `json:"declined"`
}

// Second is one second of a run.
type Second struct {
	Tally
	Latency     *Histogram `json:"histogram"`
	SingleShard Lateness   `json:"single_shard"`
	MultiShard  Lateness   `json:"multi_shard"`
}

func (s *Second) add(o Second) {
	s.Tally.add(o.Tally)
	s.Latency.Merge(o.Latency)
	s.SingleShard, s.MultiShard = s.SingleShard.plus(o.SingleShard), s.MultiShard.plus(o.MultiShard)
}

func (t *Tally) add(o Tally) {
	*t = Tally{t.Statements + o.Statements, t.Transactions + o.Transactions, t.Rows + o.Rows,
		t.Restarts + o.Restarts, t.Refused + o.Refused, t.Abandoned + o.Abandoned, t.Declined + o.Declined}
}

func (r *run) report(rate float64, usage Usage) *Report {
	report := &Report{
		Format: reportFormat, Scenario: r.options.Scenario, Layout: *r.env.Layout, Seed: r.env.Seed, Sessions: r.options.Sessions,
		Offered: rate, Includes: []int{r.env.Process}, Processes: r.env.Processes, Findings: r.env.findings, Usage: usage, Kinds: r.kinds,
		Trace: r.env.trace, Start: float64(r.env.Start.UnixMilli()) / 1000,
	}
	for i := range r.seconds {
		s := &r.seconds[i]
		report.Seconds = append(report.Seconds, Second{Tally{s.statements.Load(), s.transactions.Load(), s.rows.Load(),
			s.restarts.Load(), s.refused.Load(), s.abandoned.Load(), s.declined.Load()}, &s.latency, s.singleShard.load(), s.multiShard.load()})
	}
	return report
}

func (r *Report) validate() error {
	if r.Format != reportFormat {
		return fmt.Errorf("the report has format %d, and this program reads %d", r.Format, reportFormat)
	}
	for i := range r.Kinds {
		r.Kinds[i].Network = cmp.Or(r.Kinds[i].Network, new(Histogram))
	}
	if len(r.Seconds) == 0 || r.Counts == nil || r.Worst == nil || r.CPU == nil || r.Stats == nil ||
		slices.ContainsFunc(r.Seconds, func(s Second) bool { return s.Latency == nil }) ||
		slices.ContainsFunc(r.Kinds, func(k KindTally) bool { return k.Latency == nil }) {
		return errors.New("the report is incomplete")
	}
	return nil
}

// Merge adds another process's share of the same run.
func (r *Report) Merge(o *Report) error {
	if r.Scenario != o.Scenario || r.Seed != o.Seed || r.Offered != o.Offered || r.Processes != o.Processes ||
		len(r.Seconds) != len(o.Seconds) || len(r.Kinds) != len(o.Kinds) {
		return errors.New("the reports are not from one run")
	}
	for _, process := range o.Includes {
		if slices.Contains(r.Includes, process) {
			return fmt.Errorf("process %d is in two reports", process)
		}
	}
	r.Includes = append(r.Includes, o.Includes...)
	for i, kind := range o.Kinds {
		r.Kinds[i].Latency.Merge(kind.Latency)
		r.Kinds[i].Network.Merge(kind.Network)
	}
	for i, second := range o.Seconds {
		r.Seconds[i].add(second)
	}
	r.Wrong += o.Wrong
	r.Examples = append(r.Examples, o.Examples...)
	r.Missed = append(r.Missed, o.Missed...)
	for name, n := range o.Counts {
		r.Counts[name] += n
	}
	for name, value := range o.Worst {
		r.Worst[name] = max(r.Worst[name], value)
	}
	for role, seconds := range o.CPU {
		r.CPU[role] += seconds
	}
	r.ClientCPU += o.ClientCPU
	r.GatewayMemory = max(r.GatewayMemory, o.GatewayMemory)
	maps.Copy(r.Stats, o.Stats)
	r.Waits, r.Late, r.Events = append(r.Waits, o.Waits...), append(r.Late, o.Late...), append(r.Events, o.Events...)
	return nil
}

// Summary holds the figures of a report. Rates are for each second.
type Summary struct {
	// Holds says that every check passed, within the latency limit, in all of the run's processes.
	Holds        bool    `json:"holds"`
	Goodput      float64 `json:"goodput"`
	Transactions float64 `json:"transactions_per_second"`
	Rows         float64 `json:"rows_per_second"`
	// ServerCores is how many cores' worth of CPU time the servers used, or 0 if they were not watched.
	ServerCores    float64 `json:"server_cores"`
	GoodputPerCore float64 `json:"goodput_per_core"`
	// CPUPerStatement is in microseconds, for all servers together.
	CPUPerStatement float64 `json:"server_cpu_us_per_statement"`
	SilentRetries   int64   `json:"silent_retries"`
	Total           Tally   `json:"total"`
	// Latency has an entry for each kind, and "single-shard" and "multi-shard".
	Latency map[string]Latency `json:"latency_ms"`
	// Network has the same entries, for the network's share.
	Network map[string]Latency `json:"network_ms"`
	Series  []Point            `json:"series"`
}

// Latency holds the quantiles of so many transactions.
type Latency struct {
	Count int64  `json:"count"`
	P50   Millis `json:"p50"`
	P99   Millis `json:"p99"`
	P999  Millis `json:"p99.9"`
}

// Point holds the figures of one second.
type Point struct {
	Goodput int64 `json:"goodput"`
	Latency
}

const singleShard, multiShard = "single-shard", "multi-shard"

func quantiles(h *Histogram) Latency {
	return Latency{h.Count(), h.Quantile(0.5), h.Quantile(0.99), h.Quantile(0.999)}
}

// byKind gives the quantiles of one histogram of each kind, and of the single-shard and the multi-shard kinds together.
func (r *Report) byKind(of func(KindTally) *Histogram) map[string]Latency {
	all := map[string]Latency{}
	classes := map[bool]*Histogram{false: {}, true: {}}
	for _, kind := range r.Kinds {
		classes[kind.MultiShard].Merge(of(kind))
		all[kind.Name] = quantiles(of(kind))
	}
	all[singleShard], all[multiShard] = quantiles(classes[false]), quantiles(classes[true])
	return all
}

// Summarize works out the figures.
func (r *Report) Summarize() Summary {
	var s Summary
	for _, second := range r.Seconds {
		s.Total.add(second.Tally)
		s.Series = append(s.Series, Point{second.Statements, quantiles(second.Latency)})
	}
	length := float64(len(r.Seconds))
	s.Goodput, s.Transactions, s.Rows = float64(s.Total.Statements)/length, float64(s.Total.Transactions)/length, float64(s.Total.Rows)/length
	s.Latency = r.byKind(func(k KindTally) *Histogram { return k.Latency })
	s.Network = r.byKind(func(k KindTally) *Histogram { return k.Network })
	for _, seconds := range r.CPU {
		s.ServerCores += seconds / length
	}
	if s.ServerCores > 0 && s.Goodput > 0 {
		s.GoodputPerCore, s.CPUPerStatement = s.Goodput/s.ServerCores, 1e6*s.ServerCores/s.Goodput
	}
	for _, counters := range r.Stats {
		s.SilentRetries += counters["silent_retries"]
	}
	s.Holds = r.Wrong == 0 && len(r.Missed) == 0 && s.Goodput > 0 && len(r.Includes) == r.Processes &&
		max(s.Latency[singleShard].P99, s.Latency[multiShard].P99) <= LatencyLimit
	return s
}
