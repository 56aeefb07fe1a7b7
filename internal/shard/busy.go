package shard

import (
	"time"

	"github.com/sluicedb/sluice/internal/throttle"
)

// busyRate is the transactions a second from which a primary's bulk work gives way to them.
const busyRate = 300

// newThrottle goes by a primary's transactions, and by the WAL on a standby, whose machine may have other shards' primaries.
func (n *node) newThrottle(hasBusyWAL func() bool) *throttle.Throttle {
	var count uint64
	var countedAt time.Time
	return throttle.New(func() bool {
		if status, _ := n.current(); !status.Serving {
			return hasBusyWAL()
		}
		before, took := count, time.Since(countedAt)
		count, countedAt = n.service.Transactions(), time.Now()
		return count > before && float64(count-before) >= busyRate*took.Seconds()
	})
}
