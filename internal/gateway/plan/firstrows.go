package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// The first rows of a join come from the first rows of the table that it is ordered by. So a query
// with a LIMIT is run on only some of those, and on their partners, and on more if it comes up short.

// onFirstRows is the strategy of a physical.FirstRows.
func (b *builder) onFirstRows(bound *scope.Statement) (fragment, error) {
	q := bound.Root
	limit, offset, counted := b.rowCounts(q.Select)
	if !counted || limit.Null || !passesRowsOn(q) || bound.CTEs != nil || !b.traits(q.Select).silent() || !b.gathersTable(bound) {
		return fragment{}, errUnfit
	}
	for _, table := range bound.Tables {
		order, ordered := orderBy(bound, table)
		if !ordered || !b.mayLead(bound, table) {
			continue
		}
		before := b.draft
		in, err := b.gatherFirst(bound, table, order)
		if err != nil {
			return fragment{}, err
		}
		b.leading = table
		defer func() { b.leading = nil }()
		err = b.supplyPlace(place{bound: bound}, q)
		b.guessFew(before)
		return fragment{node: q.Node(), first: &physical.FirstRows{Leading: in.step, Limit: limit, Offset: offset}}, err
	}
	return fragment{}, errUnfit
}

// wantsFirstRows reports whether that strategy is worth a look.
func (b *builder) wantsFirstRows() bool {
	s := b.node.GetSelectStmt()
	return b.caller.Method == Hopeful && b.reachesFar() && b.effect == shardwire.Reads && len(b.bound.Tables) > 1 &&
		s.GetLimitCount() != nil && s.LimitOption == pg.LimitOption_LIMIT_OPTION_COUNT
}

// passesRowsOn reports whether what a query makes of one row of its FROM does not depend on the others.
func passesRowsOn(q *scope.Query) bool {
	return !q.Aggregated() && !q.Unsure && q.Windows == nil && q.Select.DistinctClause == nil && q.Operands == nil
}

// gathersTable reports whether a query would otherwise need a distributed table on other shards than its own.
func (b *builder) gathersTable(bound *scope.Statement) bool {
	p, _ := b.choosePartition(bound, bound.Root.Partitions())
	return slices.ContainsFunc(bound.Tables, func(t *scope.Source) bool { return isDistributed(t) && !p.Covers(t) })
}

// joined reports whether each row of the statement's query has one of a table's.
func joined(table *scope.Source) bool {
	for s := table; !s.Padded(); {
		q := s.Query
		if q.Parent == nil {
			return true
		}
		i := slices.IndexFunc(q.Parent.Sources, func(outer *scope.Source) bool { return outer.Subquery == q })
		if i < 0 || q.Dependent || !passesRowsOn(q) || tree.IsLimited(q.Select) || q.Select.SortClause != nil {
			break
		}
		s = q.Parent.Sources[i]
	}
	return false
}

// mayLead reports whether a table has many rows, most of which are likely to be in the result.
func (b *builder) mayLead(bound *scope.Statement, table *scope.Source) bool {
	selects := func(other *scope.Source) bool {
		return other != table && joined(other) && b.filter(bound, other) != nil
	}
	return isDistributed(table) && joined(table) && table.System == nil && !b.namesKey(table, b.filter(bound, table)) && !slices.ContainsFunc(bound.Tables, selects)
}

// orderBy returns the statement's ORDER BY for one table alone. Others may only break ties of its primary key.
func orderBy(bound *scope.Statement, table *scope.Source) (order []*pg.Node, ok bool) {
	q := bound.Root
	var named []string
	for _, item := range q.Select.SortClause {
		by, expr := tree.Clone(item), q.Expr(item.GetSortBy().Node)
		if expr == nil {
			return nil, false
		}
		c := bound.Columns[expr.GetColumnRef()].Origin()
		if c == nil || c.Source != table {
			r := table.Relation
			return order, r != nil && (r.Partitioned || !r.HasHeirs()) && slices.ContainsFunc(r.Unique, func(u catalog.Unique) bool {
				return u.Primary && u.Exact && !slices.ContainsFunc(u.Columns, func(name string) bool { return !slices.Contains(named, name) })
			})
		}
		by.GetSortBy().Node = tree.Ref(table.Name, table.NameOf(c))
		if order = append(order, by); by.GetSortBy().UseOp == nil {
			named = append(named, c.Definition.Name)
		}
	}
	return order, true
}

// gatherFirst puts a table's first rows in its place.
func (b *builder) gatherFirst(bound *scope.Statement, table *scope.Source, order []*pg.Node) (input, error) {
	first := func(rows *pg.SelectStmt) *pg.Node {
		rows.SortClause, rows.LimitOption = order, pg.LimitOption_LIMIT_OPTION_COUNT
		rows.LimitCount = tree.Expr("$1::pg_catalog.int8", b.param(physical.Arg{Source: physical.Candidates}))
		return tree.Clone(tree.Node(rows))
	}
	each, err := b.receive(b.newName(), fragment{node: first(b.rowsOf(bound, table)), scattered: true, step: physical.Step{Route: b.routeTo(bound, table)}})
	if err != nil {
		return input{}, err
	}
	all := tree.Query([]*pg.Node{tree.Target("", tree.Star(table.Name))}, tree.Subquery(each.query(len(each.columns)), table.Name))
	in, err := b.receive(b.newName(), fragment{node: first(all)})
	if err == nil {
		b.putInPlace(table, in)
	}
	return in, err
}
