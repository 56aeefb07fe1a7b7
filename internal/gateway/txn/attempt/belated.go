package attempt

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// PostgreSQL stores a row's keys and locks its parents before the row's AFTER triggers run, or a function goes on. Keys across
// shards are dealt with after all that code. So if such a lock had a later holder, what the code has read must not have changed.

// codeReads is what a statement's code has read. It has seen all commits up to at, which is zero if it has read nothing.
type codeReads struct {
	at timestamp.Timestamp
	sightings
}

func (r *codeReads) add(shard int, access shardwire.Access, at timestamp.Timestamp) {
	r.at = earliest(r.at, at)
	r.see(shard, access)
}

// noteCode follows a call. Its code's reads count for its statement, and all its reads for the statements that have called for it.
func (a *Attempt) noteCode(c *Call, done *shardwire.Done) {
	if c.Run == nil || done.Failure != shardwire.None && done.Failure != shardwire.Failed {
		return
	}
	at := timestamp.Max(timestamp.Max(c.request.View.At, c.request.View.Floor), done.At)
	for i := range c.request.Statements {
		s := &c.request.Statements[i]
		byCode := s.Rereads() && s.Access.Proof < shardwire.Shallow
		if s.Blind() || !byCode && c.Run.Belated {
			continue
		}
		if byCode {
			access := s.Access
			access.Reads = access.Reads.Without(access.Direct)
			a.code.add(c.shard, access, at)
		}
		for depth := range a.outer {
			a.outer[depth].code.add(c.shard, s.Access, at)
		}
	}
	c.Run.wave.overtaken = timestamp.Max(c.Run.wave.overtaken, done.Holder)
}

// markBelated follows the filling in of a wave's Requests.
func (a *Attempt) markBelated(r *Run) {
	if !r.Belated {
		if first := &r.Statements[r.wave.from]; !first.Joined && !first.Resumes() && !first.describes() {
			a.code = codeReads{}
		}
		return
	}
	for _, c := range r.wave.calls {
		if c.changes && !a.code.at.IsZero() && !r.CodeFirst {
			c.request.View.CodeSaw, r.wave.code = a.code.at, new(a.code)
		}
	}
}

// vouchForCode has the shards confirm that the code would have read the same after the last holders of the wave's locks.
func (a *Attempt) vouchForCode(w *wave) error {
	if w.code == nil || w.overtaken.IsZero() {
		return nil
	}
	for _, shard := range w.code.shards() {
		if err := a.check(shard, w.code.seenOn(shard), w.code.at, w.overtaken); err != nil {
			return err
		}
	}
	return nil
}
