package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// PostgreSQL converts times where no cast says so, as in comparing a date with a timestamptz. Expressions' types are not
// known here. So every use of a time counts as a conversion, but for a few that are known to be none.

// mayConvertTimes reports whether the statement's rows may depend on the time zone and the styles of dates.
func (a *analysis) mayConvertTimes() bool {
	hasPolicies, readsTimes := false, false
	for _, oid := range a.reached(a.relations()) {
		if r := a.catalog.RelationByOID(oid); r != nil {
			hasPolicies = hasPolicies || len(r.Policies) > 0
			readsTimes = readsTimes || r.ClockInReads || slices.ContainsFunc(r.Columns, func(c catalog.Column) bool { return a.catalog.ReadsClock(c.Type) })
		}
	}
	if (hasPolicies || a.reach.Code) && (readsTimes || a.reach.Clock) {
		return true
	}
	return (readsTimes || tree.Any(a.node, a.makesTime)) && tree.Any(a.node, zoneUse{a}.converts)
}

// makesTime reports whether a node may give a time that is in no table.
func (a *analysis) makesTime(n *pg.Node) bool {
	if p := n.GetParamRef(); p != nil && int(p.Number) <= a.params+len(a.extra) {
		source := a.arg(int(p.Number)).Source
		return source == physical.TransactionTime || source == physical.StatementTime
	}
	if cast := n.GetTypeCast(); cast != nil {
		return a.catalog.ReadsClock(a.typeNamed(tree.Name(cast.TypeName.Names)))
	}
	return slices.Contains(timeMakers, tree.Builtin(n))
}

// timeMakers leaves out the functions that routine.SettingsAsked counts wherever they are.
var timeMakers = []string{"now", "transaction_timestamp", "statement_timestamp", "clock_timestamp", "timeofday", "make_date", "make_time", "make_timestamp", "timezone"}

// zoneUse looks at a statement in which some value may be a time.
type zoneUse struct{ *analysis }

// converts reports whether one node may convert a time among its operands.
func (z zoneUse) converts(node *pg.Node) bool {
	switch n := node.Node.(type) {
	case *pg.Node_SelectStmt:
		return (n.SelectStmt.Larg != nil || len(n.SelectStmt.ValuesLists) > 1) && z.usesTime(node)
	case *pg.Node_JoinExpr:
		return n.JoinExpr.IsNatural || n.JoinExpr.UsingClause != nil
	case *pg.Node_AExpr:
		return !z.comparesLikes(n.AExpr) && z.usesTime(node)
	case *pg.Node_AArrayExpr:
		return len(n.AArrayExpr.Elements) > 1 && z.usesTime(node)
	case *pg.Node_TypeCast:
		return n.TypeCast.Arg.GetParamRef() == nil && z.usesTime(n.TypeCast.Arg)
	case *pg.Node_FuncCall:
		return !slices.Contains([]string{"count", "min", "max"}, tree.Builtin(node)) && slices.ContainsFunc(n.FuncCall.Args, z.usesTime)
	case *pg.Node_SubLink:
		return n.SubLink.Testexpr != nil && z.usesTime(n.SubLink.Testexpr)
	case *pg.Node_ColumnRef, *pg.Node_ParamRef, *pg.Node_ResTarget, *pg.Node_SortBy, *pg.Node_BoolExpr, *pg.Node_NullTest, *pg.Node_List,
		*pg.Node_RangeSubselect, *pg.Node_RangeFunction, *pg.Node_CommonTableExpr, *pg.Node_WindowDef:
		return false
	}
	return z.usesTime(node)
}

func (z zoneUse) usesTime(expr *pg.Node) bool {
	return tree.Any(expr, func(n *pg.Node) bool {
		if n.GetColumnRef() == nil {
			return z.makesTime(n)
		}
		oid := z.columnType(n)
		return oid == 0 || z.catalog.ReadsClock(oid)
	})
}

// columnType returns the type of a table's column, and zero for any other expression.
func (z zoneUse) columnType(n *pg.Node) uint32 {
	if c := z.bound.Columns[n.GetColumnRef()]; c != nil && c.Definition != nil {
		return c.Definition.Type
	}
	return 0
}

// comparesLikes reports whether a column is compared with another of its type, or with a constant that takes that type.
// A parameter may have been declared as any.
func (z zoneUse) comparesLikes(e *pg.A_Expr) bool {
	_, operator := tree.Name(e.Name)
	left := z.columnType(e.Lexpr)
	isLike := left != 0 && (left == z.columnType(e.Rexpr) || e.Rexpr.GetAConst() != nil)
	return isLike && slices.Contains([]string{"=", "<>", "<", "<=", ">", ">="}, operator)
}
