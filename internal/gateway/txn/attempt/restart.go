package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// A transaction that starts with advisory locks takes them on a native branch, before its snapshot. There it could read nothing that
// others have changed since. So the branch begins anew once there is a snapshot, and imports that.

// noteAdvisory follows a Request that has run on a branch.
func (s *Stream) noteAdvisory(c *Call) {
	r := &c.request
	s.advisory = (s.advisory || c.began) && r.View.Mode == shardwire.Late && c.Err == nil && !r.Flags.Has(shardwire.SessionLocks) &&
		!slices.ContainsFunc(r.Statements, func(s shardwire.Statement) bool {
			return s.Access.Sight != shardwire.Advises && s.Options&shardwire.Describe == 0
		})
}

// mayRestart reports whether s can begin anew with the attempt's next statements.
func (a *Attempt) mayRestart(s *Stream) bool { return s.advisory && !s.busy() && !a.history.altered }

// restartBranches comes before a wave that takes the snapshot, or shares it.
func (a *Attempt) restartBranches() {
	for _, s := range a.streams {
		if a.mayRestart(s) {
			s.kind, s.advisory, s.restarts = unbegun, false, true
		}
	}
}
