package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// PostgreSQL computes a row, writes it, and goes on to the next. So a volatile function sees the rows that its statement
// has written so far. In a step before the write it would see none, and among rows that shards take side by side only some.

var errOwnRows = sqlerr.Unsupported("Write one row, or the rows of one shard key, at a time. If the function need not see them, declare it STABLE.",
	"across shards, a volatile function in this write would not see the rows before its own")

// checkOwnRows refuses a write of several rows if an earlier step calls such a function for each of its own.
func (b *builder) checkOwnRows(node *pg.Node) error {
	if !slices.ContainsFunc(b.steps, func(s *physical.Step) bool { return b.rereads[s] != nil }) {
		return nil
	}
	bound, err := b.bind(node)
	if err != nil || bound.Root.Target.Relation == nil || b.writesOneRow(bound) {
		return err
	}
	write := b.newFootprint()
	write.addWrite(b.written(bound.Root.Target))
	for _, step := range b.steps {
		if calls := b.rereads[step]; calls != nil && calls.takesTurnsWith(write) {
			return errOwnRows
		}
	}
	return nil
}

// takesTurnsWith reports whether functions use a table that a write changes, or change one that its BEFORE triggers use.
func (f *footprint) takesTurnsWith(write *footprint) bool {
	return f.used.meets(write.changed) || f.changed.meets(write.used)
}

// footprintOfRows returns that of the volatile functions in a step, or nil if it has one row or they use no table.
func (b *builder) footprintOfRows(bound *scope.Statement) *footprint {
	var single []*pg.SubLink
	for _, q := range bound.Queries {
		if runsOnce(q) {
			single = append(single, q.Link)
		}
	}
	if f := b.footprintForEachRow(bound.Root.Node(), single...); len(f.used) > 0 && !b.isOneRow(bound.Root) {
		return f
	}
	return nil
}

// runsOnce reports whether PostgreSQL runs a subquery to its end for the first row that needs it, and never again.
func runsOnce(q *scope.Query) bool {
	kind := q.Link.GetSubLinkType()
	return !q.Dependent && (kind == pg.SubLinkType_EXPR_SUBLINK || kind == pg.SubLinkType_ARRAY_SUBLINK)
}

// isOneRow reports whether a query makes a single row out of no table.
func (s source) isOneRow(q *scope.Query) bool {
	return q.Operands == nil && len(q.Select.ValuesLists) <= 1 && !s.returnsSets(q.Select.TargetList) &&
		!slices.ContainsFunc(q.Sources, func(from *scope.Source) bool { return from.Subquery == nil || !s.isOneRow(from.Subquery) })
}

// writesOneRow reports whether a write is sure to change no more.
func (b *builder) writesOneRow(bound *scope.Statement) bool {
	switch q := bound.Root; {
	case q.Write.GetInsertStmt() != nil:
		return q.Operands == nil || b.givesOneRow(bound, q.Operands[0])
	case q.Write.GetMergeStmt() != nil && !hasMergeClause(q, pg.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE):
		return !slices.ContainsFunc(q.Sources, func(from *scope.Source) bool { return from != q.Target && !b.hasOneRow(bound, from) })
	default:
		return b.hasOneRow(bound, q.Target)
	}
}

// givesOneRow reports whether a query is sure to give no more.
func (b *builder) givesOneRow(bound *scope.Statement, q *scope.Query) bool {
	if q.Operands != nil || len(q.Select.ValuesLists) > 1 || b.returnsSets(q.Select.TargetList) {
		return false
	}
	return q.Aggregated() && q.Select.GroupClause == nil || !slices.ContainsFunc(q.Sources, func(from *scope.Source) bool { return !b.hasOneRow(bound, from) })
}

// hasOneRow is the same for an item of FROM. A table's row must be named by a unique key.
func (b *builder) hasOneRow(bound *scope.Statement, from *scope.Source) bool {
	if from.Subquery != nil {
		return rowLimit(from.Subquery) <= 1 && !locksRows(from.Subquery) || b.givesOneRow(bound, from.Subquery)
	}
	if from.Relation == nil {
		return false
	}
	var known []string
	for c, pins := range b.pins(bound) {
		if c.Source == from && c.Definition != nil && len(pins) == 1 && !pins[0].Array {
			if v, _ := b.value(pins[0].Expr); b.listOf(v.Param) == nil {
				known = append(known, c.Definition.Name)
			}
		}
	}
	return !b.hasHeirs(from.Relation) && slices.ContainsFunc(from.Relation.Unique, func(u catalog.Unique) bool {
		return u.Exact && !slices.ContainsFunc(u.Columns, func(name string) bool { return !slices.Contains(known, name) })
	})
}

// feedsOwnWrite reports whether a subquery of a write has such a function, which then has to stay in the write's own step.
func (b *builder) feedsOwnWrite(bound *scope.Statement, q *scope.Query) bool {
	target := bound.Root.Target
	if target == nil || target.Relation == nil || q.Link != nil {
		return false
	}
	calls, write := b.footprintForEachRow(q.Node()), b.newFootprint()
	if len(calls.used) == 0 {
		return false
	}
	write.addWrite(b.written(target))
	return calls.takesTurnsWith(write)
}

// needsRowOrder reports whether the values of an INSERT must be computed one row after another.
func (a *analysis) needsRowOrder(q *scope.Query) bool {
	rows := q.Write.GetInsertStmt().GetSelectStmt()
	t := a.traits(rows)
	return t.userCode && (t.shows() || t.effects.Draws || a.seesOwnRows(q.Target.Relation, rows)) || a.callsAfterDealing(q) || a.notifiesInRuns(q)
}

var errCallsOutOfOrder = sqlerr.Unsupported("Insert one row at a time, or call the function in a trigger.",
	"across shards, a volatile function in RETURNING or ON CONFLICT would not run in the order of the rows")

// callsAfterDealing reports whether shards would run such a function for their own rows of an INSERT, and its calls could tell their order.
func (a *analysis) callsAfterDealing(q *scope.Query) bool {
	insert, r := q.Write.GetInsertStmt(), q.Target.Relation
	conflict := insert.GetOnConflictClause()
	late := pg.MakeListNode(slices.Concat(insert.ReturningList, conflict.GetTargetList(), tree.Conjuncts(conflict.GetWhereClause())))
	t := a.traits(late)
	return r.Kind == catalog.Distributed && t.effects.Calls && (t.writes || a.seesOwnRows(r, late))
}
