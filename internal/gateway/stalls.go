package gateway

import (
	"github.com/sluicedb/sluice/internal/gateway/meter"
	"github.com/sluicedb/sluice/internal/stall"
)

// committed counts the gateway's transactions, for the record of stalls.
func committed() stall.Work {
	work := stall.Work{Late: map[stall.Cause]int64{}}
	for _, e := range meter.Waits.Entries() {
		if work.Answers += e.Longest; e.LateLongest > 0 {
			work.Late[stall.Cause{Wait: e.Wait, Shard: e.Shard}] += e.LateLongest
		}
	}
	return work
}
