package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/timestamp"
)

// A read counts from its snapshot, so a table's lock that ended between the two would fail the commit. It need not,
// if the snapshot can move past the lock. That is tried only once the attempt writes, since a reader never restarts for it.

// mustPassLockers reports whether that is due before the next wave or the commit or, unless it is nil, before a batch.
func (a *Attempt) mustPassLockers(next *Batch) bool {
	switch {
	case !a.view.at.Less(a.view.unlocked):
		return false
	case next == nil:
		return a.wroteRows
	case next.Statements[0].Joined:
		return false
	}
	// A branch cannot follow a move, so that comes before the first or else at the end.
	writes := slices.ContainsFunc(next.Statements, func(s Statement) bool { return s.mayWrite() })
	return writes && !a.wrote || next.Commit && (writes || a.wroteRows)
}

func (a *Attempt) passLockers() error {
	a.goTo(passed)
	a.view.passing = a.view.unlocked
	return a.checkSeen(a.view.passing)
}

// endPassing goes on to any announcement.
func (a *Attempt) endPassing() {
	a.view.at = timestamp.Max(a.view.at, a.view.passing)
	if a.goTo(free); a.announces {
		a.beginAnnouncement()
	}
}
