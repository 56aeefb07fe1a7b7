package cores

import (
	"runtime/metrics"
	"time"
)

// goQueue follows how long goroutines wait for a thread, which Go samples.
type goQueue struct {
	sample [1]metrics.Sample
	count  uint64
	total  float64
}

// delay returns the mean wait since it was last called.
func (q *goQueue) delay() time.Duration {
	q.sample[0].Name = "/sched/latencies:seconds"
	metrics.Read(q.sample[:])
	waits := q.sample[0].Value.Float64Histogram()
	countBefore, totalBefore := q.count, q.total
	q.count, q.total = 0, 0
	for i, n := range waits.Counts {
		q.count += n
		q.total += float64(n) * max(waits.Buckets[i], 0)
	}
	mean := (q.total - totalBefore) / float64(max(q.count-countBefore, 1))
	return time.Duration(mean * float64(time.Second))
}
