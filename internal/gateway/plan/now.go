package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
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

// sameTypeOperators take a quoted constant for a value of the other operand's type.
var sameTypeOperators = []string{"=", "<>", "<", "<=", ">", ">=", "&&", "@>", "<@", "-", "BETWEEN", "NOT BETWEEN"}

// supplyNow is supply for text such as 'now' where it is stored in, or compared with, a column that holds a time.
func (a *analysis) supplyNow(node *pg.Node) (found bool) {
	if !tree.Any(node, mentionsClock) {
		return false
	}
	replace := func(c *catalog.Column, value *pg.Node) {
		if c != nil && mentionsClock(value) && c.Base.OID < catalog.FirstUserOID && a.catalog.ReadsClock(c.Base.OID) && builtinTypes()[c.Base.OID] != "" {
			found, value.Node = true, tree.Cast(a.fixClock(value), "pg_catalog", builtinTypes()[c.Base.OID]).Node
		}
	}
	tree.Walk(node, func(n *pg.Node) bool {
		peers := slices.Concat(n.GetCoalesceExpr().GetArgs(), n.GetMinMaxExpr().GetArgs())
		if e := n.GetAExpr(); e != nil && e.Kind != pg.A_Expr_Kind_AEXPR_OP_ANY && e.Kind != pg.A_Expr_Kind_AEXPR_OP_ALL &&
			slices.Contains(sameTypeOperators, tree.Strings(e.Name)[0]) {
			peers = append([]*pg.Node{e.Lexpr, e.Rexpr}, e.Rexpr.GetList().GetItems()...)
		}
		// With two operands that have types, it might get the other's.
		typed := slices.DeleteFunc(slices.Clone(peers), func(n *pg.Node) bool { return tree.IsUntyped(n) || n.GetList() != nil })
		if len(typed) == 1 && a.bound.Columns[typed[0].GetColumnRef()] != nil {
			for _, peer := range peers {
				replace(a.bound.Columns[typed[0].GetColumnRef()].Definition, peer)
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
				replace(&q.Target.Relation.Columns[i], set.value)
			}
		}
		if insert := q.Write.GetInsertStmt(); insert != nil && !fillsParts(insert) {
			for _, row := range valuesOf(insert) {
				for i, c := range insertColumns(q, len(row.Items)) {
					replace(c, row.Items[i])
				}
			}
		}
	}
	return found
}
