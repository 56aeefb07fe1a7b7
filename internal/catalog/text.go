package catalog

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

var (
	// textlessFunctions give a time or a number, whatever they are given.
	textlessFunctions = []string{
		"now", "transaction_timestamp", "statement_timestamp", "clock_timestamp", "timezone", "date_trunc", "date_bin", "to_timestamp", "to_date",
		"make_date", "make_time", "make_timestamp", "make_timestamptz", "make_interval", "age", "count", "generate_series", "range_merge", "range_agg",
		"date", "time", "timetz", "timestamp", "timestamptz", "daterange", "tsrange", "tstzrange", "datemultirange", "tsmultirange", "tstzmultirange",
	}
	// passingFunctions give text only if their first argument is.
	passingFunctions = []string{
		"min", "max", "first_value", "last_value", "nth_value", "lag", "lead", "lower", "upper", "unnest", "array_agg", "array_append", "array_cat", "array_remove",
		"json_populate_record", "jsonb_populate_record",
	}
	textlessTypes = []uint32{
		pgtype.IntervalOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID, pgtype.BoolOID, pgtype.RecordOID,
	}
)

// MayBeText reports whether a value of a type may be read as a word such as 'now'. Zero is a type that is not known.
func (c *Catalog) MayBeText(oid uint32) bool {
	t := c.TypeByOID(c.BaseType(oid))
	if t != nil && t.Kind == Array {
		return c.MayBeText(t.Element)
	}
	return !c.OnlyTimes(oid) && !slices.Contains(textlessTypes, c.BaseType(oid)) && (t == nil || t.Kind != Composite)
}

// MayGiveText is MayBeText for an expression, and is true unless it can prove otherwise. Named answers for a column, variable or parameter.
func (c *Catalog) MayGiveText(expr *pg.Node, named func(*pg.Node) bool) bool {
	some := func(operands ...*pg.Node) bool {
		return slices.ContainsFunc(operands, func(n *pg.Node) bool { return n != nil && c.MayGiveText(n, named) })
	}
	switch n := expr.GetNode().(type) {
	case *pg.Node_AConst:
		return MentionsClock(n.AConst.GetSval().GetSval())
	case *pg.Node_RowExpr:
		return false
	case *pg.Node_SqlvalueFunction:
		return n.SqlvalueFunction.Op > pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N
	case *pg.Node_ColumnRef, *pg.Node_ParamRef:
		return !tree.IsStar(expr) && named(expr)
	case *pg.Node_TypeCast:
		_, name := tree.Name(n.TypeCast.TypeName.Names)
		return slices.ContainsFunc(c.typesNamed(routine.TypeRef{Name: name}), c.MayBeText)
	case *pg.Node_AExpr:
		_, operator := tree.Name(n.AExpr.Name)
		if n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_NULLIF || operator == "||" {
			return some(n.AExpr.Lexpr, n.AExpr.Rexpr) || n.AExpr.Lexpr.GetAConst() != nil
		}
		return !slices.Contains([]string{"+", "-", "*", "/"}, operator) || c.operatorNamed[operator] != nil
	case *pg.Node_FuncCall:
		_, name := tree.Name(n.FuncCall.Funcname)
		if slices.ContainsFunc(c.functionNamed[name], func(f *Function) bool { return c.MayBeText(f.Result) }) {
			return true
		}
		if slices.Contains(passingFunctions, name) && n.FuncCall.Args != nil {
			return some(n.FuncCall.Args[0])
		}
		return !slices.Contains(textlessFunctions, name) && (c.functionNamed[name] == nil || c.builtins(name) != nil)
	case *pg.Node_CoalesceExpr:
		return some(n.CoalesceExpr.Args...)
	case *pg.Node_MinMaxExpr:
		return some(n.MinMaxExpr.Args...)
	case *pg.Node_AArrayExpr:
		return some(n.AArrayExpr.Elements...)
	case *pg.Node_CaseExpr:
		return some(n.CaseExpr.Args...) || some(n.CaseExpr.Defresult)
	case *pg.Node_CaseWhen:
		return some(n.CaseWhen.Result)
	case *pg.Node_AIndirection:
		return some(n.AIndirection.Arg) || slices.ContainsFunc(n.AIndirection.Indirection, func(step *pg.Node) bool { return step.GetAIndices() == nil })
	case *pg.Node_SubLink:
		columns := outputs(n.SubLink.Subselect)
		return len(columns) != 1 || some(columns[0])
	}
	return true
}

// outputs returns the expressions of a statement's columns. It is nil if they cannot be told, as for a UNION or with a star.
func outputs(statement *pg.Node) (columns []*pg.Node) {
	for _, item := range targetList(statement) {
		if tree.IsStar(item.GetResTarget().Val) {
			return nil
		}
		columns = append(columns, item.GetResTarget().Val)
	}
	return columns
}

func targetList(s *pg.Node) []*pg.Node {
	return slices.Concat(s.GetSelectStmt().GetTargetList(),
		s.GetInsertStmt().GetReturningList(), s.GetUpdateStmt().GetReturningList(), s.GetDeleteStmt().GetReturningList())
}

// CastsWithClock reports whether shards cast text to a type, or to an array of it, with the transaction's time.
func (c *Catalog) CastsWithClock(oid uint32, array bool) bool {
	if array {
		return slices.Contains(scalarTimes, oid)
	}
	return timeNames[c.BaseType(oid)] != ""
}
