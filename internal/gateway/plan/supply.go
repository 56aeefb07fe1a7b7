package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// param returns a reference to arg. The numbers go on from the client's last.
func (a *analysis) param(arg physical.Arg) *pg.Node {
	i := slices.Index(a.extra, arg)
	if i < 0 {
		i, a.extra = len(a.extra), append(a.extra, arg)
	}
	return pg.MakeParamRefNode(int32(a.params+1+i), 0)
}

// arg is the inverse of param.
func (a *analysis) arg(number int) physical.Arg {
	if number <= a.params {
		return physical.Arg{Source: physical.FromClient, Index: number - 1}
	}
	return a.extra[number-a.params-1]
}

// supply replaces with parameters what the gateway knows better than a backend: the time of the transaction,
// its id, the session's pid, and the gateway's views and settings. It reports whether there was any.
func (a *analysis) supply(node *pg.Node) (found bool) {
	tree.Walk(node, func(n *pg.Node) bool {
		if target := n.GetResTarget(); target.GetVal() != nil {
			name := tree.ColumnName(target)
			if a.supply(target.Val) {
				found, target.Name = true, name
			}
			return false
		}
		if function := n.GetRangeFunction(); function != nil {
			found = a.supplyFrom(function) || found
			return false
		}
		replacement := a.supplied(n)
		if replacement != nil {
			found, n.Node = true, replacement.Node
		}
		return replacement == nil
	})
	return found
}

// supplyFrom is supply for functions in FROM, where a cast cannot stand but COALESCE can.
func (a *analysis) supplyFrom(function *pg.RangeFunction) (found bool) {
	for _, item := range function.Functions {
		call := item.GetList().Items[0]
		name := tree.ColumnName(&pg.ResTarget{Val: call})
		if len(function.Functions) > 1 || a.supplied(call) == nil {
			found = a.supply(pg.MakeListNode(call.GetFuncCall().GetArgs())) || found
			continue
		}
		if found, call.Node = true, a.supplied(call).Node; call.GetFuncCall() == nil {
			call.Node = tree.Expr("COALESCE($1)", &pg.Node{Node: call.Node}).Node
		}
		function.Alias = cmp.Or(function.Alias, &pg.Alias{Aliasname: name})
	}
	return found
}

func (a *analysis) supplied(node *pg.Node) *pg.Node {
	at := func(source physical.Source, cast string) *pg.Node {
		return tree.Expr("$1::pg_catalog.timestamptz"+cast, a.param(physical.Arg{Source: source}))
	}
	switch n := node.Node.(type) {
	case *pg.Node_SqlvalueFunction:
		if name := clockType(n.SqlvalueFunction); name != "" {
			return at(physical.TransactionTime, "::"+name)
		}
	case *pg.Node_TypeCast:
		constant := clockConstant(n.TypeCast.Arg)
		if constant == nil {
			break
		}
		schema, name := tree.Name(n.TypeCast.TypeName.Names)
		if a.catalog.OnlyTimes(a.typeNamed(schema, name)) {
			return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: a.fixClock(constant), TypeName: n.TypeCast.TypeName}}}
		}
	case *pg.Node_BoolExpr:
		return a.dumpedIndexes(node)
	case *pg.Node_RangeVar:
		if namesTableStatistics(n.RangeVar) {
			return a.summedStatistics(n.RangeVar)
		}
		if other := cmp.Or(declaredCaches(n.RangeVar), a.feedView(n.RangeVar)); other != nil {
			return other
		}
		if v := n.RangeVar; isGatewayView(v) {
			a.foreign = true
			var columns []string
			for _, c := range Views[v.Relname] {
				columns = append(columns, c.Name+" "+builtinTypes()[c.Type])
			}
			rows := tree.Select("SELECT * FROM pg_catalog.jsonb_to_recordset($1::jsonb) AS v ("+strings.Join(columns, ", ")+")", a.param(physical.Arg{Source: physical.FromView, View: v.Relname}))
			return tree.Subquery(rows, cmp.Or(v.Alias.GetAliasname(), v.Relname), tree.Strings(v.Alias.GetColnames())...)
		}
	case *pg.Node_FuncCall:
		switch name := tree.Builtin(node); {
		case len(n.FuncCall.Funcname) == 1 && a.isShadowed(a.beforeBuiltins(), name): // as tests do to now()
		case name == "current_setting" && len(n.FuncCall.Args) > 0:
			v, _ := valueOf(n.FuncCall.Args[0])
			if setting := strings.ToLower(v.Text); slices.Contains(routine.SessionSettings, setting) {
				return tree.Expr("$1::text", a.param(physical.Arg{Source: physical.Setting, View: setting}))
			}
		case a.needsSum(node):
			return a.summedSize(node)
		case slices.Contains(catalog.SlotFunctions, name):
			return a.slotCall(node, name)
		case n.FuncCall.Args != nil || n.FuncCall.AggStar || n.FuncCall.Over != nil:
		case name == "now", name == "transaction_timestamp":
			return at(physical.TransactionTime, "")
		case name == "statement_timestamp":
			return at(physical.StatementTime, "")
		case slices.Contains(positionFunctions, name):
			return a.feedPosition()
		case name == "pg_client_encoding":
			return tree.Expr("$1::name", a.param(physical.Arg{Source: physical.Setting, View: "client_encoding"}))
		case name == "pg_backend_pid":
			return tree.Expr("$1::int4", a.param(physical.Arg{Source: physical.BackendPID}))
		case gatewayFunction(node) == "transaction_id":
			a.foreign = true
			return tree.Expr("$1::text", a.param(physical.Arg{Source: physical.TransactionID}))
		}
	}
	return nil
}

var clockTypes = map[string]string{
	"CURRENT_DATE": "date", "CURRENT_TIME": "timetz", "CURRENT_TIMESTAMP": "timestamptz", "LOCALTIME": "time", "LOCALTIMESTAMP": "timestamp",
}

// clockType returns the type of CURRENT_DATE and its kin as SQL, or "" for CURRENT_USER and its kin.
func clockType(f *pg.SQLValueFunction) string {
	keyword, rounded := strings.CutSuffix(strings.TrimPrefix(f.Op.String(), "SVFOP_"), "_N")
	if rounded {
		return fmt.Sprintf("%s(%d)", clockTypes[keyword], f.Typmod)
	}
	return clockTypes[keyword]
}
