package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// PostgreSQL stores a row's keys and locks its parents before the row's AFTER triggers run, or a function goes on.
// Keys across shards are dealt with after all that code. So their shards are told how much the code has seen.

// noteCode lowers codeSaw to what a call's code has seen, if that reads tables.
func (a *Attempt) noteCode(c *Call, done *shardwire.Done) {
	reads := func(s shardwire.Statement) bool {
		return !s.Blind() && (calledFor(&s) || s.Rereads() && s.Access.Proof < shardwire.Shallow)
	}
	if done.Failure != shardwire.None || !slices.ContainsFunc(c.request.Statements, reads) {
		return
	}
	saw := timestamp.Max(timestamp.Max(c.request.View.At, c.request.View.Floor), done.At)
	a.codeSaw = earliest(a.codeSaw, saw)
}

func calledFor(s *shardwire.Statement) bool { return s.Nesting != nil && s.Nesting.Caller != "" }

// markBelated follows the filling in of a wave's Requests.
func (a *Attempt) markBelated(r *Run) {
	if !r.Flags.Has(shardwire.Belated) {
		if first := &r.Statements[r.wave.from]; !first.Joined && !first.Resumes() && !calledFor(&first.Statement) {
			a.codeSaw = timestamp.Timestamp{}
		}
		return
	}
	for _, c := range r.wave.calls {
		if c.changes && !c.sees && !a.codeSaw.IsZero() {
			c.request.Flags |= shardwire.Belated
			c.request.View.Since = earliest(c.request.View.Since, a.codeSaw)
		}
	}
}
