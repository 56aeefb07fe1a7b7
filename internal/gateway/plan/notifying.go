package plan

import (
	"maps"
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
	return !a.traits(a.node).effects.Notifies && a.catalog.PostsNotifications(a.reach.Effects, reached)
}

// orderCopysNotifications does the same for a COPY. The gateway holds the input of one that calls, so it must be able to run in portions.
func (a *analysis) orderCopysNotifications(in *CopyIn, r *catalog.Relation, where *pg.Node) {
	if a.reach.Calls || !a.reach.Notifies || r.Kind != catalog.Distributed || a.catalog.Shards == 1 || !a.catalog.NotifiesRowByRow(in.Reached) ||
		in.Sees || in.Seeing != nil || in.Freezes || !in.InTurns && a.noticesPortions(r, where) {
		return
	}
	a.reach.Calls, in.InTurns, in.Portioned, in.posts = true, true, true, a.catalog.PostsNotifications(a.reach.Effects, in.Reached)
}

// noticesPortions reports whether anything could tell if the AFTER triggers of some rows fired before later rows were written.
func (a *analysis) noticesPortions(r *catalog.Relation, where *pg.Node) bool {
	own := a.family(a.root(r).OID)
	usesRows := func(expr *pg.Node) bool { return a.catalog.UsesTables(a.traits(expr).footprint) }
	notices := func(t catalog.Trigger) bool {
		f := a.catalog.FunctionByOID(t.Function)
		if f == nil || !t.Row || f.AnyTable || t.Before && (f.Notifies || f.Notices || a.catalog.UsesTables(f.Footprint)) {
			return true
		}
		return slices.ContainsFunc(slices.Collect(maps.Keys(f.Footprint)), func(oid uint32) bool { return own[oid] })
	}
	return a.awaitsLastRowFor(r, notices) || usesRows(where) || r.RowSecurity ||
		slices.ContainsFunc(r.Columns, func(c catalog.Column) bool { return usesRows(a.defaultExpr(&c)) })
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
