// Package meter measures a gateway's work as its clients feel it: goodput,
// the latency of transactions, and the time spent in each statement shape.
//
// Recording takes no lock and allocates nothing, except for a shape's first run.
package meter

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"
)

var (
	goodput = promauto.NewCounter(prometheus.CounterOpts{
		Name: "sluice_gateway_committed_statements_total", Help: "Statements that shards ran for transactions that then committed.",
	})
	latency = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: "sluice_gateway_transaction_seconds", Help: "Time from a transaction's first message to its commit, silent retries included.",
		Buckets: []float64{.0001, .00025, .0005, .001, .002, .003, .005, .0075, .01, .02, .03, .05, .075, .1, .25, .5, 1, 2.5, 5, 10, 60},
	})
)

// Committed counts a transaction, whether or not it wrote.
func Committed(statements int, took time.Duration) {
	goodput.Add(float64(statements))
	latency.Observe(took.Seconds())
}

// CommittedStatements returns the sum of Committed's statements.
func CommittedStatements() int64 {
	var m dto.Metric
	_ = goodput.Write(&m) // fails only for a metric of no known type
	return int64(m.GetCounter().GetValue())
}

// Bucket counts the transactions that took longer than the bucket before allows.
type Bucket struct {
	// UpTo is in seconds, and infinite for the last bucket.
	UpTo  float64
	Count int64
}

// Latency returns the histogram of Committed's times.
func Latency() (buckets []Bucket) {
	var m dto.Metric
	_ = latency.Write(&m)
	var below uint64
	for _, b := range m.GetHistogram().GetBucket() {
		buckets = append(buckets, Bucket{b.GetUpperBound(), int64(b.GetCumulativeCount() - below)})
		below = b.GetCumulativeCount()
	}
	return append(buckets, Bucket{math.Inf(1), int64(m.GetHistogram().GetSampleCount() - below)})
}

var start = time.Now()

// Now returns a time that is good only for differences. It reads one clock, where time.Now reads two.
func Now() time.Duration { return time.Since(start) }
