package plan

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// summedLocation marks a call that summedSize has dealt with.
const summedLocation = -2

func (s source) needsSum(n *pg.Node) bool {
	return n.GetFuncCall().GetLocation() != summedLocation && s.catalog.SumsSize(tree.Builtin(n))
}

// summedSize returns a call of pg_table_size or its kin as a sum over the shards, or nil if it cannot.
func (s source) summedSize(n *pg.Node) *pg.Node {
	function, own := tree.Builtin(n), tree.Clone(n)
	args := n.GetFuncCall().Args
	if len(args) != 1 && (len(args) != 2 || !tree.Equal(args[1], tree.Expr("'main'"), nil) && !tree.Equal(args[1], tree.Expr("'main'::text"), nil)) {
		return nil
	}
	name := "size_name"
	if function == "pg_database_size" {
		name = "database_name"
	}
	own.GetFuncCall().Location = summedLocation
	return tree.Expr("COALESCE(sluice.total_size(sluice."+name+"($1), ARRAY(SELECT "+function+" FROM sluice.sizes)), $2)", tree.Clone(args[0]), own)
}
