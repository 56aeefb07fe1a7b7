package plan

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
)

// clockWords has expressions that are cheap enough for each row.
var clockWords = map[string]string{"now": "$1", "today": "$1::pg_catalog.date", "tomorrow": "$1::pg_catalog.date + 1", "yesterday": "$1::pg_catalog.date - 1"}

// fixClock returns what to cast to a date or time in place of a constant that mentionsClock.
func (a *analysis) fixClock(constant *pg.Node) *pg.Node {
	now := tree.Expr("$1::pg_catalog.timestamptz", a.param(Arg{Source: TransactionTime}))
	if sql, ok := clockWords[strings.ToLower(strings.TrimSpace(constant.GetAConst().GetSval().GetSval()))]; ok {
		return tree.Expr(sql, now)
	}
	return tree.Expr("sluice.fix_clock($1, $2)", tree.Detach(constant), now)
}

// fixClockAs is fixClock with a cast to a type that holds OnlyTimes.
func (a *analysis) fixClockAs(constant *pg.Node, oid uint32) *pg.Node {
	if t := a.catalog.TypeByOID(oid); t != nil {
		return tree.Cast(a.fixClock(constant), t.Schema, t.Name)
	}
	return tree.Cast(a.fixClock(constant), "pg_catalog", builtinTypes()[oid])
}

// typeNamed returns the OID of a type, or zero.
func (s source) typeNamed(schema, name string) uint32 {
	if oid, builtin := builtinOID(name); builtin && (schema == "" || schema == "pg_catalog") {
		return oid
	}
	if t := s.catalog.Type(s.path, schema, name); t != nil {
		return t.OID
	}
	return 0
}

// sameTypeOperators take a quoted constant for a value of the other operand's type.
var sameTypeOperators = []string{"=", "<>", "<", "<=", ">", ">=", "&&", "@>", "<@", "-", "BETWEEN", "NOT BETWEEN"}

// supplyNow is supply for text such as 'now' where it is stored in, or compared with, something that evidently holds a time.
func (a *analysis) supplyNow(node *pg.Node) (found bool) {
	if !tree.Any(node, mentionsClock) {
		return false
	}
	replace := func(oid uint32, value *pg.Node) {
		if mentionsClock(value) && a.catalog.OnlyTimes(oid) {
			found, value.Node = true, a.fixClockAs(value, oid).Node
		}
	}
	tree.Walk(node, func(n *pg.Node) bool {
		peers := slices.Concat(n.GetCoalesceExpr().GetArgs(), n.GetMinMaxExpr().GetArgs())
		if e := n.GetAExpr(); e != nil && e.Kind != pg.A_Expr_Kind_AEXPR_OP_ANY && e.Kind != pg.A_Expr_Kind_AEXPR_OP_ALL &&
			slices.Contains(sameTypeOperators, tree.Strings(e.Name)[0]) {
			peers = append([]*pg.Node{e.Lexpr, e.Rexpr}, e.Rexpr.GetList().GetItems()...)
		}
		if call := n.GetFuncCall(); tree.Builtin(n) == "age" {
			peers = call.Args
		}
		// With two operands that have types, it might get the other's.
		typed := slices.DeleteFunc(slices.Clone(peers), func(n *pg.Node) bool { return tree.IsUntyped(n) || n.GetList() != nil })
		if len(typed) == 1 {
			for _, peer := range peers {
				replace(a.evidentType(typed[0]), peer)
			}
		}
		return true
	})
	for _, q := range a.bound.Queries {
		if q.Target == nil || q.Target.Relation == nil {
			continue
		}
		for _, set := range assignments(q.Write) {
			if i := q.Target.Relation.ColumnIndex(set.column); i >= 0 {
				replace(q.Target.Relation.Columns[i].Base.OID, set.value)
			}
		}
		if insert := q.Write.GetInsertStmt(); insert != nil && !fillsParts(insert) {
			for _, row := range valuesOf(insert) {
				for i, c := range insertColumns(q, len(row.Items)) {
					if c != nil {
						replace(c.Base.OID, row.Items[i])
					}
				}
			}
		}
	}
	return found
}

// evidentType returns the base type of a table's column, a cast, or date_trunc of those, and else zero. now() has become a cast.
func (a *analysis) evidentType(expr *pg.Node) uint32 {
	if c := a.bound.Columns[expr.GetColumnRef()]; c != nil && c.Definition != nil {
		return c.Definition.Base.OID
	}
	if cast := expr.GetTypeCast(); cast != nil && cast.TypeName.ArrayBounds == nil {
		return a.catalog.BaseType(a.typeNamed(tree.Name(cast.TypeName.Names)))
	}
	if args := expr.GetFuncCall().GetArgs(); len(args) == 2 && tree.Builtin(expr) == "date_trunc" {
		if oid := a.evidentType(args[1]); oid == pgtype.TimestampOID || oid == pgtype.TimestamptzOID {
			return oid
		}
	}
	return 0
}
