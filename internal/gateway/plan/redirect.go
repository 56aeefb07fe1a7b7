package plan

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// Redirect returns s, or a copy that reads an earlier step's rows by a query. That gets the number of each column's parameter.
func Redirect(s *physical.Step, input int, query func(params []int) string) *physical.Step {
	number := func(arg physical.Arg) int { return slices.Index(s.Args, arg) + 1 }
	column := func(i int) physical.Arg { return physical.Arg{Source: physical.FromStep, Step: input, Index: i} }
	var params []int
	for number(column(len(params))) > 0 {
		params = append(params, number(column(len(params))))
	}
	if params == nil {
		return s
	}
	// What receive wrote is ROWS FROM (unnest($1::text[]), unnest($2::text[])).
	redirected, text := *s, source{sql: s.SQL}
	redirected.SQL = ""
	var rows sqltext.Token
	copied := 0
	for t := text.first(); t.Kind != sqltext.End; t = text.next(t) {
		if text.is(t, "rows") {
			rows = t
		} else if t.Kind == sqltext.Param && t.ParamNumber(s.SQL) == params[0] {
			redirected.SQL += s.SQL[copied:rows.Start] + "(" + query(params) + ")"
			copied = text.closing(text.next(text.next(rows))).End
		}
	}
	redirected.SQL += s.SQL[copied:]
	return &redirected
}
