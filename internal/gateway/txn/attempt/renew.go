package attempt

import "github.com/sluicedb/sluice/internal/shardwire"

// A read that has waited for a table's lock has a snapshot from before the wait. Its statement is sent
// again with a new one, as if the schema were stale. Where that could end in 40001, it keeps the old one.

// maxRenewals bounds how often that is done in a row. A queue of lockers would never let the statement end.
const maxRenewals = 2

// renewable reports whether a call's statement would get a later snapshot if it were sent again.
func (a *Attempt) renewable(c *Call) bool {
	r, w := c.Run, &c.Run.wave
	if w.sight != shared || c.changes || c.Prefix > 0 || a.isFixed() || a.renewals >= maxRenewals {
		return false
	}
	if a.level == ReadCommitted && !r.Statements[w.from].Joined {
		return true
	}
	// The others may take a new attempt.
	sendsAgain := r.opens && w.from == 0 && !r.Changes()
	return !c.stream.branch && (sendsAgain || a.mayGamble() && a.history.tries < maxRenewals)
}

// keepsSnapshot follows a Done that says Outdated. It reports whether the call has been sent again as it was,
// because the client may have rows from another part of its statement.
func (a *Attempt) keepsSnapshot(c *Call) bool {
	r, answered := c.Run, false
	for i := r.Step(c.First); i < r.wave.to && r.Step(i) == r.Step(c.First); i++ {
		other := r.Call(i)
		answered = answered || other.heard && other.Err == nil
	}
	if !answered {
		a.noteRenewal(r)
		return false
	}
	if !c.stream.branch {
		s, err := a.openStream(c.shard, c.stream.bulk, false)
		if err != nil {
			return false
		}
		c.stream = s
	}
	c.request.Flags &^= shardwire.Renewable
	a.send(c)
	return true
}

func (a *Attempt) noteRenewal(r *Run) {
	if !r.outdated {
		r.outdated = true
		a.renewals++
	}
}
