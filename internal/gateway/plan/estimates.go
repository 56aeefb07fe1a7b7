package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Estimates is the view that has the sums of the shards' sluice.estimates().
const Estimates = "pg_class"

// estimateTypes has the columns of pg_class that are summed over the shards. The rows themselves stay, since shard 0's planner goes by them.
var estimateTypes = map[string]string{"reltuples": "float4", "relpages": "int4", "relallvisible": "int4"}

func columnName(n *pg.Node) string {
	_, name := tree.Name(n.GetColumnRef().GetFields())
	return name
}

// sumEstimates replaces those columns in each query that has pg_class in its own FROM, and reports whether there was any.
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
	var queries []*pg.SelectStmt
	tree.Each(node, func(q *pg.SelectStmt) { queries = append(queries, q) })
	for _, q := range queries {
		if classes := a.classNames(q.FromClause); classes != nil {
			found = a.sumEstimatesIn(q, classes) || found
		}
	}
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

func (a *analysis) sumEstimatesIn(q *pg.SelectStmt, classes []string) (found bool) {
	var labels []string
	for _, n := range q.TargetList {
		label := tree.ColumnName(n.GetResTarget())
		labels = append(labels, label)
		if tree.Any(n, func(part *pg.Node) bool { return estimateTypes[columnName(part)] != "" }) {
			n.GetResTarget().Name = label
		}
	}
	// A bare name there means a column of the result.
	byLabel := slices.Clone(q.DistinctClause)
	for _, by := range q.SortClause {
		byLabel = append(byLabel, by.GetSortBy().Node)
	}
	tree.Walk(q, func(n *pg.Node) bool {
		table, name := tree.Name(n.GetColumnRef().GetFields())
		if isLabel := slices.Contains(byLabel, n) && slices.Contains(labels, name); table == "" && !isLabel {
			table = classes[0]
		}
		if estimateTypes[name] == "" || !slices.Contains(classes, table) {
			return n.GetSelectStmt() == nil
		}
		shards := a.param(physical.Arg{Source: physical.FromView, View: Estimates})
		found, n.Node = true, tree.Expr("COALESCE(sluice.total_estimate($1, '"+name+"', $2::pg_catalog.jsonb)::pg_catalog."+estimateTypes[name]+", $3)",
			tree.Ref(table, "oid"), shards, tree.Detach(n)).Node
		return false
	})
	return found
}
