package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// bytewiseCollations take no different strings for equal.
var bytewiseCollations = []string{"C", "POSIX", "default", "ucs_basic"}

// namedCollations returns the collations that the statement names anywhere, and the users' types, which may bring theirs along.
func (a *analysis) namedCollations() (names []string, types []uint32) {
	tree.Each(a.node, func(c *pg.CollateClause) {
		_, name := tree.Name(c.Collname)
		names = append(names, name)
	})
	if !a.catalog.Collated {
		return names, nil
	}
	note := func(parts []*pg.Node) {
		schema, name := tree.Name(parts)
		if t := a.catalog.Type(a.path, schema, name); t != nil {
			types = append(types, t.OID)
		}
	}
	tree.Each(a.node, func(t *pg.TypeName) { note(t.Names) })
	tree.Each(a.node, func(call *pg.FuncCall) { note(call.Funcname) }) // it may be a cast
	return names, types
}

func (s source) isCollated(c *catalog.Column) bool {
	return c.Collation != "" || s.holdsCollation(c.Type)
}

// holdsCollation reports whether a type, or any part of it, has another collation than the default.
func (s source) holdsCollation(oid uint32) bool {
	if !s.catalog.Collated {
		return false
	}
	t := s.catalog.TypeByOID(oid)
	return t != nil && (t.Collated || s.holdsCollation(t.Element) || slices.ContainsFunc(t.Fields, s.holdsCollation))
}

// surveyCollations finds out whether the statement's values may have other collations than the default.
func (b *builder) surveyCollations() {
	names, types := b.namedCollations()
	unknown := b.catalog.Collated && (slices.ContainsFunc(slices.Concat(types, b.caller.ParamTypes), b.holdsCollation) || b.traits(b.node).collates)
	for _, table := range b.bound.Tables {
		for _, field := range table.Fields {
			switch c := field.Column; {
			case !c.Used || c.Definition == nil:
			case c.Definition.Collation != "":
				names = append(names, strings.Trim(c.Definition.Collation, `"`))
			case b.isCollated(c.Definition):
				unknown = true
			}
		}
		// A temporary table's columns have the default collation, but their fields need not.
		if table.Relation == nil && (!b.isTemporary(table.Table) || b.catalog.Collated && tree.Any(b.node, takesApart)) {
			unknown = true
		}
	}
	b.collated = unknown || names != nil
	b.mixed = unknown || slices.ContainsFunc(names, func(name string) bool { return name != names[0] })
}

// takesApart reports whether a node may give the fields of a column's value.
func takesApart(n *pg.Node) bool {
	return slices.ContainsFunc(n.GetAIndirection().GetIndirection(), func(part *pg.Node) bool { return part.GetAIndices() == nil }) ||
		n.GetRangeFunction() != nil && tree.Any(n, func(arg *pg.Node) bool { return arg.GetColumnRef() != nil })
}

// checkKeyCollations refuses a call that is routed by a text key if it may run under another collation. Any
// argument's collation passes to all of a function's parameters, and can make keys on other shards equal to that one.
func (a *analysis) checkKeyCollations() error {
	isCollated := func(oid uint32) bool { t := a.catalog.TypeByOID(oid); return t != nil && t.Collated }
	var routed *catalog.Function
	collates := false
	visit := func(call *pg.FuncCall) {
		schema, name := tree.Name(call.Funcname)
		for _, f := range a.catalog.Candidates(a.path, schema, name, len(call.Args)) {
			collates = collates || isCollated(f.Result)
			if f.Reach == catalog.OneKey && f.KeyArgument > 0 && a.catalog.KeyType(f).Family() == shardkey.String {
				routed = f
				collates = collates || slices.ContainsFunc(f.Arguments, func(arg catalog.Argument) bool { return isCollated(arg.Type) })
			}
		}
	}
	tree.Walk(a.node, func(node *pg.Node) bool {
		switch n := node.Node.(type) {
		case *pg.Node_FuncCall:
			visit(n.FuncCall)
		case *pg.Node_CallStmt:
			visit(n.CallStmt.Funccall)
		}
		return true
	})
	if routed == nil {
		return nil
	}
	names, types := a.namedCollations()
	collates = collates || slices.ContainsFunc(types, isCollated) ||
		slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(bytewiseCollations, name) })
	for _, table := range a.bound.Tables {
		collates = collates || slices.ContainsFunc(table.Fields, func(f scope.Field) bool {
			return f.Column.Used && f.Column.Definition != nil && f.Column.Definition.Nondeterministic
		})
	}
	if !collates {
		return nil
	}
	return sqlerr.Unsupported("Give the function arguments of the default collation.", "under another collation, %s may use the rows of more than one shard key", routed.Name)
}
