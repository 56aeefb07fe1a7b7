package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// claims reports whether an UPDATE or DELETE touches only rows that its one subquery has locked, as a job
// queue's claim does. Nobody else can change those, so the write sees the same whatever its snapshot.
func (b *builder) claims(bound *scope.Statement) bool {
	q := bound.Root
	if q.Write.GetUpdateStmt() == nil && q.Write.GetDeleteStmt() == nil || q.Target.Key() == nil || b.assignedKeys(bound, q) != nil {
		return false
	}
	if len(bound.Tables) != 2 || len(bound.Queries) != 2 || b.traits(q.Write).userCode || q.Target.Relation.RowSecurity || bound.HasOverloads() {
		return false
	}
	// A unique index on the shard key alone makes equal keys the same row.
	r := q.Target.Relation
	if !slices.ContainsFunc(r.Unique, func(u catalog.Unique) bool { return u.Exact && slices.Equal(u.Columns, []string{r.KeyColumn().Name}) }) ||
		!r.Partitioned && slices.ContainsFunc(b.catalog.Relations(), func(child *catalog.Relation) bool { return child.Parent == r.OID }) {
		return false
	}
	sub := bound.Queries[0]
	if sub == q {
		sub = bound.Queries[1]
	}
	if !locksItsRows(sub, r) {
		return false
	}
	isKey := func(n *pg.Node) bool { return bound.Columns[n.GetColumnRef()] == q.Target.Key() }
	return slices.ContainsFunc(q.Conditions, func(c scope.Condition) bool {
		left, right := equated(c.Expr)
		return left != nil && (isKey(left) && givesKey(bound, sub, right) || isKey(right) && givesKey(bound, sub, left))
	})
}

func locksItsRows(q *scope.Query, r *catalog.Relation) bool {
	locks := q.Select.GetLockingClause()
	return len(locks) == 1 && locks[0].GetLockingClause().Strength >= pg.LockClauseStrength_LCS_FORNOKEYUPDATE &&
		!q.Dependent && !q.Open && len(q.Sources) == 1 && q.Sources[0].Relation == r
}

// equated returns the two sides of =, IN or = ANY, or nils. A subquery stands for each of its values.
func equated(condition *pg.Node) (left, right *pg.Node) {
	equals := func(operator []*pg.Node) bool { return slices.Equal(tree.Strings(operator), []string{"="}) }
	if e := condition.GetAExpr(); e != nil && equals(e.Name) && (e.Kind == pg.A_Expr_Kind_AEXPR_OP || e.Kind == pg.A_Expr_Kind_AEXPR_OP_ANY) {
		return e.Lexpr, e.Rexpr
	}
	if link := condition.GetSubLink(); link.GetSubLinkType() == pg.SubLinkType_ANY_SUBLINK && (link.OperName == nil || equals(link.OperName)) {
		return link.Testexpr, condition
	}
	return nil, nil
}

// givesKey reports whether an expression is the shard key of sub's rows.
func givesKey(bound *scope.Statement, sub *scope.Query, n *pg.Node) bool {
	output := -1
	if link := n.GetSubLink(); link != nil && link == sub.Link {
		output = 0
	} else if c := bound.Columns[n.GetColumnRef()]; c != nil && (c.Source.Subquery == sub || c.Source.CTE != nil && c.Source.CTE.Query == sub) {
		output = slices.IndexFunc(c.Source.Fields, func(f scope.Field) bool { return f.Column == c })
	}
	return output >= 0 && output < len(sub.Outputs) && bound.Columns[sub.Outputs[output].Expr.GetColumnRef()] == sub.Sources[0].Key()
}
