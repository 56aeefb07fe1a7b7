package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// access returns what to tell a shard about one step of q, but for the keys.
func (r *Run) access(q *plan.Query, step *physical.Step) shardwire.Access {
	access := q.Access
	if step != q.Whole {
		access.Grip &^= shardwire.Pointed
		access.Sight, access.Steady = max(access.Sight, shardwire.If(step.Blind, shardwire.Blind)), step.Steady
		access.Keys.All = access.Keys.All || step.AnyKey
		if !access.Blind() && r.env.txn.ReadsCommitted() { // commits are held back on what later steps read
			access.Reads = access.Reads.Without(step.Unread)
		}
		if step.Effect == shardwire.Reads {
			access.Writes, access.Locks, access.Refers = "", "", ""
		}
		return access
	}
	if hash := r.turn(q.Row); hash != 0 {
		access.Row = shardwire.RowOf(q.Row.Key, hash)
	} else {
		access.Grip &^= shardwire.Pointed
	}
	access.Parents, access.Seized, access.Freed = r.namedRows(q.Parents), r.namedRows(q.Seized), r.namedRows(q.Freed)
	return access
}

// namedRows returns rows' names for the statement's parameters, or nil unless it has them all.
func (r *Run) namedRows(named []*plan.Turn) (rows []shardwire.Row) {
	for _, row := range named {
		hash := r.turn(row)
		if hash == 0 {
			return nil
		}
		rows = append(rows, shardwire.RowOf(row.Key, hash))
	}
	return rows
}

// effect returns the Effect to send with a step that may run on a branch. A read imports its snapshot and keeps it, so code that is to see
// later commits runs as a write does. One that pauses would then keep the transaction's other statements from its shard.
func (r *Run) effect(j *job, q *plan.Query, step *physical.Step) shardwire.Effect {
	if q.Rereads && !j.statement.Pauses && r.env.txn.ReadsCommitted() {
		return shardwire.Writes
	}
	return step.Effect
}

// accessFor is access with the keys that the step touches on this shard.
func (t target) accessFor(access shardwire.Access) shardwire.Access {
	if !access.Keys.All {
		access.Keys = t.keys
	}
	return access
}

// effect returns the Effect to send with a step. A branch shares other steps' snapshot only by holding back commits, which is worth it only for code that polls.
func (e *execution) effect(step *physical.Step) shardwire.Effect {
	_, explains := e.job.statement.Plan.Statement.(*plan.Explain) // which runs a step twice
	bars := func(s *physical.Step) bool { return s != step && !s.Blind && !step.Polls }
	if len(e.steps) == 1 || !step.Blind && !explains && !slices.ContainsFunc(e.steps, bars) {
		return e.run.effect(e.job, e.query, step)
	}
	return step.Effect
}
