package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A subquery takes the place of a table that is gathered, and its whole row is an anonymous record. Which tables
// those are is known only at the end. If the statement could tell, it is planned again with such rows cast back.

// takeAnyRow are the functions that go by a row's values and its fields' names alone.
var takeAnyRow = []string{"count", "row_to_json", "to_json", "to_jsonb", "json_agg", "jsonb_agg", "json_build_object", "jsonb_build_object"}

// ownRowCast is the Location of such a cast, which converts no text, and so needs no guard for the clock.
const ownRowCast = -2

// wholeRows are the places where a statement has the row of one table or view as a value.
type wholeRows struct {
	of    *catalog.Relation
	nodes []*pg.Node
	// typed says that the row's type matters in one of them.
	typed bool
}

// lostRows returns the rows whose type matters, and was lost in an earlier builder's Program.
func (b *builder) lostRows(earlier *builder) (found []*wholeRows) {
	bySource := map[*scope.Source]*wholeRows{}
	// A star in a list stands for columns, and so does a row whose field is taken.
	notValues, untyped := map[*pg.Node]bool{}, map[*pg.Node]bool{}
	tree.Walk(b.node, func(n *pg.Node) bool {
		for _, item := range slices.Concat([]*pg.Node{n.GetResTarget().GetVal()}, n.GetRowExpr().GetArgs(), n.GetList().GetItems()) {
			if item.GetColumnRef() != nil && tree.IsStar(item) {
				notValues[item] = true
			}
		}
		notValues[n.GetAIndirection().GetArg()], untyped[n.GetNullTest().GetArg()] = true, true
		if name := tree.Builtin(n); slices.Contains(takeAnyRow, name) && !b.isShadowed(b.path, name) {
			for _, arg := range n.GetFuncCall().Args {
				untyped[arg] = true
			}
		}
		source := b.bound.RowOf(n)
		if source == nil || notValues[n] {
			return true
		}
		if bySource[source] == nil {
			bySource[source] = &wholeRows{of: source.Relation}
			if i := slices.IndexFunc(b.views, func(v scope.View) bool { return v.Is(source) }); i >= 0 {
				bySource[source].of = b.views[i].Relation
			}
		}
		rows := bySource[source]
		if rows.of == nil || !earlier.losesRow(source, rows.of, slices.ContainsFunc(b.views, func(v scope.View) bool { return v.Holds(source) })) {
			return true
		}
		renamed := !slices.EqualFunc(source.Fields, rows.of.Columns, func(f scope.Field, c catalog.Column) bool { return f.Name == c.Name })
		if rows.nodes = append(rows.nodes, n); !rows.typed && (renamed || !untyped[n] || b.casts.all != nil) {
			rows.typed, found = true, append(found, rows)
		}
		return true
	})
	return found
}

// losesRow reports whether a builder that has ended may have put a subquery in the place of a source, which may be from another's tree.
func (b *builder) losesRow(s *scope.Source, r *catalog.Relation, inView bool) bool {
	if inView && b.check == "" { // no view was taken apart
		return false
	}
	return slices.Contains(b.replaced, s.Name) || inView && b.readsAsOwner || r.Kind == catalog.View && len(b.steps) > 1
}

// castRows gives rows their types. A cast alone would make a row of NULLs where an outer join has none.
func (b *builder) castRows(lost []*wholeRows) {
	for _, rows := range lost {
		b.castsRows = true
		for _, n := range rows.nodes {
			cast := tree.Cast(tree.Clone(n), rows.of.Schema, rows.of.Name)
			cast.GetTypeCast().Location = ownRowCast
			n.Node = tree.Expr("CASE WHEN $1 IS NOT DISTINCT FROM NULL THEN NULL ELSE $2 END", tree.Clone(n), cast).Node
		}
	}
}

// unnameRows changes those casts, in a step that is about to be printed, so that they need no more rights than the statement.
func (b *builder) unnameRows(node *pg.Node) *pg.Node {
	if !b.castsRows {
		return node
	}
	var casts []*pg.Node
	tree.Walk(node, func(n *pg.Node) bool {
		if n.GetTypeCast().GetLocation() == ownRowCast {
			casts = append(casts, n)
		}
		return true
	})
	for _, n := range casts {
		schema, name := tree.Name(n.GetTypeCast().TypeName.Names)
		if t := b.catalog.Type(nil, schema, name); t != nil && !b.mayName(schema) {
			n.Node = b.typeRow(n.GetTypeCast().Arg, t).Node
		}
	}
	return node
}
