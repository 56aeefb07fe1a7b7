package plan

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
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
	// renamed says that an alias gives the columns other names.
	renamed bool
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
		rows.renamed = !slices.EqualFunc(source.Fields, rows.of.Columns, func(f scope.Field, c catalog.Column) bool { return f.Name == c.Name })
		if rows.nodes = append(rows.nodes, n); !rows.typed && (rows.renamed || !untyped[n] || b.casts.all != nil) {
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
func (b *builder) castRows(lost []*wholeRows) error {
	for _, rows := range lost {
		if !b.mayCast(rows.of) {
			if rows.renamed || b.asksRowType(rows.of) {
				return sqlerr.Unsupported("Grant the role USAGE on the schemas of the table and of its columns' types.",
					"a row of %s would lose its type on the way between shards, because this role may not name it", rows.of.Name)
			}
			continue
		}
		b.castsRows = true
		for _, n := range rows.nodes {
			cast := tree.Cast(tree.Clone(n), rows.of.Schema, rows.of.Name)
			cast.GetTypeCast().Location = ownRowCast
			n.Node = tree.Expr("CASE WHEN $1 IS NOT DISTINCT FROM NULL THEN NULL ELSE $2 END", tree.Clone(n), cast).Node
		}
	}
	return nil
}

// mayCast reports whether the caller may name a row's type, and those of its domains that the cast must not check.
func (b *builder) mayCast(r *catalog.Relation) bool {
	return b.mayName(r.Schema, r.Name) && !slices.ContainsFunc(r.Columns, func(c catalog.Column) bool {
		return c.Type != c.Base.OID && b.recheckShows(c.Type) && !b.mayAssemble(c.Type)
	})
}

// openTypes are the parameters that take an anonymous row as it is: record, "any", anyelement, anyarray and their kin.
var openTypes = []uint32{pgtype.RecordOID, pgtype.RecordArrayOID, 2276, 2277, 2283, 2776, 5077, 5078, 5079}

// asksRowType reports whether anything in the statement could tell a row of r from an anonymous one with the same fields.
func (b *builder) asksRowType(r *catalog.Relation) bool {
	takes := func(f *catalog.Function, wanted func(uint32) bool) bool {
		return slices.ContainsFunc(f.Arguments, func(a catalog.Argument) bool { return wanted(a.Type) })
	}
	isRow := func(oid uint32) bool {
		t := b.catalog.TypeByOID(oid)
		return t != nil && t.Schema == r.Schema && t.Name == r.Name
	}
	isOpen := func(oid uint32) bool { return slices.Contains(openTypes, oid) }
	return slices.ContainsFunc(b.casts.all, func(f *catalog.Function) bool { return takes(f, isRow) }) || tree.Any(b.node, func(n *pg.Node) bool {
		name := tree.Builtin(n)
		return name == "pg_typeof" || strings.Contains(name, "populate_record") ||
			slices.ContainsFunc(b.userFunctions(n), func(f *catalog.Function) bool { return takes(f, isOpen) })
	})
}
