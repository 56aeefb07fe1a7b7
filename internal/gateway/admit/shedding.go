package admit

import "time"

const (
	// crowd is how many may wait for any time. A pool of clients that each wait for their answer
	// cannot overload anything, and many such clients treat a refusal as fatal.
	crowd = 400
	// burst is for how long a crowd refuses nothing, and warmUp how long after an excuse.
	burst, warmUp = 100 * time.Millisecond, 5 * time.Second
	// calm is how long refusals stay on after the last.
	calm = time.Second
)

// shedding decides whether waits end in refusal. Once on it stays on, however
// short the queue, for as long as anyone is overdue. It has no clock and no lock.
type shedding struct {
	on bool
	// crowded is when a crowd became overdue, and refused when anyone last was while on.
	crowded, refused, excusedUntil time.Time
}

// excuse does nothing if the overload was there before.
func (s *shedding) excuse(now time.Time) {
	if now.Sub(s.refused) > warmUp {
		s.excusedUntil = now.Add(warmUp)
	}
}

func (s *shedding) advance(now time.Time, waiting int, overdue bool) {
	if waiting <= crowd || !overdue {
		s.crowded = time.Time{}
	} else if s.crowded.IsZero() {
		s.crowded = now
	}
	begins := !s.crowded.IsZero() && now.Sub(s.crowded) >= burst && now.After(s.excusedUntil)
	if begins || s.on && overdue {
		s.refused = now
	}
	s.on = now.Sub(s.refused) < calm
}
