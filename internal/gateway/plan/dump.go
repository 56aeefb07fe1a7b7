package plan

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// pg_dump lists indexes by a query with this start and this condition, in 15 to 18.
const dumpListing, dumpCondition = "SELECT t.tableoid, t.oid, i.indrelid, t.relname AS indexname, ", "i.indisvalid OR t2.relkind = 'p'"

// dumpedIndexes returns what replaces that condition, or nil for any other node. pg_dump leaves out invalid indexes, since in
// PostgreSQL those are failed builds. Here those are scaffolds, and any other is part of the schema, though a shard has given it up.
func (s source) dumpedIndexes(node *pg.Node) *pg.Node {
	terms := node.GetBoolExpr().GetArgs()
	if !strings.HasPrefix(s.sql, dumpListing) || len(terms) != 2 || !tree.Equal(terms[0], tree.Ref("i", "indisvalid"), nil) {
		return nil
	}
	return tree.Expr(dumpCondition + " OR NOT sluice.is_scaffold(t.relname)")
}
