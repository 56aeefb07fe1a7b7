package scope

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// fieldCall rewrites t.name as name(t.*) if that is what PostgreSQL takes it for, so that the call is seen.
func (b *binder) fieldCall(f *frame, node *pg.Node) {
	for i, field := range node.GetAIndirection().GetIndirection() {
		name := field.GetString_().GetSval()
		if i == 0 && b.isScalar(f, node.GetAIndirection().Arg) {
			b.refuseFieldCall(b.catalog.Functions(b.path, "", name))
		} else {
			b.refuseFieldCall(b.catalog.RowFunctions(name))
		}
	}
	fields := node.GetColumnRef().GetFields()
	if len(fields) < 2 {
		return
	}
	name := fields[len(fields)-1].GetString_().GetSval()
	functions := b.catalog.RowFunctions(name)
	if functions == nil {
		return
	}
	switch s := f.source(fields[len(fields)-2].GetString_().GetSval()); {
	case s == nil || s.field(name) != nil || slices.Contains(systemColumns, name):
	case s.Open:
		b.refuseFieldCall(functions)
	default:
		node.Node = pg.MakeFuncCallNode(tree.Names(name), []*pg.Node{tree.Star(s.Name)}, 0).Node
	}
}

// isScalar reports whether an expression surely has no fields.
func (b *binder) isScalar(f *frame, expr *pg.Node) bool {
	parts := tree.Strings(expr.GetColumnRef().GetFields())
	var c *Column
	if len(parts) == 1 {
		c, _ = f.column(parts[0])
	} else if len(parts) == 2 && f.source(parts[0]) != nil {
		c = f.source(parts[0]).field(parts[1])
	}
	return expr.GetAConst() != nil || c != nil && c.Definition != nil && c.Definition.Base.OID < catalog.FirstUserOID
}

// refuseFieldCall is for a name that may be a field or a call, where it matters which.
func (b *binder) refuseFieldCall(functions []*catalog.Function) {
	for _, f := range functions {
		if !f.Builtin() && (f.Reach != catalog.Anywhere || f.Writes || f.Varies || f.Clock) {
			b.err = sqlerr.Unsupported("Write the call with parentheses, or rename the function.", "%s may be a field or a call of the function", f.Name)
		}
	}
}

// RowKey returns the shard key of the table whose whole row an expression is, or nil.
func (s *Statement) RowKey(expr *pg.Node) *Column {
	if c := s.Columns[expr.GetColumnRef()]; c != nil && c == c.Source.unlisted[""] {
		return c.Source.Key()
	}
	return nil
}
