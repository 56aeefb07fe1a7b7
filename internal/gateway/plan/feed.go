package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// FeedPosition is the view whose text is the end of the change feed.
const FeedPosition = "pg_current_wal_lsn"

// feedView returns what to read in place of one of PostgreSQL's views of replication, or nil for any other relation.
func feedView(v *pg.RangeVar) *pg.Node {
	if v.Relname != "pg_replication_slots" && v.Relname != "pg_publication_tables" || v.Schemaname != "" && v.Schemaname != "pg_catalog" {
		return nil
	}
	return tree.Subquery(tree.Select("SELECT * FROM sluice."+v.Relname), cmp.Or(v.Alias.GetAliasname(), v.Relname), tree.Strings(v.Alias.GetColnames())...)
}

var positionFunctions = []string{"pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn"}

func (a *analysis) feedPosition() *pg.Node {
	return tree.Expr("$1::pg_catalog.pg_lsn", a.param(physical.Arg{Source: physical.FromView, View: FeedPosition}))
}

func (a *analysis) slotCall(node *pg.Node, name string) *pg.Node {
	node = tree.Clone(node)
	call := node.GetFuncCall()
	call.Funcname = []*pg.Node{pg.MakeStrNode("sluice"), pg.MakeStrNode(name)}
	if a.supply(pg.MakeListNode(call.Args)); name == "pg_create_logical_replication_slot" {
		call.Args = slices.Insert(call.Args, 0, a.feedPosition())
	}
	return node
}
