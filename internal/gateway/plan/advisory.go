package plan

import (
	"regexp"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// AdvisoryLock is a SELECT of nothing but a call that takes or releases a session-level advisory lock.
type AdvisoryLock struct {
	Column              string
	Try, Unlock, Shared bool
	// Key is a query, with the statement's parameters, for the call's arguments: one bigint or two integers.
	Key string
	// Operands has one for each argument.
	Operands []Operand
}

// Operand is an argument that is a bare Param, from 1, or a number's Text. It is zero for any other.
type Operand struct {
	Param int
	Text  string
}

func operand(arg *pg.Node) Operand {
	if n := arg.GetAConst().GetIval(); n != nil {
		return Operand{Text: strconv.Itoa(int(n.Ival))}
	}
	return Operand{Param: int(arg.GetParamRef().GetNumber()), Text: arg.GetAConst().GetFval().GetFval()}
}

func (*AdvisoryLock) statement() {}

var advisoryFunction = regexp.MustCompile(`^pg_(?:(try_)?advisory_lock|advisory_(unlock))(_shared)?$`)

// transactionLock describes a SELECT of nothing but a call that takes a transaction-level lock, if its key may be computed twice.
func (a *analysis) transactionLock() *AdvisoryLock {
	targets := a.node.GetSelectStmt().GetTargetList()
	if len(targets) != 1 {
		return nil
	}
	target := targets[0].GetResTarget()
	before, after, found := strings.Cut(tree.Builtin(target.Val), "_advisory_xact_")
	if !found || !tree.Equal(a.node, tree.Node(tree.Query(targets)), nil) || a.rewritten || a.unsettled() || a.returnsSets(targets) || tree.Any(a.node, a.needsMore) {
		return nil
	}
	for _, arg := range target.Val.GetFuncCall().Args {
		if t := a.traits(arg); !t.movable() || t.volatile || t.userCode || t.clock {
			return nil
		}
	}
	lock, _ := advisoryLock(before+"_advisory_"+after, target) // without it, the statement runs as any other
	return lock
}

// needsMore reports whether a node needs more than the client's parameters.
func (a *analysis) needsMore(n *pg.Node) bool {
	return n.GetSubLink() != nil || n.GetParamRef() != nil && a.arg(int(n.GetParamRef().Number)).Source != physical.FromClient
}

// advisoryLock reads the target as a call of this function. It returns nil if that is none for session-level locks.
func advisoryLock(function string, target *pg.ResTarget) (*AdvisoryLock, error) {
	name, args := advisoryFunction.FindStringSubmatch(function), target.Val.GetFuncCall().GetArgs()
	if name == nil || len(args) == 0 || len(args) > 2 {
		return nil, nil
	}
	keyType := "int8"
	if len(args) == 2 {
		keyType = "int4"
	}
	var keys []*pg.Node
	var operands []Operand
	for _, arg := range args {
		keys = append(keys, tree.Target("", tree.Cast(arg, "pg_catalog", keyType)))
		operands = append(operands, operand(arg))
	}
	key, err := tree.Print(tree.Node(tree.Query(keys)))
	if err != nil {
		return nil, err
	}
	return &AdvisoryLock{Column: tree.ColumnName(target), Try: name[1] != "", Unlock: name[2] != "", Shared: name[3] != "", Key: key, Operands: operands}, nil
}
