package guard

import (
	"slices"
	"time"
)

const (
	// A thread keeps up to maxCold calls, each for up to coldPatience.
	maxCold, coldPatience = 256, 10 * time.Millisecond
	leastRetry            = 20 * time.Microsecond
)

// coldCalls wait for the disk. The try that found their pages missing has made the kernel read them, so a receiver need only try
// again. A goroutine that waited for each would keep one of the node's few threads until Go noticed, and so let few reads overlap.
type coldCalls struct {
	calls []coldCall
	// usual is the mean of their last failures' ages. That of their successes would count late timers too, and so feed on itself.
	usual time.Duration
}

type coldCall struct {
	call
	began, due time.Time
	failedAt   time.Duration
}

// add reports whether there was room.
func (s *coldCalls) add(c *call, now time.Time) bool {
	if len(s.calls) == maxCold {
		return false
	}
	s.calls = append(s.calls, coldCall{call: *c, began: now, due: now.Add(max(s.usual, leastRetry))})
	return true
}

// patience returns how long until the next is due, or else most.
func (s *coldCalls) patience(now time.Time, most time.Duration) time.Duration {
	for i := range s.calls {
		most = min(most, s.calls[i].due.Sub(now))
	}
	return max(most, 0)
}

// retry shows those that are due to try, which must get rid of one that is at its last.
func (s *coldCalls) retry(now time.Time, try func(c *call, isLast bool) (isGone bool)) {
	for i := 0; i < len(s.calls); i++ {
		c := &s.calls[i]
		switch age := now.Sub(c.began); {
		case now.Before(c.due):
		case try(&c.call, age > coldPatience):
			s.usual += (c.failedAt - s.usual) / 16
			s.calls, i = slices.Delete(s.calls, i, i+1), i-1
		default:
			c.due, c.failedAt = now.Add(max(age/4, leastRetry)), age
		}
	}
}
