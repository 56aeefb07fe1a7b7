package attempt

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// PostgreSQL stores a row's keys and locks its parents before the row's AFTER triggers run, or a function goes on.
// Keys across shards are dealt with after all that code. So their shards are told how much the code has seen.

// noteCode follows a call that has read tables. Its code's reads count for its statement, and all its reads for the statements that have called for it.
func (a *Attempt) noteCode(c *Call, done *shardwire.Done) {
	if done.Failure != shardwire.None && done.Failure != shardwire.Failed {
		return
	}
	saw := timestamp.Max(timestamp.Max(c.request.View.At, c.request.View.Floor), done.At)
	for i := range c.request.Statements {
		s := &c.request.Statements[i]
		byCode := s.Rereads() && s.Access.Proof < shardwire.Shallow
		if s.Blind() || !byCode && c.Run != nil && c.Run.Flags.Has(shardwire.Belated) {
			continue
		}
		if byCode {
			a.codeSaw = earliest(a.codeSaw, saw)
		}
		for depth := range a.outer {
			a.outer[depth].codeSaw = earliest(a.outer[depth].codeSaw, saw)
		}
	}
}

// markBelated follows the filling in of a wave's Requests.
func (a *Attempt) markBelated(r *Run) {
	if !r.Flags.Has(shardwire.Belated) {
		if first := &r.Statements[r.wave.from]; !first.Joined && !first.Resumes() && !first.describes() {
			a.codeSaw = timestamp.Timestamp{}
		}
		return
	}
	for _, c := range r.wave.calls {
		if c.changes && !a.codeSaw.IsZero() {
			c.request.Flags |= shardwire.Belated
			c.request.View.Since = earliest(c.request.View.Since, a.codeSaw)
		}
	}
}
