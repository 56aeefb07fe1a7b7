package admit

import "time"

const (
	// target is the queueing delay that keeps a shard busy without making it slow.
	target = 10 * time.Millisecond
	// interval is how often the limit moves. A queue must stand for a whole one to count.
	interval = 25 * time.Millisecond
	// memory is how many intervals a shard counts as congested after its queue last stood.
	memory = 40
	// slow is the mean time in flight above which saturated processors count as a queue.
	slow = 30 * time.Millisecond
)

// bounds say how a limit may move.
type bounds struct {
	// floor is the least limit, and rest the least while no shard is congested, so that a burst is not held up.
	floor, rest int
	// leaps lets the limit double while no shard is congested.
	leaps bool
}

// limiter finds how many transactions may be in flight at once. It has no clock and no lock.
type limiter struct {
	bounds
	limit int
	// rate is the recent number of transactions that end in an interval.
	rate float64
	// congested is, by shard, for how many more intervals it counts as congested.
	congested    []int
	anyCongested bool
}

// adjust ends an interval. It takes what each shard reported in it, the number of
// transactions in flight now, how many ended, and whether any are waiting to start.
func (l *limiter) adjust(report func(shard int) (time.Duration, bool), flying, ended int, pressed bool) {
	l.rate += (float64(ended) - l.rate) / 4
	// By Little's law, more than this many in flight take longer than slow.
	prompt := int(l.rate * float64(slow) / float64(interval))
	standing := false
	l.anyCongested = false
	for shard := range l.congested {
		l.congested[shard] = max(l.congested[shard]-1, 0)
		if delay, saturated := report(shard); delay > target || saturated && flying >= max(prompt, l.floor) {
			l.congested[shard], standing = memory, true
		}
		l.anyCongested = l.anyCongested || l.congested[shard] > 0
	}
	switch {
	case standing:
		l.limit = max(min(l.limit, flying)*7/8, l.floor)
	case pressed && (l.anyCongested || !l.leaps):
		l.limit += l.limit/16 + 1
	case pressed:
		l.limit *= 2 // those in flight wait for something other than capacity, such as locks
	case !l.anyCongested:
		l.limit = max(l.rest, min(l.limit, 2*flying))
	}
}
