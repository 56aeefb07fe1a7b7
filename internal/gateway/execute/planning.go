package execute

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// planningOf returns the options that say whether backends may keep the plans of a statement's parts.
func (r *Run) planningOf(s *Statement, q *plan.Query) shardwire.Options {
	switch {
	case q.Unread: // PostgreSQL goes on using a prepared statement that is deallocated while it is planned
		return shardwire.Once
	case !s.Unprepared:
		return 0
	case !q.Access.Blind() && slices.ContainsFunc(q.Reached, r.isPartitioned):
		// A plan for all values locks every partition, and grows with their number. A plain INSERT finds its partition as it runs.
		return shardwire.Once
	}
	return shardwire.Unprepared
}

func (r *Run) isPartitioned(oid uint32) bool {
	table := r.env.Catalog.RelationByOID(oid)
	return table != nil && table.Partitioned
}
