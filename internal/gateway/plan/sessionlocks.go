package plan

import (
	"fmt"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A session-level advisory lock belongs to the gateway. Within a larger statement it is planned as a transaction-level one, which
// runs on shard 0 for just the rows that PostgreSQL would come to. There a call stands in for it, which the session answers.

func isSessionLock(n *pg.Node) bool {
	arguments := len(n.GetFuncCall().GetArgs())
	return (arguments == 1 || arguments == 2) && advisoryFunction.MatchString(tree.Builtin(n))
}

// asCalledLock returns what such a function amounts to for its statement.
func (s source) asCalledLock(f *catalog.Function) *catalog.Function {
	called := s.catalog.AsCall(f)
	called.Reach = catalog.ShardZero
	return called
}

// callForLock puts a call in the place of such a function.
func (a *analysis) callForLock(n *pg.Node) error {
	call, name := n.GetFuncCall(), tree.Builtin(n)
	for i, arg := range call.Args {
		call.Args[i] = tree.Cast(arg, "pg_catalog", fmt.Sprint("int", 8/len(call.Args)))
	}
	arguments, values, err := a.farArguments(n, func(far *pg.Node) *pg.SelectStmt { return tree.Query([]*pg.Node{tree.Target("", far)}) })
	if strings.HasPrefix(name, "pg_advisory_lock") {
		n.Node = tree.Expr("sluice.call_void("+arguments+")", values).Node
	} else {
		n.Node = tree.Expr("sluice.call_volatile("+arguments+", NULL::pg_catalog.bool)", values).Node
	}
	return err
}
