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

// lateness is how late a member has woken at worst, within about lateMemory.
type lateness struct{ worst, at time.Duration }

func (l *lateness) note(now, late time.Duration) {
	if late >= l.worst || now > l.at+lateMemory {
		*l = lateness{max(late, 0), now}
	}
}

// patienceWith returns how long to wait for a leader that has been this late.
func (m *Member) patienceWith(leaderLate time.Duration) time.Duration {
	late := max(leaderLate, m.late.worst) - punctual
	return Patience + min(max(4*late, 0), maxAllowance)
}
