package plan

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// hideTurnTriggers keeps the triggers of catalog/sql/6_turns.sql out of each query of pg_trigger, and reports whether there was any.
// They are stored as parts of the users' constraints, so a join would give each of those several times.
func (s source) hideTurnTriggers(node *pg.Node) (found bool) {
	if !s.catalog.Deferrable || tree.Any(node, func(n *pg.Node) bool { return n.GetCommonTableExpr().GetCtename() == "pg_trigger" }) {
		return false
	}
	shown := func(item *pg.Node) *pg.Node {
		v := item.GetRangeVar()
		if v.GetRelname() != "pg_trigger" || v.Alias.GetColnames() != nil || s.catalog.Relation(s.path, v.Schemaname, v.Relname) != nil || s.isTemporary(v) {
			return nil
		}
		found = true
		return tree.Expr("NOT sluice.is_turn_trigger($1)", tree.Ref(cmp.Or(v.Alias.GetAliasname(), v.Relname), "tgfoid"))
	}
	var joins []*pg.JoinExpr
	tree.Each(node, func(j *pg.JoinExpr) { joins = append(joins, j) })
	tree.Each(node, func(q *pg.SelectStmt) {
		for _, item := range q.FromClause {
			if condition := shown(item); condition != nil {
				q.WhereClause = tree.And(q.WhereClause, condition)
			}
		}
	})
	for _, j := range joins {
		for _, side := range []*pg.Node{j.Larg, j.Rarg} {
			if condition := shown(side); condition != nil { // a subquery would lose its system columns
				nothing := tree.Subquery(tree.Query(nil), "sluice_beside_"+cmp.Or(side.GetRangeVar().Alias.GetAliasname(), "pg_trigger"))
				side.Node = &pg.Node_JoinExpr{JoinExpr: &pg.JoinExpr{Jointype: pg.JoinType_JOIN_INNER, Larg: tree.Detach(side), Rarg: nothing, Quals: condition}}
			}
		}
	}
	return found
}
