package plan

import (
	"regexp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// AdvisoryLock is a SELECT of nothing but a call that takes or releases a session-level advisory lock.
type AdvisoryLock struct {
	Column              string
	Try, Unlock, Shared bool
	// Key is a query, with the statement's parameters, for the call's arguments: one bigint or two integers.
	Key string
}

func (*AdvisoryLock) statement() {}

var advisoryFunction = regexp.MustCompile(`^pg_(?:(try_)?advisory_lock|advisory_(unlock))(_shared)?$`)

// advisoryLock returns nil if the target is no such call.
func advisoryLock(target *pg.ResTarget) (Statement, error) {
	name, args := advisoryFunction.FindStringSubmatch(tree.Builtin(target.Val)), target.Val.GetFuncCall().GetArgs()
	if name == nil || len(args) == 0 || len(args) > 2 {
		return nil, nil
	}
	keyType := "int8"
	if len(args) == 2 {
		keyType = "int4"
	}
	var keys []*pg.Node
	for _, arg := range args {
		keys = append(keys, tree.Target("", tree.Cast(arg, "pg_catalog", keyType)))
	}
	key, err := tree.Print(tree.Node(tree.Query(keys)))
	if err != nil {
		return nil, err
	}
	return &AdvisoryLock{Column: tree.ColumnName(target), Try: name[1] != "", Unlock: name[2] != "", Shared: name[3] != "", Key: key}, nil
}
