package plan

import (
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// guide returns Step.Guide for a merged query with volatile functions that read, or nil if they may decide which rows it has.
func (t *tail) guide(f fragment) (*Step, error) {
	q := t.bound.Root
	if !t.reach.Rereads || f.step.Order == nil || slices.ContainsFunc(q.Select.SortClause, func(n *pg.Node) bool {
		by := q.Expr(n.GetSortBy().Node)
		return by == nil || t.traits(by).acts()
	}) {
		return nil, nil
	}
	node := tree.Clone(f.node)
	for _, target := range node.GetSelectStmt().TargetList {
		if item := target.GetResTarget(); t.traits(item.Val).acts() {
			item.Val = tree.Expr("NULL")
		}
	}
	bound, err := t.bind(tree.Clone(node))
	if err != nil || !t.repeatsRows(bound) {
		return nil, unlessRefusal(err)
	}
	keys := tree.Query(nil)
	var names []string
	var order []SortKey
	for i, key := range f.step.Order {
		for len(names) <= key.Column {
			names = append(names, "c"+strconv.Itoa(len(names)))
		}
		keys.TargetList = append(keys.TargetList, tree.Target("", tree.Ref(names[key.Column])))
		key.Column = i
		order = append(order, key)
	}
	keys.FromClause = []*pg.Node{tree.Subquery(node.GetSelectStmt(), "sluice_rows", names...)}
	printed, err := t.render(tree.Node(keys))
	if err != nil {
		return nil, unlessRefusal(err)
	}
	return &Step{SQL: printed.SQL, Args: printed.Args, Order: order}, nil
}

// repeatsRows reports whether a query has the same rows on one snapshot, whatever its plan and whenever it is read.
func (t *tail) repeatsRows(bound *scope.Statement) bool {
	node := bound.Root.Node()
	if reach := t.part(bound, nil).reach; reach.Rereads || reach.Varies || reach.Unordered {
		return false
	}
	return !tree.Any(node, func(n *pg.Node) bool { return n.GetRangeTableSample() != nil || n.GetFuncCall().GetOver() != nil }) &&
		!slices.ContainsFunc(bound.Queries, func(q *scope.Query) bool {
			return q.Aggregated() || q.Select.GetDistinctClause() != nil || q != bound.Root && tree.IsLimited(q.Select)
		})
}

func unlessRefusal(err error) error {
	if isRefusal(err) {
		return nil
	}
	return err
}
