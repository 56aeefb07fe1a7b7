package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// narrower finds a condition that the needed rows of a gathered table pass.
//
// Rows are few if the condition names their key, or matches them with few rows of another table.
// So one account's orders can be joined with their items, however many other items there are.
type narrower struct {
	*builder
	bound    *scope.Statement
	gathered *scope.Source
	seen     map[*scope.Source]bool
	// guesses takes the rows of any other table that has a condition for few.
	guesses bool
}

// narrow returns the condition, and says whether it pays only if a guess is right.
func (b *builder) narrow(bound *scope.Statement, table *scope.Source) (condition *pg.Node, guessed bool) {
	condition, few := narrower{b, bound, table, map[*scope.Source]bool{}, false}.condition(table)
	if few || b.caller.Method != Hopeful || b.effect != shardwire.Reads || table.Key() == nil {
		return condition, false
	}
	return narrower{b, bound, table, map[*scope.Source]bool{}, true}.condition(table)
}

func (n narrower) condition(table *scope.Source) (condition *pg.Node, few bool) {
	n.seen[table] = true
	condition = tree.And(slices.DeleteFunc(n.bound.Filters(table), func(filter *pg.Node) bool { return !n.traits(filter).movable() })...)
	if n.guesses && table != n.gathered && condition != nil || n.namesKey(table, condition) {
		return condition, true
	}
	matches := n.bound.Matches(table)
	for _, m := range matches {
		other := m.Other.Source
		if other.Subquery != nil {
			if in := amongLimited(table, matches, other); in != nil {
				return tree.And(condition, in), true
			}
			continue
		}
		if n.seen[other] || other.Node.GetRangeTableSample() != nil || n.mayRecheck(other, n.gathered) {
			continue
		}
		values := tree.Query(nil, tree.Clone(other.Node))
		if values.WhereClause, few = n.condition(other); !few {
			continue
		}
		if other.Node.GetRangeSubselect() != nil {
			values.WhereClause = nil // it is gathered already, under that very condition
		}
		return tree.And(condition, among(table, slices.DeleteFunc(matches, func(same scope.Match) bool { return same.Other.Source != other }), values)), true
	}
	return condition, false
}

// among says that a row of a table has all its matches with one row of a query.
func among(table *scope.Source, matches []scope.Match, values *pg.SelectStmt) *pg.Node {
	for _, m := range matches {
		values.TargetList = append(values.TargetList, tree.Target("", tree.Ref(m.Other.Source.Name, m.Other.Source.NameOf(m.Other))))
	}
	return ownColumnsIn(table, matches, values)
}

// amongLimited is among for a subquery with LIMIT whose rows have been gathered, as ORMs write to fetch one
// row with its relations. It takes all the gathered rows, of which the subquery keeps some. It may return nil.
func amongLimited(table *scope.Source, matches []scope.Match, limited *scope.Source) *pg.Node {
	s := limited.Subquery.Select
	if !tree.IsLimited(s) || limited.Open || len(s.TargetList) != len(limited.Fields) ||
		len(s.FromClause) != 1 || s.FromClause[0].GetRangeVar().GetSchemaname() != scope.InputSchema {
		return nil
	}
	input, values := s.FromClause[0].GetRangeVar().Relname, tree.Query(nil, tree.Clone(s.FromClause[0]))
	var used []scope.Match
	for _, m := range matches {
		if m.Other.Source != limited {
			continue
		}
		at := slices.IndexFunc(limited.Fields, func(f scope.Field) bool { return f.Column == m.Other })
		output := s.TargetList[at].GetResTarget().Val
		if name := output.GetColumnRef().GetFields(); len(name) == 2 && name[0].GetString_().GetSval() == input && name[1].GetString_() != nil {
			used = append(used, m)
			values.TargetList = append(values.TargetList, tree.Target("", tree.Clone(output)))
		}
	}
	if used == nil {
		return nil
	}
	return ownColumnsIn(table, used, values)
}

func ownColumnsIn(table *scope.Source, matches []scope.Match, values *pg.SelectStmt) *pg.Node {
	in := tree.Expr("ROW() IN (SELECT)")
	link := in.GetSubLink()
	row := link.Testexpr.GetRowExpr()
	for _, m := range matches {
		row.Args = append(row.Args, tree.Ref(table.Name, table.NameOf(m.Own)))
	}
	if link.Subselect = tree.Node(values); len(matches) == 1 {
		link.Testexpr = row.Args[0]
	}
	return in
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
