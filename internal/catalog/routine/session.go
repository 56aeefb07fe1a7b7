package routine

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// SessionSettings are the settings whose values a backend has only if it is told them.
var SessionSettings = []string{
	"transaction_isolation", "transaction_read_only", "transaction_deferrable",
	"default_transaction_isolation", "default_transaction_read_only", "default_transaction_deferrable",
	"statement_timeout", "transaction_timeout", "idle_in_transaction_session_timeout", "idle_session_timeout", "wal_sender_timeout",
	"client_encoding", "wal_level", "sluice.gather_memory", "sluice.result_buffer", "sluice.retry_timeout", "sluice.transaction_id",
}

// AsksSession reports whether a node may read one of the SessionSettings.
func AsksSession(n *pg.Node) bool {
	if n.GetRangeVar().GetRelname() == "pg_settings" {
		return true
	}
	call := n.GetFuncCall()
	if len(call.GetArgs()) == 0 || nameOf(call.Funcname).Name != "current_setting" {
		return false
	}
	name := constantOf(call.Args[0]).GetSval()
	return name == nil || slices.Contains(SessionSettings, strings.ToLower(name.Sval))
}

// AsksRole reports whether a node gives the current role, or may give its rights.
func AsksRole(n *pg.Node) bool {
	switch n.GetSqlvalueFunction().GetOp() {
	case pg.SQLValueFunctionOp_SVFOP_CURRENT_USER, pg.SQLValueFunctionOp_SVFOP_CURRENT_ROLE, pg.SQLValueFunctionOp_SVFOP_USER:
		return true
	}
	call := n.GetFuncCall()
	if call == nil {
		return false
	}
	name := nameOf(call.Funcname).Name
	return strings.HasPrefix(name, "has_") && strings.HasSuffix(name, "_privilege") ||
		slices.Contains([]string{"current_user", "getpgusername", "pg_has_role", "row_security_active"}, name)
}

// noteShow covers SHOW, which calls no function that a shard could replace.
func (c *Code) noteShow(show *pg.VariableShowStmt) {
	if name := strings.ToLower(show.Name); name == "all" || slices.Contains(SessionSettings, name) {
		c.Shows = name
	}
}
