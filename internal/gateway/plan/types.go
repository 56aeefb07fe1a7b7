package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

var builtinTypes = catalog.BuiltinTypes

// castTo casts to a type without its modifier or domain, which an assignment then applies with its stricter rules.
func (s source) castTo(expr *pg.Node, oid uint32) (*pg.Node, error) {
	oid = s.catalog.BaseType(oid)
	name := s.catalog.TypeName(oid)
	if name.Name == "" {
		return nil, sqlerr.Unsupported("Select the fields of an anonymous row one by one, or cast the value to text or jsonb.",
			"values of the type with OID %d cannot be passed between shards", oid)
	}
	return tree.Cast(expr, name.Schema, name.Name), nil
}

// castFor is castUncut for a column's new value. An interval's fields stay, since they say how a literal is read: '3' may be three days.
func (s source) castFor(expr *pg.Node, c *catalog.Column) (*pg.Node, error) {
	const allFields = 0x7FFF
	cast, err := s.castUncut(expr, c.Type)
	if fields := c.Base.Modifier >> 16; err == nil && c.Base.OID == pgtype.IntervalOID && fields > 0 && fields != allFields {
		cast.GetTypeCast().TypeName.Typmods = []*pg.Node{pg.MakeAConstIntNode(int64(fields), 0)}
	}
	return cast, err
}

// castUncut stands in for an assignment. Where a cast would cut the parts of a value that are too long,
// it casts to a type without lengths, or else has a function assign the value.
func (s source) castUncut(expr *pg.Node, oid uint32) (*pg.Node, error) {
	bare, cuts := s.catalog.CutsElements(oid)
	switch {
	case bare != 0:
		return s.castTo(expr, bare)
	case cuts && s.hasOwnType(expr):
		return s.assign(expr, oid)
	case expr.GetRowExpr() == nil || !s.hasCutFields(oid):
		return s.castTo(expr, oid)
	}
	row, t := expr.GetRowExpr(), s.catalog.TypeByOID(s.catalog.BaseType(oid))
	if slices.ContainsFunc(row.Args, tree.IsStar) {
		return s.assign(expr, oid)
	}
	if len(row.Args) != len(t.Fields) {
		return s.castTo(expr, oid)
	}
	typed, spells := tree.Expr("ROW()"), false
	for i, field := range row.Args {
		spells = spells || tree.IsUntyped(field) && t.Fields[i] == pgtype.IntervalOID && !field.GetAConst().GetIsnull()
		if !tree.IsUntyped(field) {
			var err error
			if field, err = s.castUncut(field, t.Fields[i]); err != nil {
				return nil, err
			}
		}
		typed.GetRowExpr().Args = append(typed.GetRowExpr().Args, field)
	}
	if spells { // only the input function knows that '3' may be three hours
		return s.castTo(tree.Expr("sluice.spell($1)", typed), oid)
	}
	return s.assign(typed, oid)
}

// hasOwnType reports whether an expression has its type wherever it stands. Only a Program's steps have all their parameters declared.
func (s source) hasOwnType(expr *pg.Node) bool {
	return !tree.IsUntyped(expr) && (s.spreads || expr.GetParamRef() == nil)
}

// hasCutFields reports whether a cast of an anonymous row to this type may cut a field.
func (s source) hasCutFields(oid uint32) bool {
	t := s.catalog.TypeByOID(s.catalog.BaseType(oid))
	return t != nil && t.Kind == catalog.Composite && s.catalog.HoldsLengths(oid)
}

// assign converts a row or array with the rules of an assignment. By way of text, a time could change with the DateStyle.
func (s source) assign(expr *pg.Node, oid uint32) (*pg.Node, error) {
	target, err := s.castTo(tree.Expr("NULL"), oid)
	if err != nil {
		return nil, err
	}
	return s.castTo(tree.Expr("sluice.assigned($1, $2)", expr, target), oid)
}
