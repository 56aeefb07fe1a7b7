package cores

import (
	"sync/atomic"
	"time"
)

// What each member does by itself adds up on a machine that has more members than processors. See journal/crowded-machines.md.
const (
	// Beyond packed members for each processor, none is expedited. They would hardly let anything else finish a step.
	packed = 4
	// mostCrowding bounds what Stretch does.
	mostCrowding = 8
)

// crowding is in hundredths.
var crowding atomic.Int64

// SetCrowding says how many shard members this machine has for each of its processors.
func SetCrowding(members float64) {
	mu.Lock()
	defer mu.Unlock()
	was := isPacked()
	if crowding.Store(int64(100 * min(members, mostCrowding))); isPacked() != was {
		giveClasses()
	}
}

func isPacked() bool { return crowding.Load() > 100*packed }

// Stretch lengthens a rest between two chores, so that members who share a processor take no more of it than one would.
func Stretch(rest time.Duration) time.Duration {
	return rest * time.Duration(max(100, crowding.Load())) / 100
}
