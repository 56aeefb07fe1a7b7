package plan

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// PostgreSQL calls the volatile functions of a select list for each row as it is fetched, and a call's query runs to its end.
// So such a query is taken apart. Its rows come without those items, which stored code has computed as it comes to them.

// Postponed is a query in those parts.
type Postponed struct {
	// Rows has the query's columns with NULL for each of the Items, and then their inputs.
	Rows  string
	Items []PostponedItem
}

// PostponedItem is a column that is computed late.
type PostponedItem struct {
	// Column is its position, from 0. SQL selects it, and takes these columns of Rows as its parameters.
	Column int
	SQL    string
	Inputs []int
}

// Postpone returns nil unless all that depends on fetching is in the select list, and nothing else in the query depends on that.
// Draws that cannot wait for their rows only leave gaps, so they are no reason for that.
func (q *Query) Postpone() *Postponed {
	if s := q.spread.source; q.DrawsLate {
		s.timesDraws = true
		if p := s.postpone(); p != nil {
			return p
		}
	}
	if q.Fetching == RunsAtOnce {
		return nil
	}
	return q.spread.source.postpone()
}

func (s source) postpone() *Postponed {
	statements, err := sqltext.Parse(s.sql)
	if err != nil || len(statements) != 1 {
		return nil
	}
	query := statements[0].Stmt.GetSelectStmt()
	if query.GetTargetList() == nil || query.LockingClause != nil || query.LimitOffset != nil || s.returnsSets(query.TargetList) {
		return nil
	}
	a, err := s.analyze(tree.Clone(statements[0].Stmt))
	if err != nil || a.bound.Root.Open {
		return nil
	}
	var late []int
	for i, o := range a.bound.Root.Outputs {
		if o.Expr != nil && tree.Any(o.Expr, s.isTimedCall) {
			late = append(late, i)
		}
	}
	if a.ordersBy(late) {
		return nil
	}
	p, h := &Postponed{}, hoister{source: s, width: len(a.bound.Root.Outputs)}
	for _, item := range query.TargetList {
		target := item.GetResTarget()
		if !tree.Any(item, s.isTimedCall) {
			continue
		}
		if h.inputs = nil; len(p.Items) == len(late) || tree.IsStar(target.Val) || !h.hoist(target.Val, false) {
			return nil
		}
		s.qualifyFunctions(target.Val)
		sql, err := tree.Print(tree.Node(tree.Query([]*pg.Node{tree.Target("", target.Val)})))
		if err != nil {
			return nil
		}
		column := late[len(p.Items)]
		p.Items = append(p.Items, PostponedItem{column, sql, h.inputs})
		target.Name, target.Val = "sluice_late"+strconv.Itoa(column), tree.Expr("NULL")
	}
	for i, value := range h.values {
		query.TargetList = append(query.TargetList, tree.Target("sluice_input"+strconv.Itoa(i), value))
	}
	if p.Rows, err = tree.Print(tree.Node(query)); err != nil || len(p.Items) != len(late) || tree.Any(query, s.isTimed) {
		return nil
	}
	return p
}

// qualifyFunctions gives users' functions their schemas, since the row may be fetched under another search path.
func (s source) qualifyFunctions(expr *pg.Node) {
	tree.Each(expr, func(call *pg.FuncCall) {
		schema, name := tree.Name(call.Funcname)
		all := s.catalog.Candidates(s.path, schema, name, len(call.Args))
		if len(all) > 0 && !slices.ContainsFunc(all, func(f *catalog.Function) bool { return f.Builtin() || f.Schema != all[0].Schema }) {
			call.Funcname = tree.Names(all[0].Schema, name)
		}
	})
}

// ordersBy reports whether the query sorts, groups or tells rows apart by one of some outputs.
func (a *analysis) ordersBy(outputs []int) bool {
	s := a.bound.Root.Select
	return slices.ContainsFunc(s.DistinctClause, func(n *pg.Node) bool { return n.GetNode() == nil }) ||
		tree.Any(&pg.List{Items: slices.Concat(s.SortClause, s.GroupClause, s.DistinctClause)}, func(n *pg.Node) bool {
			position, named := a.bound.Positions[n]
			return named && (position < 0 || slices.Contains(outputs, position))
		})
}

// hoister moves to the rows what the postponed items need of them.
type hoister struct {
	source
	// values follow the query's columns, of which there are width. Inputs are the positions of those that the present item takes.
	values []*pg.Node
	width  int
	inputs []int
}

// hoist puts parameters in an expression, and reports whether that keeps its meaning. Guarded says that PostgreSQL might not come to it.
func (h *hoister) hoist(expr *pg.Node, guarded bool) bool {
	ok := true
	tree.Walk(expr, func(n *pg.Node) bool {
		timed, needsRow := tree.Any(n, h.isTimedCall), tree.Any(n, h.needsRow)
		switch {
		case !timed && !needsRow:
		case h.needsRow(n) && timed, tree.IsStar(n):
			ok = false
		case !timed && (h.needsRow(n) || !guarded && isValue(n)):
			h.replace(n)
		case !guarded && (n.GetCaseExpr() != nil || n.GetCoalesceExpr() != nil || n.GetBoolExpr() != nil):
			ok = h.hoist(n, true) && ok
		default:
			return true
		}
		return false
	})
	return ok
}

// needsRow reports whether a node can be computed only in the query, or by its snapshot.
func (h *hoister) needsRow(n *pg.Node) bool {
	readsSteadily := func(f *catalog.Function) bool { return f.Volatility != catalog.Volatile && len(f.Footprint) > 0 }
	return n.GetColumnRef() != nil || n.GetParamRef() != nil || n.GetSubLink() != nil || n.GetGroupingFunc() != nil ||
		n.GetFuncCall().GetOver() != nil || h.isAggregate(n) || slices.ContainsFunc(h.userFunctions(n), readsSteadily)
}

// isValue reports whether a node has the same type as an item of a select list as it has where it stands.
func isValue(n *pg.Node) bool {
	return n.GetFuncCall() != nil || n.GetAExpr() != nil || n.GetTypeCast() != nil || n.GetAIndirection() != nil || n.GetCaseExpr() != nil || n.GetCoalesceExpr() != nil
}

func (h *hoister) replace(n *pg.Node) {
	i := slices.IndexFunc(h.values, func(other *pg.Node) bool { return tree.Equal(n, other, nil) })
	if i < 0 || h.traits(n).acts() {
		i, h.values = len(h.values), append(h.values, tree.Detach(n))
	}
	if !slices.Contains(h.inputs, h.width+i) {
		h.inputs = append(h.inputs, h.width+i)
	}
	n.Node = &pg.Node_ParamRef{ParamRef: &pg.ParamRef{Number: int32(slices.Index(h.inputs, h.width+i) + 1)}}
}

// FirstRow returns a query with LIMIT 1 if it has no limit, and either acts for its rows or locks those of one table. Otherwise it returns "".
func FirstRow(sql string, acts bool) string {
	q := routine.Statement(sql).GetSelectStmt()
	locks := q.GetLockingClause() != nil && len(q.FromClause) == 1 && q.FromClause[0].GetRangeVar() != nil && q.WithClause == nil
	if q == nil || q.LimitCount != nil || !acts && !locks {
		return ""
	}
	return sqltext.Split(sql).First.Text + "\nLIMIT 1"
}
