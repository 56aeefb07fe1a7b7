package election

import "time"

// A process that is short of processor time wakes late, now a little and now much. One that is paused or cut off
// gives no such warning. So members allow more silence while their leader, or they themselves, have been waking late.
const (
	// punctual is a lateness that counts as none.
	punctual = 50 * time.Millisecond
	// lateMemory is how long the worst lateness is remembered.
	lateMemory = 10 * time.Second
	// maxAllowance keeps a failover within three seconds on a busy machine too.
	maxAllowance = 1400 * time.Millisecond
)

// lateness holds the two times within lateMemory that a member woke most behind time.
type lateness [2]struct{ by, at time.Duration }

func (l *lateness) note(now, by time.Duration) {
	for i := range l {
		if now > l[i].at+lateMemory {
			l[i].by = 0
		}
	}
	least := &l[0]
	if l[1].by < least.by {
		least = &l[1]
	}
	if by > least.by {
		least.by, least.at = by, now
	}
}

// repeated is the lesser of the two, since a single pause says nothing of the load.
func (l *lateness) repeated() time.Duration { return min(l[0].by, l[1].by) }

// patienceWith returns how long to wait for a leader that has been this late.
func (m *Member) patienceWith(leaderLate time.Duration) time.Duration {
	late := max(leaderLate, m.late.repeated()) - punctual
	return Patience + min(max(4*late, 0), maxAllowance)
}
