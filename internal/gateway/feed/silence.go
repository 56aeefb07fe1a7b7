package feed

import (
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

// silence is for how long a consumer has sent nothing. No wall clock has a part in it.
type silence struct {
	// limit is zero for none.
	limit time.Duration
	// since is a reading of alarm.Now.
	since     atomic.Int64
	suspended atomic.Bool
}

func (s *silence) end() { s.since.Store(int64(alarm.Now())) }

func (s *silence) exceeds(d time.Duration) bool {
	return s.limit > 0 && !s.suspended.Load() && alarm.Now()-time.Duration(s.since.Load()) > d
}

// isHalfOver says that the consumer should be asked for a message.
func (s *silence) isHalfOver() bool { return s.exceeds(s.limit / 2) }

func (s *silence) isOver() bool { return s.exceeds(s.limit) }

// checkEvery shortens a pause so that neither of those moments is missed.
func (s *silence) checkEvery(pause time.Duration) time.Duration {
	const least = 10 * time.Millisecond
	if s.limit == 0 {
		return pause
	}
	return min(pause, max(s.limit/4, least))
}

// suspend leaves out the time until resume, in which the stream waits for a shard and cannot ask the consumer.
func (s *silence) suspend() (resume func()) {
	began, since := alarm.Now(), s.since.Load()
	s.suspended.Store(true)
	return func() {
		s.since.CompareAndSwap(since, since+int64(alarm.Now()-began))
		s.suspended.Store(false)
	}
}
