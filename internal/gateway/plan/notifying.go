package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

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

// notifiesInRuns reports whether an INSERT of VALUES notifies in RETURNING, and can be run for one shard's rows after another's.
func (a *analysis) notifiesInRuns(q *scope.Query) bool {
	insert := q.Write.GetInsertStmt()
	return dealsRows(q) && valuesOf(insert) != nil && a.traits(pg.MakeListNode(insert.ReturningList)).effects.Notifies && a.insertsInRuns(q.Target.Relation, insert)
}

// dealsRows reports whether a query is an INSERT whose rows have an order, and may go to several shards.
func dealsRows(q *scope.Query) bool {
	return hasOrder(q) && q.Target.Kind() == catalog.Distributed
}
