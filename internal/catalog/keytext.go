package catalog

import (
	"slices"
	"strings"
	"unicode"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// Concatenation and casts to text go by settings only for some types. These types print alike under all,
// and these built-in functions and operators make no others of them.
var (
	steadyTypes = []uint32{
		pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.BoolOID, pgtype.UUIDOID,
	}
	steadyTypeNames = strings.Fields("text varchar bpchar char character int2 int4 int8 smallint int integer bigint numeric decimal bool boolean uuid")
	steadyBuiltins  = strings.Fields("|| + - * / % = <> < <= > >= ~ ~* !~ !~* ~~ ~~* !~~ !~~* btrim char_length concat concat_ws initcap left length " +
		"lower lpad ltrim md5 position regexp_replace repeat replace reverse right rpad rtrim split_part strpos substr substring translate upper")
)

// asksNothing reports whether no setting can change a function's result.
func (c *Catalog) asksNothing(f *Function) bool {
	return f.Asks == "" || f.Asks == routine.ConversionSettings &&
		!slices.ContainsFunc(c.KeyFunctions(&GlobalKey{Calls: []uint32{f.OID}}), func(g *Function) bool { return !c.hasSteadyValues(g) })
}

// hasSteadyValues reports whether all values in a function have steadyTypes, if those in the stored code that it calls do.
func (c *Catalog) hasSteadyValues(f *Function) bool {
	unsteady := func(oid uint32) bool { return !slices.Contains(steadyTypes, oid) }
	namesOther := func(t routine.Name) bool { // a declaration also lists a length or a bracket
		return strings.ContainsFunc(t.Name, unicode.IsLetter) && !slices.Contains(steadyTypeNames, t.Name) || c.typesByName[t.Name] != nil
	}
	callsOther := func(call routine.Call) bool {
		called := c.calledAs(call)
		return !slices.Contains(steadyBuiltins, call.Name.Name) &&
			(called == nil || slices.ContainsFunc(called, func(g *Function) bool { return g.Builtin() || unsteady(g.Result) }))
	}
	code := f.code
	return code.Tables == nil && code.Dynamic == "" && !code.ClockKeywords && !unsteady(f.Result) && !slices.ContainsFunc(f.Types, unsteady) &&
		!slices.ContainsFunc(code.Types, namesOther) && !slices.ContainsFunc(code.Calls, callsOther) &&
		!slices.ContainsFunc(code.Operators, func(o routine.Name) bool { return !slices.Contains(steadyBuiltins, o.Name) })
}
