package plan

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// SetConfig is a SELECT of nothing but calls of set_config. Its row holds the new values, as text.
type SetConfig struct {
	Calls []SetConfigCall
	// Arguments is a query of all the calls' arguments, if any is computed. It tells the parameters' types.
	Arguments string
}

// SetConfigCall is one call of set_config, and the name of its column.
type SetConfigCall struct {
	Column string
	// Query, unless empty, gives the three arguments. It runs after the calls before it, whose effects it may read.
	Query              string
	Name, Value, Local physical.Value
	// Cast, unless empty, is such a query for arguments that are given, but under casts that may change them.
	Cast string `json:",omitempty"`
}

// setConfig returns nil unless q is a SetConfig. With FROM or WHERE, it may have only one call.
func setConfig(q *pg.SelectStmt) (*SetConfig, error) {
	selecting := func(targets []*pg.Node) *pg.Node {
		return tree.Node(&pg.SelectStmt{
			TargetList: targets, FromClause: q.FromClause, WhereClause: q.WhereClause, WithClause: q.WithClause,
			LimitCount: q.LimitCount, LimitOption: q.LimitOption, Op: pg.SetOperation_SETOP_NONE,
		})
	}
	for _, n := range q.TargetList {
		if !callsSetConfig(n.GetResTarget().Val) {
			return nil, nil
		}
	}
	bare := tree.Equal(tree.Node(q), tree.Node(tree.Query(q.TargetList)), nil)
	if len(q.TargetList) == 0 || !bare && (len(q.TargetList) > 1 || !tree.Equal(tree.Node(q), selecting(q.TargetList), nil)) {
		return nil, nil
	}
	var statement SetConfig
	var all []*pg.Node
	var err error
	computed := false
	for _, n := range q.TargetList {
		target := n.GetResTarget()
		call := SetConfigCall{Column: tree.ColumnName(target)}
		arguments := typedArguments(target.Val.GetFuncCall().Args)
		all = append(all, arguments...)
		if values, given := argumentValues(target.Val); given && bare {
			call.Name, call.Value, call.Local = values[0], values[1], values[2]
			if slices.ContainsFunc(values, mayRespell) {
				if call.Cast, err = tree.Print(selecting(arguments)); err != nil {
					return nil, err
				}
			}
		} else if call.Query, err = tree.Print(selecting(arguments)); err != nil {
			return nil, err
		}
		computed = computed || call.Query != ""
		statement.Calls = append(statement.Calls, call)
	}
	if computed {
		statement.Arguments, err = tree.Print(selecting(all))
	}
	return &statement, err
}

// mayRespell reports whether a cast may make other text of a value: a parameter can have any type, and char loses its blanks.
func mayRespell(v physical.Value) bool { return v.Cast != 0 || v.Type == pgtype.BPCharOID }

func callsSetConfig(n *pg.Node) bool {
	if tree.Builtin(n) != "set_config" {
		return false
	}
	call := n.GetFuncCall()
	plain := &pg.FuncCall{Funcname: call.Funcname, Args: call.Args, Funcformat: call.Funcformat}
	return len(call.Args) == 3 && tree.Equal(n, &pg.Node{Node: &pg.Node_FuncCall{FuncCall: plain}}, nil)
}

// typedArguments passes set_config's arguments through functions that take the same types. A cast would accept more.
func typedArguments(args []*pg.Node) []*pg.Node {
	return tree.Select("SELECT pg_catalog.textcat($1, ''), pg_catalog.textcat($2, ''), pg_catalog.booleq($3, true)", args...).TargetList
}
