package plan

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
	"github.com/sluicedb/sluice/internal/gateway/sqltext"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// someTime stands for a date or time whose type depends on the other arguments.
const someTime = ^uint32(0)

// timeArguments has the built-in functions that may read a quoted constant as a time, with the type at each position.
var timeArguments = map[string][]uint32{
	"daterange": {pgtype.DateOID, pgtype.DateOID}, "tsrange": {pgtype.TimestampOID, pgtype.TimestampOID},
	"tstzrange": {pgtype.TimestamptzOID, pgtype.TimestamptzOID}, "date_add": {pgtype.TimestamptzOID}, "date_subtract": {pgtype.TimestamptzOID},
	"age": {someTime, someTime}, "generate_series": {someTime, someTime}, "overlaps": {someTime, someTime, someTime, someTime},
	"date_bin": {0, someTime, someTime}, "date_trunc": {0, someTime}, "timezone": {0, pgtype.TimestamptzOID},
	"datemultirange": {someTime}, "tsmultirange": {someTime}, "tstzmultirange": {someTime},
}

// supplyNowArguments is supplyNow for the arguments of functions. It refuses those whose type it cannot tell.
func (a *analysis) supplyNowArguments(node *pg.Node) (found bool, err error) {
	tree.Walk(node, func(n *pg.Node) bool {
		call := cmp.Or(n.GetFuncCall(), n.GetCallStmt().GetFunccall())
		for i, arg := range call.GetArgs() {
			if arg = cmp.Or(arg.GetNamedArgExpr().GetArg(), arg); !mentionsClock(arg) {
				continue
			}
			types, text := a.argumentTypes(call, i), arg.GetAConst().GetSval().GetSval()
			switch {
			case len(types) == 1 && a.catalog.OnlyTimes(types[0]):
				found, arg.Node = true, a.fixClockAs(arg, types[0]).Node
			case slices.Contains(types, pgtype.TextOID) && !sqltext.IsClockLiteral(text) && !strings.ContainsAny(text, "0123456789{[("): // prose
			case slices.Contains(types, someTime) || slices.ContainsFunc(types, a.catalog.OnlyTimes):
				err = sqlerr.Unsupported("Cast it to its type, as in 'now'::timestamptz.", "the argument %q may be a time that each shard would take from its own clock", text)
			}
		}
		return true
	})
	return found, err
}

// argumentTypes returns the different types that a call's argument i has among the functions that it may mean.
func (s source) argumentTypes(call *pg.FuncCall, i int) (types []uint32) {
	schema, name := tree.Name(call.Funcname)
	if oid := s.typeNamed(schema, name); len(call.Args) == 1 && s.catalog.OnlyTimes(oid) { // a cast
		return []uint32{oid}
	}
	for _, f := range s.catalog.Functions(s.path, schema, name) {
		switch {
		case f.Builtin() && i < len(timeArguments[name]):
			types = append(types, timeArguments[name][i])
		case f.Builtin():
			types = append(types, pgtype.TextOID)
		case f.Takes(len(call.Args)):
			types = append(types, s.argumentType(f, call, i))
		}
	}
	slices.Sort(types)
	return slices.Compact(types)
}

func (s source) argumentType(f *catalog.Function, call *pg.FuncCall, i int) uint32 {
	named := call.Args[i].GetNamedArgExpr()
	for n, declared := range f.Arguments {
		position := n
		if f.Procedure {
			position = f.Position(n+1) - 1
		}
		if f.Variadic && n == len(f.Arguments)-1 && named == nil && i >= position && !call.FuncVariadic {
			if t := s.catalog.TypeByOID(declared.Type); t != nil {
				return t.Element
			}
			return s.typeNamed("pg_catalog", strings.TrimPrefix(builtinTypes()[declared.Type], "_"))
		}
		if named == nil && position == i || named != nil && named.Name == declared.Name {
			return declared.Type
		}
	}
	return 0
}
