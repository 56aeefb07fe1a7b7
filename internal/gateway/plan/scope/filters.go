package scope

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Filter is a condition that can be applied to a table before anything else.
type Filter struct {
	// Expr is a copy, in the table's own names.
	Expr *pg.Node
	// Level is the query that has the condition.
	Level *Query
	// whole is the condition, if it is in the table's own query and Expr says all that it does.
	whole *Condition
}

// Direct reports whether the table's own query has just this condition.
func (f Filter) Direct() bool { return f.whole != nil }

// Filters returns those of a table. They come from its own query, and from those that have it in FROM.
func (s *Statement) Filters(table *Source) (filters []Filter) {
	for source := table; source != nil; source = source.enclosing() {
		q := source.Query
		for i, condition := range q.Conditions {
			if !condition.drops(q, source) || source.paddedBelow(condition.join) {
				continue
			}
			f := Filter{Expr: s.InNamesOf(table, q, condition.Expr), Level: q}
			if f.Expr == nil {
				f.Expr = s.implied(table, q, condition.Expr)
			} else if source == table {
				f.whole = &q.Conditions[i]
			}
			if f.Expr != nil {
				filters = append(filters, f)
			}
		}
	}
	return filters
}

// enclosing returns the subquery in FROM that has s in its own FROM, if PostgreSQL would move conditions from there to s.
func (s *Source) enclosing() *Source {
	q := s.Query
	if q.Parent == nil || q.Select == nil || s.Locked || s.Padded() || q.Select.LimitOption > pg.LimitOption_LIMIT_OPTION_DEFAULT {
		return nil
	}
	if i := slices.IndexFunc(q.Parent.Sources, func(outer *Source) bool { return outer.Subquery == q }); i >= 0 {
		return q.Parent.Sources[i]
	}
	return nil
}

// Padded reports whether an outer join in its own query can put NULLs in a source's place.
func (s *Source) Padded() bool { return s.paddedBelow(nil) }

// Origin returns the table's column that c repeats, if leaving out rows by either has the same effect. Otherwise it returns nil.
func (c *Column) Origin() *Column {
	for c != nil && c.Definition == nil {
		o := c.output
		if o == nil || c.Source.Subquery == nil || !o.sifts || len(o.Inner) != 1 || o.Inner[0].Source.enclosing() != c.Source {
			return nil
		}
		c = o.Inner[0]
	}
	return c
}

// InNamesOf returns a copy of one of q's expressions for a query that has only the table, or nil if it uses anything else.
func (s *Statement) InNamesOf(table *Source, q *Query, expr *pg.Node) *pg.Node {
	var names []string
	foreign := tree.Any(expr, func(n *pg.Node) bool {
		if n.GetColumnRef() == nil {
			return n.GetSelectStmt() != nil
		}
		c := s.Columns[n.GetColumnRef()]
		origin := c.Origin()
		if origin == nil || origin.Source != table || c.Source.Query != q {
			return true
		}
		names = append(names, table.NameOf(origin))
		return false
	})
	if foreign || names == nil && q != table.Query {
		return nil
	}
	expr = tree.Clone(expr)
	tree.Walk(expr, func(n *pg.Node) bool {
		if ref := n.GetColumnRef(); ref != nil {
			ref.Fields, names = tree.Names(table.Name, names[0]), names[1:]
		}
		return true
	})
	return expr
}

// implied returns what a condition on several sources says about one table, or nil.
func (s *Statement) implied(table *Source, q *Query, condition *pg.Node) *pg.Node {
	if condition.GetBoolExpr().GetBoolop() != pg.BoolExprType_OR_EXPR {
		return s.withinSeries(table, q, condition.GetAExpr())
	}
	var implied *pg.Node
	for _, arm := range condition.GetBoolExpr().Args {
		var own *pg.Node
		for _, part := range tree.Conjuncts(arm) {
			own = tree.And(own, s.InNamesOf(table, q, part))
		}
		switch or := implied.GetBoolExpr(); {
		case own == nil:
			return nil
		case implied == nil:
			implied = own
		case or.GetBoolop() == pg.BoolExprType_OR_EXPR: // as the parser would have it
			or.Args = append(or.Args, own)
		default:
			implied = tree.Expr("$1 OR $2", implied, own)
		}
	}
	return implied
}

// seriesBounds has, for each comparison, what follows for its left side and for its right one.
var seriesBounds = map[string][2]string{
	"=":  {"$1 IN (SELECT $2)", "$1 IN (SELECT $2)"},
	"<":  {"$1 < (SELECT pg_catalog.max($2))", "$1 > (SELECT pg_catalog.min($2))"},
	"<=": {"$1 <= (SELECT pg_catalog.max($2))", "$1 >= (SELECT pg_catalog.min($2))"},
	">":  {"$1 > (SELECT pg_catalog.min($2))", "$1 < (SELECT pg_catalog.max($2))"},
	">=": {"$1 >= (SELECT pg_catalog.min($2))", "$1 <= (SELECT pg_catalog.max($2))"},
}

// withinSeries is implied for the comparison of a time or number with those of generate_series, as reports use for their periods.
func (s *Statement) withinSeries(table *Source, q *Query, e *pg.A_Expr) *pg.Node {
	schema, operator := tree.Name(e.GetName())
	forms, known := seriesBounds[operator]
	if !known || schema != "" || e.Kind != pg.A_Expr_Kind_AEXPR_OP || e.Lexpr == nil || s.HasOverloads() {
		return nil
	}
	sides := [2]*pg.Node{e.Lexpr, e.Rexpr}
	for i, side := range sides {
		series, c := s.seriesOf(q, sides[1-i]), s.Column(side)
		if series == nil || c == nil || !slices.Contains([]shardkey.Family{shardkey.Number, shardkey.LocalTime, shardkey.Instant}, c.Type.Family()) {
			continue
		}
		if own := s.InNamesOf(table, q, side); own != nil {
			bound := tree.Expr(forms[i], own, tree.Clone(sides[1-i]))
			tree.Each(bound, func(sub *pg.SelectStmt) { sub.FromClause = []*pg.Node{tree.Clone(series.Node)} })
			return bound
		}
	}
	return nil
}

// seriesOf returns the call of generate_series in q's FROM that is all that an expression uses, or nil.
func (s *Statement) seriesOf(q *Query, expr *pg.Node) (series *Source) {
	usesOther := tree.Any(expr, func(n *pg.Node) bool {
		c := s.Columns[n.GetColumnRef()]
		if c != nil && series == nil {
			series = c.Source
		}
		return n.GetSubLink() != nil || n.GetColumnRef() != nil && (c == nil || c.Source != series)
	})
	if usesOther || series == nil || series.Query != q || series.Padded() {
		return nil
	}
	calls := series.Node.GetRangeFunction().GetFunctions()
	if len(calls) != 1 || tree.Builtin(calls[0].GetList().Items[0]) != "generate_series" ||
		tree.Any(series.Node, func(n *pg.Node) bool { return n.GetColumnRef() != nil || n.GetSubLink() != nil }) {
		return nil
	}
	return series
}
