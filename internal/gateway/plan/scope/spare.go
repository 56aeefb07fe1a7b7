package scope

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Spare is the parts of a statement that use a table's columns, and that it can do without once the table is gathered.
type Spare struct {
	conditions []*Condition
	// items are in the select list of a subquery, such as a view, and nothing reads them.
	items []*pg.ResTarget
}

// Spare returns those of a table whose rows have passed some of its filters.
func (s *Statement) Spare(table *Source, passed []Filter) (spare Spare) {
	q, outer := table.Query, table.enclosing()
	if q.Unsure || table.Relation == nil {
		return spare
	}
	for _, f := range passed {
		if f.Direct() {
			spare.conditions = append(spare.conditions, f.whole)
		}
	}
	// An item that is not read still takes the right to its column.
	if outer == nil || table.Relation.ColumnGrants || outer.Query.Unsure || !q.hasIndependentItems() {
		return spare
	}
	for i, item := range q.Select.TargetList {
		if c := s.Columns[item.GetResTarget().Val.GetColumnRef()]; c != nil && c.Source == table && !outer.Fields[i].Column.Used {
			spare.items = append(spare.items, item.GetResTarget())
		}
	}
	return spare
}

// hasIndependentItems reports whether each item of the select list is one column, and decides nothing else.
func (q *Query) hasIndependentItems() bool {
	s := q.Select
	return !q.Aggregated() && s.DistinctClause == nil && s.SortClause == nil && len(s.TargetList) == len(q.Outputs) &&
		!slices.ContainsFunc(s.TargetList, func(item *pg.Node) bool { return tree.IsStar(item.GetResTarget().Val) })
}

// Needed returns the fields that the rest of the statement uses of a table.
func (s *Statement) Needed(table *Source, spare Spare) (fields []Field) {
	uses := map[*Column]int{}
	discount := func(ref *pg.ColumnRef) { uses[s.Columns[ref]]-- }
	for _, condition := range spare.conditions {
		tree.Each(condition.Expr, discount)
	}
	for _, item := range spare.items {
		tree.Each(item, discount)
	}
	for _, c := range s.Columns {
		if _, spared := uses[c]; spared {
			uses[c]++
		}
	}
	for _, field := range table.Fields {
		if others, spared := uses[field.Column]; field.Column.Used && (!spared || others > 0 || field.Column.inRow) {
			fields = append(fields, field)
		}
	}
	return fields
}

// Remove takes them out of the tree. The model keeps them.
func (s Spare) Remove() {
	for _, condition := range s.conditions {
		node := condition.Expr
		condition.Expr, node.Node = tree.Detach(node), tree.Expr("true").Node
	}
	for _, item := range s.items {
		item.Name, item.Val = tree.ColumnName(item), tree.Expr("NULL")
	}
}
