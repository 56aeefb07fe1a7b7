package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// locksPair reports whether a statement is one query that locks both of its two distributed tables.
func locksPair(bound *scope.Statement) bool {
	return len(bound.Queries) == 1 && len(bound.Root.Sources) == 2 &&
		!slices.ContainsFunc(bound.Root.Sources, func(t *scope.Source) bool { return !t.Locked || t.Key() == nil })
}

// lockJoined has the query that gathers a locked table's rows lock them. That needs it to find just the rows that the
// statement returns, so it reports false unless all of a plain join of two tables is read, and they meet only by equalities.
func (b *builder) lockJoined(bound *scope.Statement, table *scope.Source, rows *pg.SelectStmt) bool {
	q := table.Query
	s := q.Select
	// A strategy that has moved the clause to another query has taken the conditions too.
	if !locksPair(bound) || s.GetLockingClause() == nil || tree.IsLimited(s) || s.SortClause != nil || skipsLocked(s) || !b.traits(q.Node()).silent() {
		return false
	}
	matches := slices.DeleteFunc(bound.Matches(table), func(m scope.Match) bool { return m.Indirect })
	explained := len(matches)
	for _, t := range q.Sources {
		if t.Padded() || t.Node.GetRangeTableSample() != nil {
			return false
		}
		explained += len(slices.DeleteFunc(b.filters(bound, t), func(f scope.Filter) bool { return !f.Direct() }))
	}
	if len(matches) == 0 || explained != len(q.Conditions) {
		return false
	}
	rows.WhereClause = tree.And(rows.WhereClause, among(table, matches, b.filter(bound, matches[0].Other.Source)))
	for _, n := range s.LockingClause {
		own := tree.Clone(n)
		clause := own.GetLockingClause()
		if clause.LockedRels == nil || slices.ContainsFunc(clause.LockedRels, func(n *pg.Node) bool { return n.GetRangeVar().Relname == table.Name }) {
			clause.LockedRels, rows.LockingClause = nil, append(rows.LockingClause, own)
		}
	}
	return true
}
