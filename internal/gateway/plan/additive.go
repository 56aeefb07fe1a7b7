package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// onlyAdds reports whether a statement that names a row does nothing but add given values to its additive
// columns. Its result then depends only on whether the row exists.
func (a *analysis) onlyAdds(access *shardwire.Access, row *Turn) bool {
	update := a.bound.Root.Write.GetUpdateStmt()
	if update == nil || update.ReturningList != nil || update.FromClause != nil || update.WithClause != nil {
		return false
	}
	r := a.bound.Root.Target.Relation
	setsNothingOff := access.Proof == shardwire.Shallow && access.NoCode() && !r.RowSecurity && !r.Rules
	return access.Pointed() && setsNothingOff && a.onlyNames(update.WhereClause, row) &&
		!slices.ContainsFunc(assignments(a.bound.Root.Write), func(set assignment) bool {
			i := r.ColumnIndex(set.column)
			return i < 0 || !r.Columns[i].Additive || !a.addsTo(set.column, set.value)
		})
}

// onlyNames reports whether a condition that names a row has one equation for each column of the key, and so nothing else.
func (a *analysis) onlyNames(condition *pg.Node, row *Turn) bool {
	equations := 0
	for _, term := range tree.Conjuncts(condition) {
		e := term.GetAExpr()
		if operatorOf(e) != "=" {
			return false
		}
		equations += max(1, len(e.Lexpr.GetRowExpr().GetArgs()))
	}
	return equations == len(row.Values)
}

// addsTo reports whether a value is a column plus or minus amounts.
func (a *analysis) addsTo(column string, value *pg.Node) bool {
	isSum := func(n *pg.Node) bool {
		if n.GetColumnRef() == nil {
			return a.addsTo(column, n)
		}
		c := a.bound.Columns[n.GetColumnRef()]
		return c != nil && c.Definition != nil && c.Definition.Name == column
	}
	switch e := value.GetAExpr(); operatorOf(e) {
	case "+":
		return isSum(e.Lexpr) && isAmount(e.Rexpr) || isAmount(e.Lexpr) && isSum(e.Rexpr)
	case "-":
		return isSum(e.Lexpr) && isAmount(e.Rexpr)
	}
	return false
}

// isAmount reports whether an expression is arithmetic on constants and parameters, which gives the same each time.
func isAmount(n *pg.Node) bool {
	if cast := n.GetTypeCast(); cast != nil {
		schema, name := tree.Name(cast.TypeName.Names)
		return (schema == "" || schema == "pg_catalog") && slices.Contains(amountTypes, name) && isAmount(cast.Arg)
	}
	if e := n.GetAExpr(); slices.Contains([]string{"+", "-", "*", "/"}, operatorOf(e)) {
		return (e.Lexpr == nil || isAmount(e.Lexpr)) && isAmount(e.Rexpr)
	}
	return n.GetAConst() != nil || n.GetParamRef() != nil
}

var amountTypes = []string{"int2", "int4", "int8", "numeric", "float4", "float8", "money", "interval"}

// operatorOf returns the name of a plain operator, or "".
func operatorOf(e *pg.A_Expr) string {
	if schema, name := tree.Name(e.GetName()); e.GetKind() == pg.A_Expr_Kind_AEXPR_OP && (schema == "" || schema == "pg_catalog") {
		return name
	}
	return ""
}
