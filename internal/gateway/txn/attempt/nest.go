package attempt

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// A call of stored code ends its Request, so the statements that it asks for are sent as any others. Only their snapshots
// need care at READ COMMITTED: each has its own or else the calling statement's, which needs its own again afterwards.

// Calls says by which snapshots the calls of a statement read.
type Calls byte

// Each call takes its own, or some share the statement's.
const (
	NoCalls Calls = iota
	CallsAfresh
	CallsSteadily
)

// caller is what the attempt had for a statement that now waits for a call.
type caller struct {
	view
	code codeReads
}

// Nest comes before the statements of a call. Steady ones see what the calling statement does.
func (a *Attempt) Nest(steady bool) {
	a.outer = append(a.outer, caller{a.view, a.code})
	a.code.seen, a.code.hashes = slices.Clip(a.code.seen), slices.Clip(a.code.hashes) // the two grow apart
	if a.level != ReadCommitted {
		return
	}
	if at := a.view.at; steady {
		a.view = view{at: at, inherited: true, ungated: true}
	} else {
		a.view = view{}
	}
}

// Unnest follows them.
func (a *Attempt) Unnest() {
	if len(a.outer) == 0 {
		return // the attempt has ended
	}
	outer := a.outer[len(a.outer)-1]
	a.outer, a.code = a.outer[:len(a.outer)-1], outer.code
	if a.level != ReadCommitted {
		a.view.informed, a.view.own = outer.informed, outer.own
		return
	}
	if a.view.inherited {
		outer.at = a.view.at
	}
	a.view = outer.view
}

// Savepoints returns how many are open.
func (a *Attempt) Savepoints() int { return len(a.savepoints.open) }

// pinnedOutside returns the oldest snapshot of the statements that wait for calls, or zero.
func (a *Attempt) pinnedOutside() timestamp.Timestamp {
	for i := range a.outer {
		if at := a.outer[i].at; !at.IsZero() {
			return at
		}
	}
	return timestamp.Timestamp{}
}

// resumes reports whether r is the rest of a statement that has called.
func (r *Run) resumes() bool { return r != nil && r.Statements[0].Resumes() }

// sharesWithCalls reports whether r reads tables by a snapshot that its calls must see too.
func (r *Run) sharesWithCalls() bool {
	return r.Calls == CallsSteadily && slices.ContainsFunc(r.Statements, func(s Statement) bool { return !s.Access.Proved() || s.Access.Reads != "" })
}

// chooseNestedSight is chooseCommittedSight where calls decide it. It reports whether they do.
func (a *Attempt) chooseNestedSight(r *Run) bool {
	switch v := &a.view; {
	case r.resumes():
		v.ungated = v.ungated || !v.at.IsZero() // its holds have ended
	case !v.ungated:
		return false
	case r.stepsWhile(r.wave.from, func(s *Statement) bool { return s.Blind() }) < r.wave.to:
		r.wave.sight = shared
	}
	return true
}

// resume gives a call that Resumes the savepoints that its branch has afterwards.
func (a *Attempt) resume(c *Call) {
	s := c.stream
	s.savepoints = s.savepoints[:min(len(s.savepoints), c.Run.Savepoints)]
	c.request.Flags &^= shardwire.Renewable
}
