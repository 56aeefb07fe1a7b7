package meter

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/sluicedb/sluice/internal/trace"
)

// Waits says where the time of the committed transactions went.
var Waits trace.Table

var (
	waitSeconds = prometheus.NewDesc("sluice_gateway_wait_seconds_total",
		"Time of committed transactions, by what they waited for.", []string{"wait"}, nil)
	lateSeconds = prometheus.NewDesc("sluice_gateway_late_wait_seconds_total",
		"The same for those that took over 50 ms.", []string{"wait"}, nil)
	lateByWait = prometheus.NewDesc("sluice_gateway_late_transactions_total",
		"Transactions that took over 50 ms, by their longest wait.", []string{"wait"}, nil)
	lateByShard = prometheus.NewDesc("sluice_gateway_late_on_shard_total",
		"Transactions that took over 50 ms, by the shard of their longest wait, if it had one.", []string{"shard"}, nil)
)

type waitCollector struct{}

func init() { prometheus.MustRegister(waitCollector{}) }

func (waitCollector) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{waitSeconds, lateSeconds, lateByWait, lateByShard} {
		out <- d
	}
}

// Collect gives no series for a wait on a shard, of which a large cluster would have hundreds of thousands.
func (waitCollector) Collect(out chan<- prometheus.Metric) {
	var byWait [trace.Waits]trace.Sums
	byShard := map[int]int64{}
	for _, e := range Waits.Entries() {
		sums := &byWait[e.Wait]
		sums.Time, sums.LateTime, sums.LateLongest = sums.Time+e.Time, sums.LateTime+e.LateTime, sums.LateLongest+e.LateLongest
		if e.Shard != trace.NoShard {
			byShard[e.Shard] += e.LateLongest
		}
	}
	count := func(d *prometheus.Desc, value float64, label string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.CounterValue, value, label)
	}
	for w, sums := range byWait {
		name := trace.Wait(w).String()
		count(waitSeconds, sums.Time.Seconds(), name)
		count(lateSeconds, sums.LateTime.Seconds(), name)
		count(lateByWait, float64(sums.LateLongest), name)
	}
	for shard, n := range byShard {
		count(lateByShard, float64(n), strconv.Itoa(shard))
	}
}
