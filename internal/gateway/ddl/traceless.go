package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A backend that may have run users' code under a changing schema serves only that session from then on. The next
// session's DDL then starts on a new one, which takes several times as long as the statement to plan Sluice's functions.

// runsNoUsersCode reports whether the statement is a whole transaction that changes the schema, and can call no user's function.
func (c *change) runsNoUsersCode() bool {
	if !c.Alone || !c.locked || c.temporary || c.Options.Level == txn.Bare {
		return false
	}
	switch c.Tree.Node.(type) {
	case *pg.Node_CreateStmt, *pg.Node_AlterTableStmt, *pg.Node_IndexStmt, *pg.Node_ViewStmt, *pg.Node_CreateSeqStmt,
		*pg.Node_CommentStmt, *pg.Node_GrantStmt, *pg.Node_RenameStmt, *pg.Node_DropStmt:
	default:
		return false
	}
	return !hidesCalls(c.before) && !tree.Any(c.Tree, c.mayLeaveTraces)
}

// hidesCalls reports whether DDL may call a function that it does not name: that of a check, index, policy, operator, cast or domain.
func hidesCalls(cat *catalog.Catalog) bool {
	return typesHideCalls(cat) || slices.ContainsFunc(cat.Relations(), func(r *catalog.Relation) bool {
		return len(r.Computes) > 0 || len(r.Calls) > 0 && r.Kind != catalog.View
	})
}

// typesHideCalls is hidesCalls for operators, casts and domains.
func typesHideCalls(cat *catalog.Catalog) bool {
	return slices.ContainsFunc(cat.UserFunctions(), func(f *catalog.Function) bool { return f.Implicit }) ||
		slices.ContainsFunc(cat.Types(), func(t *catalog.Type) bool { return t.Default != "" })
}

func (c *change) mayLeaveTraces(n *pg.Node) bool {
	// A field may be a call of a function with one argument.
	return n.GetAIndirection() != nil || len(n.GetColumnRef().GetFields()) > 1 ||
		c.callsAny(n, func(f *catalog.Function) bool { return !f.Builtin() || f.Traces || f.Holds || f.Unbounded })
}

// callsAny reports whether a node is a call that may be of a function which passes a test.
func (c *change) callsAny(n *pg.Node, test func(*catalog.Function) bool) bool {
	call := n.GetFuncCall()
	if call == nil {
		return false
	}
	schema, name := tree.Name(call.Funcname)
	return slices.ContainsFunc(c.before.Functions(c.Path, schema, name), test)
}
