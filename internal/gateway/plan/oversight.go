package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

var activityViews = []string{"pg_stat_activity", "pg_locks", "pg_stat_ssl"}

// oversees reports whether a statement looks at the cluster's sessions or signals them, and names no user's table.
// An operator needs those most when nothing else gets through.
func (s source) oversees(statement *pg.Node) bool {
	looks := func(n *pg.Node) bool {
		v, function := n.GetRangeVar(), tree.Builtin(n)
		return slices.Contains(activityViews, v.GetRelname()) || v.GetSchemaname() == "sluice" && isGatewayView(v) ||
			function == "pg_blocking_pids" || function == "pg_cancel_backend" || function == "pg_terminate_backend"
	}
	isUsers := func(n *pg.Node) bool {
		v := n.GetRangeVar()
		return v != nil && v.Schemaname != "sluice" && s.catalog.Relation(s.path, v.Schemaname, v.Relname) != nil
	}
	return statement.GetSelectStmt() != nil && tree.Any(statement, looks) && !tree.Any(statement, isUsers)
}
