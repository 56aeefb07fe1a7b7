package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
)

// narrow returns, for the sake of a table that is gathered, a condition that the needed rows of that or another table pass, and says whether only a few do.
//
// Rows are few if the condition names their key, or matches them with few rows of another table.
// So one account's orders can be joined with their items, however many other items there are. The
// planner has no statistics, and matching with a table that might be large could cost more than it saves.
func (b *builder) narrow(bound *scope.Statement, table, gathered *scope.Source, seen map[*scope.Source]bool) (condition *pg.Node, few bool) {
	seen[table] = true
	condition = tree.And(slices.DeleteFunc(bound.Filters(table), func(n *pg.Node) bool { return !b.traits(n).movable() })...)
	if b.namesKey(table, condition) {
		return condition, true
	}
	for _, m := range bound.Matches(table) {
		other := m.Other.Source
		if seen[other] || other.Node.GetRangeTableSample() != nil || b.mayRecheck(other, gathered) {
			continue
		}
		values := tree.Query([]*pg.Node{tree.Target("", tree.Ref(other.Name, other.NameOf(m.Other)))}, tree.Clone(other.Node))
		if values.WhereClause, few = b.narrow(bound, other, gathered, seen); !few {
			continue
		}
		if other.Node.GetRangeSubselect() != nil {
			values.WhereClause = nil // it is gathered already, under that very condition
		}
		match := tree.Expr("$1 IN (SELECT)", tree.Ref(table.Name, table.NameOf(m.Own)))
		match.GetSubLink().Subselect = tree.Node(values)
		return tree.And(condition, match), true
	}
	return condition, false
}

// mayRecheck reports whether a newer version of a row of one table may look for other rows in a second. At READ COMMITTED
// a row that was waited for keeps the rows that it was joined with, but its subqueries run again.
func (b *builder) mayRecheck(changing, table *scope.Source) bool {
	return b.caller.ReadsCommitted && (changing.Locked || changing == changing.Query.Target) && table.Query != changing.Query
}

// namesKey reports whether a condition on one table gives values for its shard key or for a unique column.
func (b *builder) namesKey(table *scope.Source, condition *pg.Node) bool {
	alone := tree.Query(nil, tree.Table(table.Table))
	alone.WhereClause = condition
	bound, err := b.bind(tree.Node(alone))
	if err != nil || table.Relation == nil {
		return false
	}
	for c := range b.pins(bound) {
		if c == c.Source.Key() || slices.ContainsFunc(table.Relation.Unique, func(u catalog.Unique) bool { return slices.Equal(u.Columns, []string{c.Definition.Name}) }) {
			return true
		}
	}
	return false
}
