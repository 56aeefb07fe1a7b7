package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// bytewiseCollations take no different strings for equal.
var bytewiseCollations = []string{"C", "POSIX", "default", "ucs_basic"}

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
		case *pg.Node_TypeCast:
			collates = collates || isCollated(a.typeNamed(tree.Name(n.TypeCast.TypeName.Names)))
		case *pg.Node_CollateClause:
			_, name := tree.Name(n.CollateClause.Collname)
			collates = collates || !slices.Contains(bytewiseCollations, name)
		}
		return true
	})
	for _, table := range a.bound.Tables {
		collates = collates || slices.ContainsFunc(table.Fields, func(f scope.Field) bool {
			return f.Column.Used && f.Column.Definition != nil && f.Column.Definition.Nondeterministic
		})
	}
	if routed == nil || !collates {
		return nil
	}
	return sqlerr.Unsupported("Give the function arguments of the default collation.", "under another collation, %s may use the rows of more than one shard key", routed.Name)
}
