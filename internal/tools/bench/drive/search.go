package drive

import (
	"fmt"
	"io"
)

const (
	maxTrials = 10
	precision = 1.05 // the search ends when a rate that failed is this close to one that held
	growth    = 1.3
)

// search returns the run at the highest rate that held, or the last if none
// did. A wrong answer ends it at once. Without a first rate it starts from
// what a closed loop reaches.
func search(rate float64, trial func(rate float64) (*Report, error), log io.Writer) (best *Report, err error) {
	var held, failed float64
	for range maxTrials {
		report, err := trial(rate)
		if err != nil || report.Wrong > 0 {
			return report, err
		}
		s := report.Summarize()
		fmt.Fprintf(log, "offered %.0f: goodput %.0f, p99 %v ms single-shard and %v ms multi-shard, holds: %t\n",
			rate, s.Goodput, s.Latency[singleShard].P99, s.Latency[multiShard].P99, s.Holds)
		switch {
		case rate == 0:
			rate = max(0.8*s.Goodput, 1)
			continue
		case s.Holds:
			held = rate
		default:
			failed = rate
		}
		if s.Holds || held == 0 {
			best = report
		}
		switch {
		case failed == 0:
			rate *= growth
		case failed <= held*precision:
			return best, nil
		default:
			rate = (held + failed) / 2
		}
	}
	return best, nil
}
