package execute

import (
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// access returns what to tell a shard about one step of q, but for the keys.
func (r *Run) access(q *plan.Query, step *physical.Step) shardwire.Access {
	access := q.Access
	if step != q.Whole {
		access.Pointed, access.Blind, access.Steady = false, access.Blind || step.Blind, step.Steady
		access.Keys.All = access.Keys.All || step.AnyKey
		if !access.Blind && r.env.Txn.ReadsCommitted() { // commits are held back on what later steps read
			access.Reads &^= step.Unread
		}
		if step.Effect == shardwire.Reads {
			access.Writes, access.Locks, access.Refers = 0, 0, 0
		}
		return access
	}
	if hash := r.turn(q.Row); hash != 0 {
		access.Row = shardwire.RowOf(q.Row.Key, hash)
	} else {
		access.Pointed = false
	}
	access.Parents = r.parents(q)
	return access
}

// parents returns Access.Parents for the statement's parameters.
func (r *Run) parents(q *plan.Query) (rows []shardwire.Row) {
	for _, parent := range q.Parents {
		hash := r.turn(parent)
		if hash == 0 {
			return nil
		}
		rows = append(rows, shardwire.RowOf(parent.Key, hash))
	}
	return rows
}

// effect returns the Effect to send with a step that may run on a branch. A read imports its snapshot and keeps it, so code that is to see
// later commits runs as a write does. One that pauses would then keep the transaction's other statements from its shard.
func (r *Run) effect(j *job, q *plan.Query, step *physical.Step) shardwire.Effect {
	if q.Rereads && !j.statement.Pauses && r.env.Txn.ReadsCommitted() {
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
