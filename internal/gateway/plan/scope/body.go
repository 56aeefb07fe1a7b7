package scope

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Body returns the Query of a function with some constants or parameters for its arguments. It returns nil if that text could mean something else.
func Body(cat *catalog.Catalog, path catalog.Path, f *catalog.Function, arguments []*pg.Node) *pg.Node {
	body := tree.Node(f.Query())
	hidesName := false
	tree.Each(body, func(a *pg.Alias) { hidesName = hidesName || a.Aliasname == f.Name })
	tree.Each(body, func(v *pg.RangeVar) { hidesName = hidesName || v.Relname == f.Name && v.Alias == nil })
	unseen := slices.ContainsFunc(impliedFrom(f.EqualsFrom, body), func(schema string) bool { return !slices.Contains(path, schema) })
	if hidesName || tree.Any(body, impliesEquals) && (unseen || cat.OperatorFunctions(nil, "", "=") != nil) {
		return nil
	}
	KeepBindings(cat, path, body)
	// PostgreSQL prints an argument after its function's name wherever a column could be meant.
	var substitute func(root *pg.Node, amidColumns bool)
	substitute = func(root *pg.Node, amidColumns bool) {
		tree.Walk(root, func(n *pg.Node) bool {
			if s := n.GetSelectStmt(); s != nil && !amidColumns && (s.FromClause != nil || s.ValuesLists != nil || tree.IsSetOperation(s)) {
				substitute(n, true)
				return false
			}
			i, name := int(n.GetParamRef().GetNumber())-1, tree.Strings(n.GetColumnRef().GetFields())
			if len(name) == 1 && !amidColumns || len(name) == 2 && name[0] == f.Name {
				i = slices.IndexFunc(f.Arguments, func(a catalog.Argument) bool { return a.Name == name[len(name)-1] })
			}
			if i >= 0 {
				n.Node = tree.Clone(arguments[i]).Node
			}
			return i < 0
		})
	}
	substitute(body, false)
	return body
}
