// Package exchange makes one SQL statement of the steps that a shard has in a physical.Write, and orders the queries of WITH for it.
//
// Each step becomes a WITH query. Between two of them stands an exchange: a call that hands the rows of
// one to the gateway, and waits for the inputs of the next. To PostgreSQL that is one command, so no
// step sees another's writes, and triggers and foreign keys wait for the last.
package exchange

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// Inputs returns those of a step's Args whose values come through the exchange before it, in their order there.
func Inputs(step *physical.Step) []physical.Arg {
	return slices.DeleteFunc(slices.Clone(step.Args), func(arg physical.Arg) bool { return arg.Source != physical.FromStep })
}

// Statement returns the step that runs some others in their order, and stops at an exchange after each. It gives no rows.
// Its first parameter has the inputs of the first step. If that is NULL, it begins with an exchange too.
func Statement(steps []*physical.Step) *physical.Step {
	whole := &physical.Step{Args: []physical.Arg{{Source: physical.FirstInputs}}}
	for _, step := range steps {
		for _, arg := range step.Args {
			if arg.Source != physical.FromStep && arg.Source != physical.Token && !slices.Contains(whole.Args, arg) {
				whole.Args = append(whole.Args, arg)
			}
		}
		whole.Relocates = whole.Relocates || step.Relocates
	}
	whole.Args = append(whole.Args, physical.Arg{Source: physical.Token})
	token := len(whole.Args)

	var sql, turns strings.Builder
	fmt.Fprintf(&sql, "WITH sluice_exchange_0 (inputs) AS MATERIALIZED (SELECT COALESCE($1::pg_catalog.text[], sluice.exchange(0, NULL, $%d)))", token)
	for i, step := range steps {
		returning, rows := "", "pg_catalog.array_agg(ROW(s.*)::pg_catalog.text)"
		if step.Rowless {
			returning, rows = " RETURNING NULL", "NULL"
		}
		fmt.Fprintf(&sql, ", sluice_step_%d AS MATERIALIZED (%s%s)", i+1, spell(step, i, whole.Args), returning)
		fmt.Fprintf(&sql, ", sluice_exchange_%d (inputs) AS MATERIALIZED (SELECT sluice.exchange(pg_catalog.count(*), %s, $%d) FROM sluice_step_%[1]d s)", i+1, rows, token)
	}
	// PostgreSQL runs a WITH query when its rows are first needed, and CASE needs them in order. No exchange gives NULL.
	// The notes of foreign keys tell by a setting which step has changed their rows.
	for i, step := range append(slices.Clip(steps), new(physical.Step)) {
		fmt.Fprintf(&turns, " WHEN (TABLE sluice_exchange_%d) IS NULL THEN true WHEN pg_catalog.set_config('sluice.key_step', '%d', true) IS NULL THEN true", i, step.Rank)
	}
	whole.SQL = sql.String() + " SELECT WHERE CASE" + turns.String() + " END"
	return whole
}

// spell returns a step's text, given the number of the exchange before it, and the Args of the whole statement.
func spell(step *physical.Step, exchange int, args []physical.Arg) string {
	inputs := Inputs(step)
	return sqltext.ReplaceParams(step.SQL, func(n int) string {
		if at := slices.Index(inputs, step.Args[n-1]); at >= 0 {
			return fmt.Sprintf("(SELECT inputs[%d]::pg_catalog.text[] FROM sluice_exchange_%d)", at+1, exchange)
		}
		return "$" + strconv.Itoa(1+slices.Index(args, step.Args[n-1]))
	})
}
