package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// runAsQuery returns the function that a node calls if that RunsAsQuery, can be no other, and gets all its arguments in their order.
func (s source) runAsQuery(n *pg.Node) *catalog.Function {
	call := n.GetFuncCall()
	if call == nil || slices.ContainsFunc(call.Args, func(arg *pg.Node) bool { return arg.GetNamedArgExpr() != nil }) {
		return nil
	}
	schema, name := tree.Name(call.Funcname)
	candidates := s.catalog.Candidates(s.path, schema, name, len(call.Args))
	if len(candidates) != 1 || len(candidates[0].Arguments) != len(call.Args) || !candidates[0].RunsAsQuery() {
		return nil
	}
	isPlain := func(oid uint32) bool { return s.catalog.BaseType(oid) == oid && s.catalog.TypeName(oid).Name != "" }
	if f := candidates[0]; isPlain(f.Result) && !slices.ContainsFunc(f.Arguments, func(a catalog.Argument) bool { return !isPlain(a.Type) }) {
		return f
	}
	return nil // a domain's checks would be left out
}

// supplyBody puts such a function's query in its place, in the statement of the call that stands in for it. It reports whether it has.
func (a *analysis) supplyBody(node *pg.Node) (bool, error) {
	targets := node.GetSelectStmt().GetTargetList()
	if len(targets) != 1 || !strings.HasSuffix(a.sql, farMark) {
		return false, nil
	}
	call := targets[0].GetResTarget().Val
	f := a.runAsQuery(call)
	if f == nil {
		return false, nil
	}
	as := func(value *pg.Node, oid uint32) *pg.Node {
		return tree.Expr("$1::"+a.catalog.TypeName(oid).String(), value)
	}
	var arguments []*pg.Node
	for i, arg := range call.GetFuncCall().Args {
		arguments = append(arguments, as(arg, f.Arguments[i].Type))
	}
	body := scope.Body(a.catalog, a.path, f, arguments)
	if body == nil {
		return false, f.Refusal()
	}
	first := tree.Select("SELECT sluice_value LIMIT 1")
	first.FromClause = []*pg.Node{tree.Subquery(body.GetSelectStmt(), "sluice_body", "sluice_value")}
	value := as(&pg.Node{Node: &pg.Node_SubLink{SubLink: &pg.SubLink{SubLinkType: pg.SubLinkType_EXPR_SUBLINK, Subselect: tree.Node(first)}}}, f.Result)
	for i := 0; i < len(arguments) && f.Strict; i++ {
		value = tree.Expr("CASE WHEN pg_catalog.num_nulls($1) OPERATOR(pg_catalog.=) 0 THEN $2 END", tree.Clone(arguments[i]), value)
	}
	both, err := tree.Print(tree.Node(tree.Query([]*pg.Node{tree.Target("", call), tree.Target("", value)})))
	call.Node, a.bodyCheck = value.Node, "EXPLAIN (COSTS OFF) "+both
	return true, err
}
