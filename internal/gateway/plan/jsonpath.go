package plan

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// guardJSONPath covers JSON_TABLE and JSON_VALUE, whose paths may lead to any value of the document or of a variable,
// or be a constant.
func (a *analysis) guardJSONPath(n *pg.Node) bool {
	table, call := n.GetJsonTable(), n.GetJsonFuncExpr()
	item := cmp.Or(table.GetContextItem(), call.GetContextItem())
	if item == nil || isOwnCall(item.RawExpr, "timeless_paths") {
		return false
	}
	readsTime := a.castDefaults(call.GetOutput().GetTypeName(), call.GetOnEmpty(), call.GetOnError())
	paths := []*pg.Node{cmp.Or(table.GetPathspec().GetString_(), call.GetPathspec())}
	tree.WalkAll(table.GetColumns(), func(n *pg.Node) bool {
		column := n.GetJsonTableColumn()
		readsTime = a.castDefaults(column.GetTypeName(), column.GetOnEmpty(), column.GetOnError()) || readsTime
		if path := column.GetPathspec().GetString_(); path != nil {
			paths = append(paths, path)
		}
		return column != nil
	})
	if !readsTime {
		return false
	}
	for i, path := range paths {
		paths[i] = tree.Cast(tree.Clone(path), "pg_catalog", "jsonpath")
	}
	var values []*pg.Node
	for _, variable := range append(table.GetPassing(), call.GetPassing()...) {
		values = append(values, tree.Expr("COALESCE($1)", tree.Clone(variable.GetJsonArgument().Val.RawExpr))) // which makes text of what has no type
	}
	if item.RawExpr.GetAConst() != nil || item.RawExpr.GetParamRef() != nil { // which may have no type yet
		item.RawExpr = tree.Cast(item.RawExpr, "pg_catalog", "jsonb")
	}
	item.RawExpr = tree.Expr("sluice.timeless_paths($1, $2::pg_catalog.text)", item.RawExpr, jsonArray(jsonArray(paths...), jsonArray(values...)))
	return true
}

// castDefaults reports whether a type holds a time, and then spells out the casts of text to it, so that they are guarded.
func (a *analysis) castDefaults(t *pg.TypeName, defaults ...*pg.JsonBehavior) bool {
	if t == nil || a.timeFields("", t) == nil {
		return false
	}
	for _, d := range defaults {
		if e := d.GetExpr(); e != nil && e.GetAConst() == nil && a.mayGiveText(e) {
			d.Expr = &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: e, TypeName: tree.Clone(t)}}}
		}
	}
	return true
}

func jsonArray(items ...*pg.Node) *pg.Node {
	return pg.MakeFuncCallNode(tree.Names("pg_catalog", "json_build_array"), items, 0)
}
