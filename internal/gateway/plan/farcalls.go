package plan

import (
	"errors"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A function that stays with one key runs where its statement does, if that is the key's shard. Otherwise
// the statement is planned again, and hands each use of such a function to the gateway, as stored code would.

// farMark ends the statement of such a call, which must not be handed on again.
const farMark = " /*sluice far*/"

// IsFar reports whether a Plan is that of such a call.
func (p *Plan) IsFar() bool { return strings.HasSuffix(p.SQL, farMark) }

// farRefusal has the Plan that may overcome a refusal.
type farRefusal struct {
	error
	plan *Plan
}

func (r farRefusal) Unwrap() error { return r.error }

// FarPlan returns the Plan to run in place of q, given the error of spreading that, or nil. Without an error it returns the one that was last needed.
func (q *Query) FarPlan(err error) *Plan {
	if err == nil {
		return q.far.Load()
	}
	refusal, _ := errors.AsType[farRefusal](err)
	if refusal.plan != nil {
		q.far.Store(refusal.plan)
	}
	return refusal.plan
}

// Explaining returns the Plan of an EXPLAIN with another for the statement in it.
func (p *Plan) Explaining(inner *Plan) *Plan {
	explain := *p.Statement.(*Explain)
	explain.Plan = inner
	return &Plan{SQL: p.SQL, Params: p.Params, Statement: &explain}
}

// tryFar returns the error for Spread to give. Taking a statement to its functions' keys can fail in many ways.
// But one that is refused for how often a function would run stays so.
func (q *Query) tryFar(refusal error) error {
	s := q.spread.source
	mayHelp := errors.Is(refusal, errKeyedCall) || q.readsByKey && sqlerr.From(refusal).Code == sqlerr.CodeUnsupported
	if !mayHelp || s.callsFar || strings.HasSuffix(s.sql, farMark) {
		return refusal
	}
	p, err := source{catalog: s.catalog, path: s.path, sql: s.sql, callsFar: true}.plan()
	if err != nil {
		return refusal
	}
	return farRefusal{refusal, p}
}

// needsCall reports whether a node calls a function that no shard can run by itself.
func (s source) needsCall(n *pg.Node) bool { return isSessionLock(n) || s.runAsQuery(n) != nil }

// farFunctions returns all that a node may call, if one of them stays with its key, or the node needsCall.
func (s source) farFunctions(n *pg.Node) []*catalog.Function {
	call := n.GetFuncCall()
	if call == nil {
		return nil
	}
	schema, name := tree.Name(call.Funcname)
	candidates := s.catalog.Candidates(s.path, schema, name, len(call.Args))
	if !s.needsCall(n) && !slices.ContainsFunc(candidates, func(f *catalog.Function) bool { return f.Reach == catalog.OneKey }) {
		return nil
	}
	return candidates
}

// canCallFar reports whether a call can stand in for each such function. Arguments would lose
// their collations, and whoever declares a function has asked for it to need no call.
func (a *analysis) canCallFar() bool {
	isFar := func(n *pg.Node) bool { return a.farFunctions(n) != nil }
	mayRename := func(n *pg.Node) bool {
		return n.GetRangeSubselect() != nil || n.GetCommonTableExpr() != nil || n.GetSubLink() != nil || n.GetRangeVar().GetAlias().GetColnames() != nil || n.GetJoinExpr().GetAlias() != nil
	}
	mayPassCollation := func(c catalog.Column) bool {
		return c.Collation != "" && tree.Any(a.node, func(n *pg.Node) bool { return columnName(n) == c.Name || n.GetAIndirection() != nil || mayRename(n) })
	}
	collated := func(t *scope.Source) bool {
		return t.Relation != nil && slices.ContainsFunc(t.Relation.Columns, mayPassCollation)
	}
	// A shard would run these as they are stored.
	hidesUse := func(t *scope.Source) bool {
		inDefault := func(c catalog.Column) bool { return c.Default != "" && tree.Any(a.defaultExpr(&c), isFar) }
		return t.Relation != nil && t == t.Query.Target && (t.Relation.Through != nil || t.Relation.Kind == catalog.View || slices.ContainsFunc(t.Relation.Columns, inDefault))
	}
	takesText := tree.Any(a.node, func(n *pg.Node) bool { return isFar(n) && !isSessionLock(n) })
	if a.node.GetCallStmt() != nil || takesText && slices.ContainsFunc(a.bound.Tables, collated) || slices.ContainsFunc(a.bound.Tables, hidesUse) {
		return false
	}
	inFrom := map[*pg.Node]bool{}
	return !tree.Any(a.node, func(n *pg.Node) bool {
		functions := a.farFunctions(n)
		if call := loneFunction(n); isFar(call) {
			inFrom[call] = true
			return a.needsCall(call) || !a.canCallForRows(a.farFunctions(call))
		}
		unfit := func(f *catalog.Function) bool {
			result := a.catalog.TypeByOID(a.catalog.BaseType(f.Result))
			scalar := a.catalog.TypeName(f.Result).Name != "" && (result == nil || result.Kind != catalog.Composite)
			acts := f.ReturnsVoid() && f.Volatility == catalog.Volatile
			alike := f.Volatility == functions[0].Volatility && f.ReturnsVoid() == functions[0].ReturnsVoid()
			return f.Declared || a.runAsQuery(n) == nil && (f.KeyArgument == 0 || a.catalog.KeyRow(f) != nil) || slices.ContainsFunc(n.GetFuncCall().Args, tree.IsStar) ||
				f.Aggregate || f.Sets != nil || f.SetsConstraints || !alike || !inFrom[n] && (f.ReturnsSet || !acts && (!scalar || f.ReturnsVoid()))
		}
		return !isSessionLock(n) && slices.ContainsFunc(functions, unfit) || takesText && n.GetCollateClause() != nil || n.GetRangeFunction() != nil && tree.Any(n, isFar)
	})
}

// exposeFarCalls keeps steps from naming the views that use such a function, which a shard would run as they are stored.
func (a *analysis) exposeFarCalls() {
	for _, v := range a.views {
		if tree.Any(v.Definition, func(n *pg.Node) bool { return a.farFunctions(n) != nil }) {
			a.exposed = append(a.exposed, v.Relation)
		}
	}
}

// withFarCalls returns a copy of a step's tree that has those calls.
func (a *analysis) withFarCalls(node *pg.Node) (*pg.Node, error) {
	node = tree.Clone(node)
	var uses []*pg.Node
	tree.Walk(node, func(n *pg.Node) bool {
		if target := n.GetResTarget(); target != nil && target.Name == "" && !tree.IsStar(target.Val) {
			target.Name = tree.ColumnName(target)
		}
		if a.farFunctions(loneFunction(n)) != nil || a.farFunctions(n) != nil && (uses == nil || loneFunction(uses[len(uses)-1]) != n) {
			uses = append(uses, n)
		}
		return true
	})
	for _, n := range slices.Backward(uses) {
		if err := a.callFar(n); err != nil {
			return nil, err
		}
	}
	return node, nil
}

// farArguments returns the arguments for a function that stands in for a call, with $1 for the row of the call's own. Query makes the gateway's statement of the call.
func (a *analysis) farArguments(call *pg.Node, query func(*pg.Node) *pg.SelectStmt) (arguments string, values *pg.Node, err error) {
	far, values := tree.Clone(call), tree.Expr("ROW()")
	for _, arg := range far.GetFuncCall().Args {
		if named := arg.GetNamedArgExpr(); named != nil {
			arg = named.Arg
		}
		if row := values.GetRowExpr(); arg.GetAConst() == nil { // a quoted constant takes its type from the function
			row.Args = append(row.Args, tree.Detach(arg))
			arg.Node = &pg.Node_ParamRef{ParamRef: &pg.ParamRef{Number: int32(len(row.Args))}}
		}
	}
	sql, err := tree.Print(tree.Node(query(far)))
	inexact := slices.ContainsFunc(a.userFunctions(call), func(f *catalog.Function) bool { return slices.ContainsFunc(f.Types, a.catalog.PrintsInexactly) })
	return sqltext.Literal(sql+farMark) + ", " + routine.Packer(inexact) + "($1), " + routine.SettingsSQL(a.catalog.CarriedSettings()), values, err
}

func (a *analysis) callFar(n *pg.Node) error {
	if n.GetRangeFunction() != nil {
		return a.callForRows(n)
	}
	if isSessionLock(n) {
		return a.callForLock(n)
	}
	f := a.farFunctions(n)[0]
	arguments, values, err := a.farArguments(n, func(far *pg.Node) *pg.SelectStmt { return tree.Query([]*pg.Node{tree.Target("", far)}) })
	switch {
	case f.ReturnsVoid():
		n.Node = tree.Expr("sluice.call_void("+arguments+")", values).Node
	case f.Volatility == catalog.Volatile:
		n.Node = tree.Expr("sluice.call_volatile("+arguments+", CASE WHEN false THEN $2 END)", values, tree.Detach(n)).Node
	default:
		n.Node = tree.Expr("sluice.call_stable("+arguments+", CASE WHEN false THEN $2 END)", values, tree.Detach(n)).Node
	}
	return err
}
