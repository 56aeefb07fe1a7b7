package replicate

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/wal"
)

// Lag is what a primary tells a standby of its place among the others.
type Lag struct {
	// Bytes is how much of the log it has not replayed, and Time how long the oldest of that has waited.
	Bytes uint64
	Time  time.Duration
	// Needed is the oldest WAL that any member may still ask for, or zero if that is not known yet.
	Needed wal.LSN
}

// maxSamples cover an hour of pulses. Past that a lag may read as less than it is, but as an hour at least until it shrinks.
const maxSamples = 7200

// backlog remembers when the log passed the positions that a standby has not replayed.
type backlog []sample

func (b *backlog) note(now time.Duration, flushed, replayed wal.LSN) {
	if n := len(*b); n == 0 || n < maxSamples && (*b)[n-1].lsn < flushed {
		*b = append(*b, sample{now, flushed})
	}
	*b = slices.DeleteFunc(*b, func(s sample) bool { return s.lsn <= replayed })
}

// age counts from the last pulse at which the oldest was first seen, so a standby that keeps up has none.
func (b backlog) age(now time.Duration) time.Duration {
	if len(b) == 0 {
		return 0
	}
	return (now - b[0].at).Truncate(alarm.Period)
}

// AwaitLag returns the Lag of the standby under slot at the first pulse at which it differs from last.
func (s *Stream) AwaitLag(ctx context.Context, slot string, last Lag) (Lag, error) {
	for {
		if err := s.awaitPulse(ctx); err != nil {
			return last, err
		}
		if lag, err := s.lag(slot); lag != last || err != nil {
			return lag, err
		}
	}
}

func (s *Stream) lag(slot string) (Lag, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	member := s.admitted(slot)
	if member < 0 {
		return Lag{}, errNotAdmitted
	}
	lag := Lag{Time: s.places[member].backlog.age(alarm.Now()), Needed: s.needed}
	if replayed := s.schedule.standbys[member].Replayed; replayed > 0 {
		lag.Bytes = uint64(s.schedule.flushed - replayed)
	}
	return lag, nil
}

// Expect names one of the other members. Until both are named, no member lets go of the WAL that it keeps for the others.
func (s *Stream) Expect(member int) {
	s.change(func() { s.expected[member] = true })
}

// oldestNeeded takes the start of what each member needs.
func oldestNeeded(expected [members]bool, needs [members]wal.LSN) wal.LSN {
	oldest, others := wal.LSN(math.MaxUint64), 0
	for i, from := range needs {
		if expected[i] {
			oldest, others = min(oldest, from), others+1
		}
	}
	if others < members-1 {
		return 0
	}
	return oldest
}

// Unreplayed returns how much of the log a member has yet to replay, or zero if that is not known.
func (s *Stream) Unreplayed(member int) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if replayed := s.schedule.standbys[member].Replayed; replayed > 0 && replayed < s.schedule.flushed {
		return uint64(s.schedule.flushed - replayed)
	}
	return 0
}
