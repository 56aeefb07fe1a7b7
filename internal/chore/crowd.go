package chore

import (
	"sync/atomic"
	"time"
)

// mostCrowding bounds what Stretch does.
const mostCrowding = 8

// crowding is in hundredths.
var crowding atomic.Int64

// SetCrowding says how many shard members this machine has for each of its processors.
func SetCrowding(members float64) { crowding.Store(int64(100 * min(members, mostCrowding))) }

// Stretch lengthens a busy member's rest where members share a processor. Their
// chores together then take no more of it than one member's would. See journal/crowded-machines.md.
func Stretch(rest time.Duration) time.Duration {
	return rest * time.Duration(max(100, crowding.Load())) / 100
}
