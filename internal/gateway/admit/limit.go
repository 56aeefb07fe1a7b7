package admit

import "time"

const (
	// target is the queueing delay that keeps a shard busy without making it slow.
	target = 10 * time.Millisecond
	// interval is how often the limit moves. A queue must stand for a whole one to count.
	interval = 25 * time.Millisecond
	// memory is how many intervals a shard counts as congested after its queue last stood.
	memory = 40
)

// bounds say how a limit may move.
type bounds struct {
	// floor is the least limit, and rest the least while no shard is congested, so that a burst is not held up.
	floor, rest int
	// leaps lets the limit double while no shard is congested.
	leaps bool
}

// limiter finds how many transactions may be starting at once. It has no clock and no lock.
type limiter struct {
	bounds
	limit int
	// congested is, by shard, for how many more intervals it counts as congested.
	congested    []int
	anyCongested bool
}

// adjust ends an interval. It takes each shard's shortest delay in it, the number of
// transactions starting now, and whether any are waiting to.
func (l *limiter) adjust(delay func(shard int) time.Duration, starting int, pressed bool) {
	standing := false
	l.anyCongested = false
	for shard := range l.congested {
		if l.congested[shard] = max(l.congested[shard]-1, 0); delay(shard) > target {
			l.congested[shard], standing = memory, true
		}
		l.anyCongested = l.anyCongested || l.congested[shard] > 0
	}
	switch {
	case standing:
		l.limit = max(min(l.limit, starting)*7/8, l.floor)
	case pressed && (l.anyCongested || !l.leaps):
		l.limit += l.limit/16 + 1
	case pressed:
		l.limit *= 2 // those starting wait for something other than capacity, such as locks
	case !l.anyCongested:
		l.limit = max(l.rest, min(l.limit, 2*starting))
	}
}
