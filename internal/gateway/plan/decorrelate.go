package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Gathered rows have no index, so a correlated subquery reads them all for each outer row. One that aggregates
// the rows which equal the outer row in some columns can be grouped by those instead, and joined.

// decorrelate returns a query in which that is done wherever a subquery's tables would be gathered.
func (b *builder) decorrelate(node *pg.Node) (*pg.Node, error) {
	bound, err := b.bind(tree.Clone(node))
	if err != nil {
		return nil, err
	}
	q, s := bound.Root, bound.Root.Select
	if q.Open || q.Unsure || s.FromClause == nil || s.LockingClause != nil || s.DistinctClause != nil ||
		!slices.ContainsFunc(q.Children, func(sub *scope.Query) bool { return sub.Dependent }) {
		return node, nil
	}
	here := place{bound: bound}
	here.partition, here.scattered = b.choosePartition(bound, b.partitionsOf(bound))
	// The join comes before any grouping.
	beforeGroups := []*pg.Node{s.WhereClause}
	if beforeGroups = append(beforeGroups, q.Aggregates...); !q.Aggregated() {
		beforeGroups = append(beforeGroups, s.TargetList...)
	}
	tree.WalkAll(beforeGroups, func(n *pg.Node) bool {
		i := slices.IndexFunc(q.Children, func(sub *scope.Query) bool { return sub.Link != nil && sub.Link == n.GetSubLink() })
		if i < 0 || !slices.ContainsFunc(q.Children[i].Tables(), func(t *scope.Source) bool { return !b.has(here, t) }) {
			return n.GetSelectStmt() == nil
		}
		if c, ok := b.correlationOf(bound, q.Children[i]); ok {
			spellOutputs(q)
			n.Node, node = c.join(b.newName(), s).Node, q.Node()
		}
		return false
	})
	return node, nil
}

// correlation is a subquery that uses the query around it only to compare columns. Rest has its other conditions.
type correlation struct {
	sub          *scope.Query
	inner, outer []*pg.Node
	rest         *pg.Node
}

func (b *builder) correlationOf(bound *scope.Statement, sub *scope.Query) (c correlation, ok bool) {
	s := sub.Select
	plain := tree.Query(s.TargetList, s.FromClause...)
	plain.WhereClause = s.WhereClause
	if sub.Link.SubLinkType != pg.SubLinkType_EXPR_SUBLINK || !tree.Equal(sub.Node(), tree.Node(plain), nil) || !b.traits(s).silent() || !b.onlyAggregates(sub) {
		return c, false
	}
	c.sub = sub
	for _, condition := range tree.Conjuncts(s.WhereClause) {
		if inner, outer := b.correlated(bound, sub, condition.GetAExpr()); inner != nil {
			c.inner, c.outer = append(c.inner, inner), append(c.outer, outer)
		} else {
			c.rest = tree.And(c.rest, condition)
		}
	}
	plain.WhereClause = c.rest
	return c, c.inner != nil && !tree.Any(plain, func(n *pg.Node) bool {
		column := bound.Columns[n.GetColumnRef()]
		return n.GetColumnRef() != nil && (column == nil || !column.Source.Query.Within(sub))
	})
}

// onlyAggregates reports whether a query's one value is made of aggregates whose results for no rows are known.
func (b *builder) onlyAggregates(q *scope.Query) bool {
	only := len(q.Outputs) == 1 && q.Aggregates != nil
	tree.WalkAll(q.Select.TargetList, func(n *pg.Node) bool {
		if slices.Contains(q.Aggregates, n) {
			name := tree.Builtin(n)
			only = only && slices.Contains([]string{"count", "sum", "avg", "min", "max"}, name) && len(b.catalog.Functions(b.path, "", name)) == 1
			return false
		}
		only = only && n.GetColumnRef() == nil && n.GetSubLink() == nil && n.GetCollateClause() == nil
		return true
	})
	return only && q.Windows == nil && !b.returnsSets(q.Select.TargetList)
}

// correlated returns the sides of an equality between a subquery's column and an outer one, if each outer value equals at most one group.
func (b *builder) correlated(bound *scope.Statement, sub *scope.Query, e *pg.A_Expr) (inner, outer *pg.Node) {
	if e.GetKind() != pg.A_Expr_Kind_AEXPR_OP || !slices.Equal(tree.Strings(e.Name), []string{"="}) || e.Lexpr.GetColumnRef() == nil || e.Rexpr.GetColumnRef() == nil {
		return nil, nil
	}
	for _, sides := range [][2]*pg.Node{{e.Lexpr, e.Rexpr}, {e.Rexpr, e.Lexpr}} {
		own, other := bound.Column(sides[0]), bound.Column(sides[1])
		if own == nil || other == nil || own.Source.Query != sub || other.Source.Query != sub.Parent {
			continue
		}
		if own.Type.OID == other.Type.OID && (own.Type.Family() != shardkey.String || !b.collated) || isInteger(own.Type.OID) && isInteger(other.Type.OID) {
			return sides[0], sides[1]
		}
	}
	return nil, nil
}

// join adds the grouped subquery to a query's FROM, and returns what takes the subquery's place.
func (c correlation) join(name string, query *pg.SelectStmt) *pg.Node {
	groups := tree.Query(nil, c.sub.Select.FromClause...)
	groups.WhereClause = c.rest
	column := func(expr *pg.Node) *pg.Node {
		groups.TargetList = append(groups.TargetList, tree.Target(inputColumn(len(groups.TargetList)), expr))
		return tree.Ref(name, inputColumn(len(groups.TargetList)-1))
	}
	var on *pg.Node
	for i, inner := range c.inner {
		on, groups.GroupClause = tree.And(on, tree.Expr("$1 = $2", column(inner), c.outer[i])), append(groups.GroupClause, tree.Int(i+1))
	}
	for _, call := range c.sub.Aggregates {
		value := column(tree.Detach(call))
		if tree.Builtin(call) == "count" {
			value = tree.Expr("COALESCE($1, 0)", value)
		}
		call.Node = value.Node
	}
	all := query.FromClause[0]
	for _, item := range query.FromClause[1:] {
		all = joinNode(&pg.JoinExpr{Jointype: pg.JoinType_JOIN_INNER, Larg: all, Rarg: item})
	}
	query.FromClause = []*pg.Node{joinNode(&pg.JoinExpr{Jointype: pg.JoinType_JOIN_LEFT, Larg: all, Rarg: tree.Subquery(groups, name), Quals: on})}
	return c.sub.Outputs[0].Expr
}

func joinNode(j *pg.JoinExpr) *pg.Node { return &pg.Node{Node: &pg.Node_JoinExpr{JoinExpr: j}} }
