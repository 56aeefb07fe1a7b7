package plan

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// FeedPosition is the view whose text is the end of the change feed.
const FeedPosition = "pg_current_wal_lsn"

// declaredPublications undoes pg_sluice.mute_publications.
const declaredPublications = "d.* FROM pg_catalog.pg_publication " + storedAlias + ` LEFT JOIN sluice.muted_publications ON publication OPERATOR(pg_catalog.=) oid,
	pg_catalog.jsonb_populate_record(` + storedAlias + ", COALESCE(declared, '{}')) d"

// feedView returns what to read in place of one of PostgreSQL's views of replication, or nil for any other relation.
func (a *analysis) feedView(v *pg.RangeVar) *pg.Node {
	var query string
	switch {
	case v.Schemaname != "" && v.Schemaname != "pg_catalog" || v.Alias.GetAliasname() == storedAlias:
		return nil
	case v.Relname == "pg_replication_slots":
		query = "SELECT s.* FROM sluice.pg_replication_slots r, pg_catalog.jsonb_populate_record(NULL::pg_catalog.pg_replication_slots, pg_catalog.to_jsonb(r)) s"
	case v.Relname == "pg_publication_tables":
		query = "SELECT * FROM sluice.pg_publication_tables"
	case v.Relname != "pg_publication" || !slices.Contains(a.catalog.Halves, 0):
		return nil
	case strings.Contains(a.sql, "tableoid"): // as pg_dump asks
		query = "SELECT " + storedAlias + ".tableoid, " + declaredPublications
	default:
		query = "SELECT " + declaredPublications
	}
	return tree.Subquery(tree.Select(query), cmp.Or(v.Alias.GetAliasname(), v.Relname), tree.Strings(v.Alias.GetColnames())...)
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
