package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// keyRange returns the bounds within which a query's conditions keep the integer shard key of its only table, or nil.
func (s source) keyRange(bound *scope.Statement, t traits) *physical.KeyRange {
	if len(bound.Tables) != 1 || t.userCode || t.keyed != nil || t.shardZero {
		return nil
	}
	table := bound.Tables[0]
	key, q := table.Key(), table.Query
	overloaded := func(operator string) bool { return s.catalog.OperatorFunctions(s.path, "", operator) != nil }
	if key == nil || !isInteger(key.Type.OID) || table.Relation.RowSecurity || len(q.Sources) != 1 || slices.ContainsFunc([]string{"<", "<=", ">", ">="}, overloaded) {
		return nil
	}
	var least, most *physical.Value
	note := func(lower, upper *pg.Node) {
		if v, ok := s.value(lower); ok && bound.Columns[upper.GetColumnRef()] == key {
			least = &v
		} else if v, ok := s.value(upper); ok && bound.Columns[lower.GetColumnRef()] == key {
			most = &v
		}
	}
	for _, c := range q.Conditions {
		switch e, name := c.Expr.GetAExpr(), tree.Strings(c.Expr.GetAExpr().GetName()); {
		case e.GetKind() == pg.A_Expr_Kind_AEXPR_BETWEEN:
			note(e.Rexpr.GetList().Items[0], e.Lexpr)
			note(e.Lexpr, e.Rexpr.GetList().Items[1])
		case e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || len(name) != 1 || e.Lexpr == nil:
		case name[0] == "<" || name[0] == "<=":
			note(e.Lexpr, e.Rexpr)
		case name[0] == ">" || name[0] == ">=":
			note(e.Rexpr, e.Lexpr)
		}
	}
	if least == nil || most == nil {
		return nil
	}
	return &physical.KeyRange{Least: *least, Most: *most, Column: key.Type}
}
