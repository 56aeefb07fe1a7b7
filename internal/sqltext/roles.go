package sqltext

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// role says whether a parameter can stand for a constant.
type role struct {
	free bool
	// negative says that the minus sign before the constant goes with it.
	negative bool
	// typeName is how many bytes before the constant name its type, as in "date '2020-01-01'".
	typeName int
}

// places collects the offsets of the constants for which a parameter is known to mean the same.
// It descends only where it is sure, and so stays out of GROUP BY, ORDER BY, type
// modifiers, ON CONFLICT targets, and expressions that must match one of those.
type places map[int]role

func findRoles(text string, constants []constant) []role {
	roles := make([]role, len(constants))
	statements, err := Parse(text)
	if err != nil || len(statements) != 1 {
		return roles
	}
	p := places{}
	p.statement(statements[0].Stmt)
	for i, c := range constants {
		if r, ok := p[c.start]; ok {
			roles[i] = r
		} else if _, ok := p[c.start-1]; ok && text[c.start-1] == '-' && !isWordByte(at(text, c.start-2)) {
			roles[i] = role{free: true, negative: true}
		}
	}
	return roles
}

func (p places) statement(n *pg.Node) {
	switch n := n.GetNode().(type) {
	case *pg.Node_SelectStmt:
		p.query(n.SelectStmt)
	case *pg.Node_InsertStmt:
		s := n.InsertStmt
		p.with(s.WithClause)
		p.statement(s.SelectStmt)
		if values := s.SelectStmt.GetSelectStmt(); values != nil && values.SortClause == nil && values.LimitCount == nil &&
			values.LimitOffset == nil && values.WithClause == nil {
			p.each(values.ValuesLists, true)
		}
		p.each(s.OnConflictClause.GetTargetList(), true)
	case *pg.Node_UpdateStmt:
		s := n.UpdateStmt
		p.with(s.WithClause)
		p.each(s.TargetList, true)
		p.each(s.FromClause, false)
		p.expr(s.WhereClause, false)
	case *pg.Node_DeleteStmt:
		s := n.DeleteStmt
		p.with(s.WithClause)
		p.each(s.UsingClause, false)
		p.expr(s.WhereClause, false)
	}
}

func (p places) with(w *pg.WithClause) {
	for _, cte := range w.GetCtes() {
		p.statement(cte.GetCommonTableExpr().Ctequery)
	}
}

func (p places) query(s *pg.SelectStmt) {
	if s == nil || s.IntoClause != nil {
		return
	}
	p.with(s.WithClause)
	p.query(s.Larg)
	p.query(s.Rarg)
	p.each(s.FromClause, false)
	p.expr(s.WhereClause, false)
	if s.GroupClause == nil && s.DistinctClause == nil && !slices.ContainsFunc(s.SortClause, sortsByExpression) && (s.SortClause == nil || !repeatsName(s.TargetList)) {
		p.each(s.TargetList, false)
	}
	p.having(s.HavingClause)
	p.expr(s.LimitOffset, false)
	p.expr(s.LimitCount, false)
}

func sortsByExpression(item *pg.Node) bool {
	by := item.GetSortBy().Node
	return by.GetColumnRef() == nil && by.GetAConst() == nil
}

// repeatsName reports whether two items of a select list are given one name. ORDER BY can use it only if they are equal.
func repeatsName(items []*pg.Node) bool {
	seen := map[string]bool{}
	return slices.ContainsFunc(items, func(item *pg.Node) bool {
		name := item.GetResTarget().GetName()
		repeated := seen[name]
		seen[name] = name != ""
		return repeated
	})
}

// having visits the constants that an aggregate is compared with, which cannot be part of what is grouped by.
func (p places) having(condition *pg.Node) {
	for _, operand := range condition.GetBoolExpr().GetArgs() {
		p.having(operand)
	}
	if e := condition.GetAExpr(); e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && e.Rexpr.GetAConst() != nil && calls(e.Lexpr.GetFuncCall(), aggregates) {
		p.expr(e.Rexpr, true)
	}
}

var (
	aggregates = []string{"count", "sum", "avg", "min", "max"}
	// typedFunctions give their quoted arguments a type, which one that takes "any" does not, and mean nothing to the planner.
	typedFunctions = []string{
		"lower", "upper", "md5", "replace", "btrim", "decode", "hashtext", "string_to_array", "date_trunc", "to_date", "to_timestamp",
		"to_tsvector", "to_tsquery", "plainto_tsquery", "websearch_to_tsquery",
	}
)

func calls(f *pg.FuncCall, names []string) bool {
	return len(f.GetFuncname()) == 1 && slices.Contains(names, f.Funcname[0].GetString_().GetSval())
}

func (p places) each(nodes []*pg.Node, typed bool) {
	for _, n := range nodes {
		p.expr(n, typed)
	}
}

