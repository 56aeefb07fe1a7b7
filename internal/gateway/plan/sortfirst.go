package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// locksBeforeLimit reports whether a query's WHERE takes advisory locks, and then sorts its rows to keep the first.
func (b *builder) locksBeforeLimit(s *pg.SelectStmt) bool {
	return s.LimitCount != nil && s.WhereClause != nil && sortsLate(s) && !sortsFirst(s) && b.takesAdvisoryLocks(s.WhereClause)
}

// sortsLate reports whether a query's WHERE would run before a sort: its own, or that of a subquery into which PostgreSQL pushes it.
func sortsLate(s *pg.SelectStmt) bool {
	return s.SortClause != nil || slices.ContainsFunc(s.FromClause, func(item *pg.Node) bool {
		inner := item.GetRangeSubselect().GetSubquery().GetSelectStmt()
		return inner != nil && !isFenced(inner) && sortsLate(inner)
	})
}

// sortsFirst reports whether a query only repeats its subquery's order to find ties, as sortBeforeLocks leaves it.
func sortsFirst(s *pg.SelectStmt) bool {
	if s.LimitOption != pg.LimitOption_LIMIT_OPTION_WITH_TIES || len(s.FromClause) != 1 {
		return false
	}
	inner := s.FromClause[0].GetRangeSubselect().GetSubquery().GetSelectStmt()
	return inner != nil && inner.SortClause != nil && isFenced(inner)
}

func (b *builder) takesAdvisoryLocks(expr *pg.Node) bool {
	return b.traits(expr).effects.Holds || tree.Any(expr, isSessionLock)
}

// sortBeforeLocks has such a query sort first, as PostgreSQL does with an index. It then stops locking when it has enough rows.
func (b *builder) sortBeforeLocks(bound *scope.Statement) (fragment, error) {
	q, s := bound.Root, bound.Root.Select
	if q.Open || q.Unsure || q.Aggregated() || q.Windows != nil || s.DistinctClause != nil || locksRows(q) ||
		b.returnsSets(s.TargetList) || !slices.ContainsFunc(bound.Tables, func(t *scope.Source) bool { return t.Key() != nil }) {
		return fragment{}, errUnfit
	}
	sorted := tree.Query(nil, s.FromClause...)
	for _, item := range s.SortClause {
		by, key := tree.Clone(item), q.Expr(item.GetSortBy().Node)
		if key == nil || b.traits(key).shows() {
			return fragment{}, errUnfit
		}
		by.GetSortBy().Node = tree.Expr("COALESCE($1)", tree.Clone(key)) // a constant must not pass for a position
		sorted.SortClause = append(sorted.SortClause, by)
	}
	var locks []*pg.Node
	for _, condition := range tree.Conjuncts(s.WhereClause) {
		if b.takesAdvisoryLocks(condition) {
			locks = append(locks, condition)
		} else {
			sorted.WhereClause = tree.And(sorted.WhereClause, condition)
		}
	}
	spellOutputs(q)
	s.SortClause, s.WhereClause = nil, tree.And(locks...)
	c := &cut{builder: b, place: place{bound: bound}, q: q, in: input{name: b.newName()}}
	c.walk(c.keepName)
	tree.WalkAll(append(slices.Clip(s.TargetList), s.WhereClause), func(n *pg.Node) bool {
		if c.own(n) != nil {
			c.move(n, false)
		}
		return true
	})
	if c.unfit {
		return fragment{}, errUnfit
	}
	if s.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES { // it needs the order again, which PostgreSQL finds already made
		for _, item := range sorted.SortClause {
			again := tree.Clone(item)
			again.GetSortBy().Node = c.in.ref(len(c.shipped))
			c.shipped, s.SortClause = append(c.shipped, item.GetSortBy().Node), append(s.SortClause, again)
			item.GetSortBy().Node = tree.Int(len(c.shipped))
		}
	}
	for _, value := range c.shipped {
		sorted.TargetList = append(sorted.TargetList, tree.Target("", value))
	}
	tree.Fence(sorted)
	s.FromClause = []*pg.Node{tree.Subquery(sorted, c.in.name, inputColumns(len(c.shipped))...)}
	return b.plan(q.Node(), false)
}

// isFenced reports whether PostgreSQL pushes no condition into a subquery.
func isFenced(s *pg.SelectStmt) bool {
	return tree.IsLimited(s) || s.LimitOption == pg.LimitOption_LIMIT_OPTION_COUNT
}
