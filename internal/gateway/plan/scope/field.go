package scope

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// fieldCall rewrites x.name as name(x) if that is what PostgreSQL takes it for, so that the call is seen.
func (b *binder) fieldCall(f *frame, node *pg.Node) {
	if selection := node.GetAIndirection(); selection != nil {
		b.selectionCall(f, node, selection)
	}
	fields := tree.Strings(node.GetColumnRef().GetFields())
	if len(fields) < 2 {
		return
	}
	name := fields[len(fields)-1]
	if b.catalog.Functions(b.path, "", name) == nil {
		return
	}
	switch s := f.source(fields[len(fields)-2]); {
	case s == nil || s.field(name) != nil || slices.Contains(routine.SystemColumns, name):
	case s.Open:
		b.doubt(node, tree.Star(s.Name), name)
	case b.takesRow(name):
		node.Node = pg.MakeFuncCallNode(tree.Names(name), []*pg.Node{tree.Star(s.Name)}, 0).Node
	}
}

func (b *binder) takesRow(name string) bool {
	return b.catalog.RowFunctions(name) != nil || b.catalog.Functions(nil, "pg_catalog", name) != nil
}

// selectionCall is fieldCall for (x).name.
func (b *binder) selectionCall(f *frame, node *pg.Node, selection *pg.A_Indirection) {
	for i, step := range selection.Indirection {
		name := step.GetString_().GetSval()
		if b.catalog.Functions(b.path, "", name) == nil {
			continue
		}
		if len(selection.Indirection) == 1 && b.isScalar(f, selection.Arg) {
			node.Node = pg.MakeFuncCallNode(tree.Names(name), []*pg.Node{selection.Arg}, 0).Node
			return
		}
		before := append(slices.Clone(selection.Indirection[:i]), pg.MakeAStarNode())
		b.doubt(node, &pg.Node{Node: &pg.Node_AIndirection{AIndirection: &pg.A_Indirection{Arg: selection.Arg, Indirection: before}}}, name)
	}
}

// isScalar reports whether an expression surely has no fields.
func (b *binder) isScalar(f *frame, expr *pg.Node) bool {
	if cast := expr.GetTypeCast(); cast != nil {
		schema, name := tree.Name(cast.TypeName.Names)
		return b.catalog.Type(b.path, schema, name) == nil && b.catalog.Functions(nil, "pg_catalog", name) != nil
	}
	parts := tree.Strings(expr.GetColumnRef().GetFields())
	var c *Column
	if len(parts) == 1 {
		c, _ = f.column(parts[0])
	} else if len(parts) == 2 && f.source(parts[0]) != nil {
		c = f.source(parts[0]).field(parts[1])
	}
	return expr.GetAConst() != nil || c != nil && c.Definition != nil && c.Definition.Base.OID < catalog.FirstUserOID
}

// Doubt is a name that may be a field or a call.
type Doubt struct {
	// Node is the expression that has the name, and Fields stands for all the fields that the name may be among.
	Node, Fields *pg.Node
	Name         string
	// Acts says that the call would matter even on one shard.
	Acts bool
}

// doubt notes a name that may be a call, if that would matter.
func (b *binder) doubt(node, fields *pg.Node, name string) {
	functions := slices.DeleteFunc(slices.Clone(b.catalog.Functions(b.path, "", name)), func(f *catalog.Function) bool { return !f.Takes(1) })
	acts := slices.ContainsFunc(functions, func(f *catalog.Function) bool {
		return f.Reach != catalog.Anywhere || f.Writes || f.Varies || f.Unordered || f.Clock
	})
	if acts || slices.ContainsFunc(functions, func(f *catalog.Function) bool { return f.Aggregate || f.ReturnsSet }) {
		b.Doubts = append(b.Doubts, Doubt{node, fields, name, acts})
	}
}

// RefuseField is the error for a call that is written as a field.
func RefuseField(name string) error {
	return sqlerr.Unsupported("Write the call with parentheses, or rename the function.", "%s may be a field or a call of the function", name)
}

// RowKey returns the shard key of the table whose whole row an expression is, or nil.
func (s *Statement) RowKey(expr *pg.Node) *Column {
	if source := s.RowOf(expr); source != nil {
		return source.Key()
	}
	return nil
}

// RowOf returns the source whose whole row an expression is, or nil.
func (s *Statement) RowOf(expr *pg.Node) *Source {
	if c := s.Columns[expr.GetColumnRef()]; c != nil && c == c.Source.unlisted[""] {
		return c.Source
	}
	return nil
}

// Expr returns the expression that gives a subquery's column, or nil.
func (c *Column) Expr() *pg.Node {
	if c.output == nil {
		return nil
	}
	return c.output.Expr
}
