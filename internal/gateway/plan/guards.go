package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A subquery in a branch of CASE runs as an earlier step, whether or not that branch is taken. If the parameters decide that,
// its condition asks them too. So it meets no row, and computes nothing of the parameters, that could fail.

// guarded returns a subquery as its step is to run it.
func (b *builder) guarded(bound *scope.Statement, q *scope.Query) *pg.Node {
	if q.Link == nil || q.Select.GetFromClause() == nil || b.params == 0 {
		return q.Node()
	}
	var guards []*pg.Node
	holds := func(n *pg.Node) bool {
		return n != nil && tree.Any(n, func(inner *pg.Node) bool { return inner.GetSubLink() == q.Link })
	}
	tree.Each(bound.Root.Node(), func(choice *pg.CaseExpr) {
		guards = append(guards, b.branchGuard(choice, holds))
	})
	if guards = slices.DeleteFunc(guards, func(n *pg.Node) bool { return n == nil }); len(guards) == 0 {
		return q.Node()
	}
	guard := guards[len(guards)-1]
	for _, outer := range slices.Backward(guards[:len(guards)-1]) {
		guard = tree.Expr("CASE WHEN $1 THEN $2 ELSE false END", outer, guard)
	}
	s := tree.Clone(q.Select)
	if s.WhereClause != nil {
		tree.Walk(s.WhereClause, func(n *pg.Node) bool {
			computes := (n.GetTypeCast() != nil || n.GetAExpr() != nil || n.GetFuncCall() != nil) && b.isOfParameters(n) && !b.returnsSets([]*pg.Node{n})
			if computes {
				n.Node = tree.Expr("CASE WHEN $1 THEN $2 END", tree.Clone(guard), tree.Detach(n)).Node
			}
			return !computes && n.GetSubLink() == nil
		})
	}
	s.WhereClause = tree.And(guard, s.WhereClause)
	return tree.Node(s)
}

// branchGuard returns what the parameters must meet for a CASE to come to some part of it, or nil.
func (b *builder) branchGuard(choice *pg.CaseExpr, holds func(*pg.Node) bool) *pg.Node {
	if !slices.ContainsFunc(choice.Args, holds) && !holds(choice.Defresult) {
		return nil
	}
	guard := &pg.CaseExpr{Arg: choice.Arg, Defresult: tree.Expr("true")}
	for _, n := range choice.Args {
		when := n.GetCaseWhen()
		if test := when.Expr; choice.Arg == nil && !b.isOfParameters(test) || choice.Arg != nil && !b.isOfParameters(pg.MakeListNode([]*pg.Node{choice.Arg, test})) {
			break
		}
		taken := &pg.CaseWhen{Expr: when.Expr, Result: tree.Expr("false")}
		if guard.Args = append(guard.Args, &pg.Node{Node: &pg.Node_CaseWhen{CaseWhen: taken}}); holds(when.Result) {
			taken.Result, guard.Defresult = guard.Defresult, taken.Result
			break
		}
	}
	if guard.Args == nil {
		return nil
	}
	return tree.Clone(&pg.Node{Node: &pg.Node_CaseExpr{CaseExpr: guard}})
}

// isOfParameters reports whether an expression has some of the client's parameters, and gives the same on every shard and for every row.
func (b *builder) isOfParameters(expr *pg.Node) bool {
	t := b.traits(expr)
	return t.silent() && !t.volatile && !t.userCode && tree.Any(expr, func(n *pg.Node) bool { return n.GetParamRef() != nil }) &&
		!tree.Any(expr, func(n *pg.Node) bool {
			return n.GetColumnRef() != nil || n.GetSubLink() != nil || n.GetGroupingFunc() != nil || n.GetFuncCall().GetOver() != nil || b.isAggregate(n)
		})
}
