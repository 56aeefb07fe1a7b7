package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// PostgreSQL evaluates a subquery only when, and as far as, its rows are needed. A step runs to its end.

// shows reports whether a call leaves a trace, even if its result is dropped.
func (t traits) shows() bool { return t.writes || t.effects.Notices }

// silent is movable for an expression whose further runs would not be seen either.
func (t traits) silent() bool { return t.movable() && !t.shows() }

// checkEagerCalls refuses if one of the steps from a given one on, which were made for a subquery, calls a writing function that PostgreSQL might not reach.
func (b *builder) checkEagerCalls(bound *scope.Statement, q *scope.Query, from int) error {
	if slices.ContainsFunc(b.steps[from:], func(s *physical.Step) bool { return b.acting[s] }) && !runsToEnd(bound, q) {
		return sqlerr.Unsupported("Call the function in a statement of its own.", "across shards, a subquery would call a writing function for rows that the statement may not need")
	}
	return nil
}

// runsToEnd reports whether a statement needs all rows of one of its queries.
func runsToEnd(bound *scope.Statement, q *scope.Query) bool {
	parent := q.Parent
	if parent == nil || q.Target != nil {
		return true
	}
	if i := slices.IndexFunc(bound.CTEs, func(c *scope.CTE) bool { return c.Query == q }); i >= 0 {
		return !bound.CTEs[i].Recursive && slices.ContainsFunc(bound.CTEs[i].Uses, func(use *scope.Source) bool { return readsAll(bound, use.Query) })
	}
	switch {
	case q.Link != nil:
		return q.Link.SubLinkType != pg.SubLinkType_EXISTS_SUBLINK && isConstantItem(parent, q.Link) && readsAll(bound, parent)
	case slices.Contains(parent.Operands, q):
		return (parent.Select == nil || parent.Select.Op == pg.SetOperation_SETOP_UNION) && readsAll(bound, parent)
	}
	// PostgreSQL moves conditions into a subquery in FROM, unless it has a LIMIT.
	return (tree.IsLimited(q.Select) || parent.Conditions == nil && parent.Select.GetHavingClause() == nil) && readsAll(bound, parent)
}

func readsAll(bound *scope.Statement, q *scope.Query) bool {
	return !stopsEarly(q) && runsToEnd(bound, q)
}

// stopsEarly reports whether a query's LIMIT may leave some of its input unread.
func stopsEarly(q *scope.Query) bool {
	return q.Select.GetLimitCount() != nil && (!q.Aggregated() || q.Select.GroupClause != nil || rowLimit(q) == 0)
}

// isConstantItem reports whether a subquery is a whole item of VALUES, or of a SELECT with neither FROM nor WHERE.
func isConstantItem(q *scope.Query, link *pg.SubLink) bool {
	if q.Select == nil || q.Sources != nil || q.Conditions != nil {
		return false
	}
	var items []*pg.Node
	for _, target := range q.Select.TargetList {
		items = append(items, target.GetResTarget().Val)
	}
	for _, row := range q.Select.ValuesLists {
		items = append(items, row.GetList().Items...)
	}
	return slices.ContainsFunc(items, func(n *pg.Node) bool {
		for n.GetTypeCast() != nil {
			n = n.GetTypeCast().Arg
		}
		return n.GetSubLink() == link
	})
}

// writesForEachRow reports whether a query calls a writing function for its rows, so that a cursor must not read ahead.
func (a *analysis) writesForEachRow() bool {
	return a.effect != shardwire.Reads && a.node.GetSelectStmt() != nil && a.traits(a.node).writes &&
		!slices.ContainsFunc(a.bound.Queries, func(q *scope.Query) bool { return q.Target != nil })
}

// writingRows returns how many of such a query's rows PostgreSQL makes at most before all of its writing is done.
func (a *analysis) writingRows(route physical.Route) int64 {
	root, s := a.bound.Root, a.node.GetSelectStmt()
	oneRow := s.FromClause == nil && s.ValuesLists == nil && !tree.IsSetOperation(s) || root.Aggregated() && s.GroupClause == nil
	if oneRow && !a.returnsSets(s.TargetList) {
		return 1
	}
	// A function in FROM runs to its end before it gives a row.
	if len(s.FromClause) == 1 && s.FromClause[0].GetRangeFunction() != nil &&
		!slices.ContainsFunc(append(slices.Clip(s.TargetList), s.WhereClause, s.HavingClause), func(n *pg.Node) bool { return n != nil && a.traits(n).writes }) {
		return 1
	}
	// One shard's cursor follows its plan. Across shards the plan is Sluice's, which like PostgreSQL's may sort or group all rows first.
	several := route.All || len(route.Keys) > 1 || route.Keys != nil && route.Keys[0].Array
	if several && (s.GroupClause != nil || s.SortClause != nil || s.DistinctClause != nil) && !a.writesAfterSorting(s) {
		return 1
	}
	return max(1, rowLimit(root))
}

// writesAfterSorting reports whether a query that groups or sorts has a writing call which PostgreSQL may leave until a row is fetched.
func (a *analysis) writesAfterSorting(s *pg.SelectStmt) bool {
	if len(s.DistinctClause) == 1 && s.DistinctClause[0].GetNode() == nil { // every column is a key
		return false
	}
	late := append([]*pg.Node{s.WhereClause, s.HavingClause}, s.FromClause...) // an index may give the order
	// Past a star, an item's number is not known.
	counted := true
	for i, target := range s.TargetList {
		counted = counted && !tree.IsStar(target.GetResTarget().Val)
		if !slices.ContainsFunc(s.SortClause, func(by *pg.Node) bool {
			key := by.GetSortBy().Node
			qualifier, name := tree.Name(key.GetColumnRef().GetFields())
			return counted && int(key.GetAConst().GetIval().GetIval()) == i+1 || qualifier == "" && name != "" && name == target.GetResTarget().Name
		}) {
			late = append(late, target)
		}
	}
	return slices.ContainsFunc(late, func(n *pg.Node) bool {
		if n == nil {
			return false
		}
		n = tree.Clone(n)
		tree.Walk(n, func(n *pg.Node) bool {
			if call := n.GetFuncCall(); call != nil && call.Over == nil && a.isAggregate(n) {
				n.Node = tree.Expr("NULL").Node
			}
			return n.GetSelectStmt() == nil
		})
		return a.traits(n).writes
	})
}

// returnsSets reports whether a select list may make several rows of one.
func (s source) returnsSets(targets []*pg.Node) (found bool) {
	tree.WalkAll(targets, func(n *pg.Node) bool {
		if call := n.GetFuncCall(); call != nil {
			schema, name := tree.Name(call.Funcname)
			for _, f := range s.catalog.Functions(s.path, schema, name) {
				found = found || f.ReturnsSet
			}
		}
		return n.GetSelectStmt() == nil
	})
	return found
}