// expr visits an expression. typed says that its place gives a quoted literal a type, as it does a parameter.
func (p places) expr(node *pg.Node, typed bool) {
	switch n := node.GetNode().(type) {
	case *pg.Node_AConst:
		if typed || n.AConst.GetSval() == nil {
			p[int(n.AConst.Location)] = role{free: true}
		}
	case *pg.Node_ResTarget:
		p.expr(n.ResTarget.Val, typed)
	case *pg.Node_List:
		p.each(n.List.Items, typed)
	case *pg.Node_BoolExpr:
		p.each(n.BoolExpr.Args, false)
	case *pg.Node_AExpr:
		p.operator(n.AExpr, typed)
	case *pg.Node_TypeCast:
		p.cast(n.TypeCast)
	case *pg.Node_CaseExpr:
		p.expr(n.CaseExpr.Arg, false)
		p.each(n.CaseExpr.Args, true)
		p.expr(n.CaseExpr.Defresult, true)
	case *pg.Node_CaseWhen:
		p.expr(n.CaseWhen.Expr, true)
		p.expr(n.CaseWhen.Result, true)
	case *pg.Node_MinMaxExpr:
		p.each(n.MinMaxExpr.Args, true)
	case *pg.Node_AArrayExpr:
		p.each(n.AArrayExpr.Elements, typed)
	case *pg.Node_CoalesceExpr:
		p.each(n.CoalesceExpr.Args, true)
	case *pg.Node_FuncCall:
		if f := n.FuncCall; f.AggOrder == nil && f.Funcformat == pg.CoercionForm_COERCE_EXPLICIT_CALL {
			p.each(f.Args, calls(f, typedFunctions))
		}
	case *pg.Node_SubLink:
		p.statement(n.SubLink.Subselect)
	case *pg.Node_RangeSubselect:
		p.statement(n.RangeSubselect.Subquery)
	case *pg.Node_JoinExpr:
		p.each([]*pg.Node{n.JoinExpr.Larg, n.JoinExpr.Rarg, n.JoinExpr.Quals}, false)
	}
}

func (p places) cast(c *pg.TypeCast) {
	constant, name := c.Arg.GetAConst(), c.TypeName.Names[len(c.TypeName.Names)-1].GetString_().GetSval()
	switch {
	case c.TypeName.Typmods != nil, c.TypeName.Location < 0:
	case c.TypeName.Location > constant.GetLocation():
		p.expr(c.Arg, isBaseType(c.TypeName))
	case isBaseType(c.TypeName) && name != "bpchar" && name != "bit": // in a cast these have length 1
		p[int(constant.Location)] = role{free: true, typeName: int(constant.Location - c.TypeName.Location)}
	}
}

// baseTypes are common built-in types whose names the grammar leaves unqualified.
var baseTypes = []string{"text", "uuid", "date", "timestamptz", "timetz", "int2", "int4", "int8", "float4", "float8", "bool", "bytea", "json", "jsonb", "inet"}

// isBaseType rules out domains. A cast to one over varchar(4) cuts a literal short, but rejects a parameter.
func isBaseType(t *pg.TypeName) bool {
	first := t.Names[0].GetString_().GetSval()
	return len(t.Names) == 2 && first == "pg_catalog" || len(t.Names) == 1 && slices.Contains(baseTypes, first)
}

// operator visits an operation. nested is false where no other operator can be next to it.
func (p places) operator(e *pg.A_Expr, nested bool) {
	left := e.Lexpr.GetRowExpr()
	switch e.Kind {
	case pg.A_Expr_Kind_AEXPR_OP, pg.A_Expr_Kind_AEXPR_OP_ANY, pg.A_Expr_Kind_AEXPR_OP_ALL,
		pg.A_Expr_Kind_AEXPR_LIKE, pg.A_Expr_Kind_AEXPR_ILIKE:
		p.expr(e.Lexpr, true)
		p.expr(e.Rexpr, true)
		if left != nil && e.Kind == pg.A_Expr_Kind_AEXPR_OP {
			p.each(e.Rexpr.GetRowExpr().GetArgs(), true)
		}
	case pg.A_Expr_Kind_AEXPR_IN, pg.A_Expr_Kind_AEXPR_BETWEEN, pg.A_Expr_Kind_AEXPR_NOT_BETWEEN:
		// The left side is read once for each item, perhaps with a different type each time.
		p.expr(e.Rexpr, true)
		if e.Kind != pg.A_Expr_Kind_AEXPR_IN {
			return
		}
		for _, item := range e.Rexpr.GetList().GetItems() {
			if left != nil {
				p.each(item.GetRowExpr().GetArgs(), true)
			}
		}
		// NOT IN has the location of its first word, and so stays.
		if !nested && e.Lexpr.GetColumnRef() != nil {
			p[int(e.Location)] = role{free: true}
		}
	}
}
