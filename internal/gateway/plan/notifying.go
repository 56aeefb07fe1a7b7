package plan

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
)

// orderNotifications has a statement that inserts several rows run as one whose triggers call, if those notify. It reports whether the statement posts.
func (a *analysis) orderNotifications(reached []uint32) (posts bool) {
	if a.reach.Calls || !a.reach.Notifies || a.catalog.Shards == 1 || !slices.ContainsFunc(a.bound.Queries, dealsRows) || !a.catalog.NotifiesRowByRow(reached) {
		return a.catalog.Posts(a.reach.Effects, a.reach.footprint)
	}
	a.reach.Calls = true
	return !a.traits(a.node).effects.Notifies && a.catalog.PostsNotifications(reached)
}

// dealsRows reports whether a query is an INSERT whose rows may go to several shards.
func dealsRows(q *scope.Query) bool {
	source := q.Write.GetInsertStmt().GetSelectStmt().GetSelectStmt()
	return source != nil && len(source.ValuesLists) != 1 && q.Target.Kind() == catalog.Distributed
}
