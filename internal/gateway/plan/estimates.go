package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Estimates is the view that has the sums of the shards' sluice.estimates(). The rows themselves stay, since shard 0's planner goes by them.
const Estimates = "pg_class"

func columnName(n *pg.Node) string {
	_, name := tree.Name(n.GetColumnRef().GetFields())
	return name
}

// sumEstimates replaces those columns wherever a FROM has pg_class, and reports whether there was any.
func (a *analysis) sumEstimates(node *pg.Node) (found bool) {
	if a.catalog.Shards == 1 || !tree.Any(node, func(n *pg.Node) bool { return n.GetRangeVar().GetRelname() == "pg_class" }) {
		return false
	}
	// Only pg_dump asks for tableoid. What it reads is restored on each shard.
	if tree.Any(node, func(n *pg.Node) bool {
		return columnName(n) == "tableoid" || n.GetCommonTableExpr().GetCtename() == "pg_class"
	}) {
		return false
	}
	tree.Each(node, func(q *pg.SelectStmt) { found = a.sumEstimatesIn(q, q) || found })
	// These have the parts of a query under other names.
	tree.Each(node, func(s *pg.UpdateStmt) {
		found = a.sumEstimatesIn(s, &pg.SelectStmt{FromClause: s.FromClause, TargetList: s.ReturningList}) || found
	})
	tree.Each(node, func(s *pg.DeleteStmt) {
		found = a.sumEstimatesIn(s, &pg.SelectStmt{FromClause: s.UsingClause, TargetList: s.ReturningList}) || found
	})
	tree.Each(node, func(s *pg.MergeStmt) {
		found = a.sumEstimatesIn(s, &pg.SelectStmt{FromClause: []*pg.Node{s.SourceRelation}, TargetList: s.ReturningList}) || found
	})
	return found
}

// classNames returns the names by which a FROM clause shows pg_class.
func (s source) classNames(from []*pg.Node) (names []string) {
	for _, item := range from {
		v, join := item.GetRangeVar(), item.GetJoinExpr()
		if v.GetRelname() == "pg_class" && v.Alias.GetColnames() == nil && s.catalog.Relation(s.path, v.Schemaname, v.Relname) == nil && !s.isTemporary(v) {
			names = append(names, cmp.Or(v.Alias.GetAliasname(), v.Relname))
		} else if join != nil && join.Alias == nil {
			names = append(names, s.classNames([]*pg.Node{join.Larg, join.Rarg})...)
		}
	}
	return names
}

// estimate is a reference to such a column.
type estimate struct {
	node  *pg.Node
	table string
	// outer says that it is in a subquery.
	outer bool
}

// sumEstimatesIn is for one statement, whose clauses are q's.
func (a *analysis) sumEstimatesIn(statement proto.Message, q *pg.SelectStmt) bool {
	classes := a.classNames(q.FromClause)
	if classes == nil {
		return false
	}
	estimates := a.findEstimates(statement, q, classes, classes[0])
	// A subquery may use a grouped column, but not the parts of a grouped expression.
	if slices.ContainsFunc(estimates, func(e estimate) bool { return e.outer }) && groupsByEstimate(q) {
		return false
	}
	for _, e := range estimates {
		name, shards := columnName(e.node), a.param(physical.Arg{Source: physical.FromView, View: Estimates})
		e.node.Node = tree.Expr("COALESCE(sluice.total_estimate($1, '"+name+"', $2::pg_catalog.jsonb)::pg_catalog."+routine.EstimateTypes[name]+", $3)",
			tree.Ref(e.table, "oid"), shards, tree.Detach(e.node)).Node
	}
	return estimates != nil
}

func isEstimate(n *pg.Node) bool { return routine.EstimateTypes[columnName(n)] != "" }

// groupsByEstimate takes any GROUP BY for that, unless it has the table's key.
func groupsByEstimate(q *pg.SelectStmt) bool {
	return q.GroupClause != nil && !slices.ContainsFunc(q.GroupClause, func(n *pg.Node) bool { return columnName(n) == "oid" })
}

// findEstimates returns the references to these tables, and gives their results labels. An unqualified one means the table bare, if any.
func (a *analysis) findEstimates(statement proto.Message, q *pg.SelectStmt, classes []string, bare string) (found []estimate) {
	var labels []string
	for _, n := range q.TargetList {
		label := tree.ColumnName(n.GetResTarget())
		labels = append(labels, label)
		if tree.Any(n, isEstimate) {
			n.GetResTarget().Name = label
		}
	}
	// A bare name there means a column of the result.
	byLabel := slices.Clone(q.DistinctClause)
	for _, by := range q.SortClause {
		byLabel = append(byLabel, by.GetSortBy().Node)
	}
	tree.Walk(statement, func(n *pg.Node) bool {
		if inner := n.GetSelectStmt(); inner != nil {
			found = append(found, a.findOuterEstimates(inner, classes, bare)...)
			return false
		}
		table, name := tree.Name(n.GetColumnRef().GetFields())
		if isLabel := slices.Contains(byLabel, n) && slices.Contains(labels, name); table == "" && !isLabel {
			table = bare
		}
		if isEstimate(n) && slices.Contains(classes, table) {
			found = append(found, estimate{node: n, table: table})
		}
		return n.GetCommonTableExpr() == nil && (n.GetRangeSubselect() == nil || n.GetRangeSubselect().Lateral)
	})
	return found
}

// findOuterEstimates is findEstimates for a subquery, whose own FROM may hide those tables or their columns.
func (a *analysis) findOuterEstimates(q *pg.SelectStmt, classes []string, bare string) []estimate {
	if q.Larg != nil {
		return append(a.findOuterEstimates(q.Larg, classes, bare), a.findOuterEstimates(q.Rarg, classes, bare)...)
	}
	var hidden []string
	for _, item := range q.FromClause {
		bare = ""
		tree.Each(item, func(v *pg.RangeVar) { hidden = append(hidden, cmp.Or(v.Alias.GetAliasname(), v.Relname)) })
		tree.Each(item, func(alias *pg.Alias) { hidden = append(hidden, alias.Aliasname) })
	}
	found := a.findEstimates(q, q, slices.DeleteFunc(slices.Clone(classes), func(name string) bool { return slices.Contains(hidden, name) }), bare)
	for i := range found {
		found[i].outer = true
	}
	return found
}
