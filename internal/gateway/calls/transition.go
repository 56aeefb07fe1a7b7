package calls

import (
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// queryVerbs begin the statements that can have a WITH clause.
var queryVerbs = []string{"select", "insert", "update", "delete", "merge", "values", "table", "with", "("}

// Transitions has the transition tables of the latest statement-level trigger at each depth of each shard.
// Only a call that carries the trigger's secret gets them: other code can run at that depth, with other rights.
type Transitions struct{ latest map[triggerDepth]*transition }

type triggerDepth struct{ shard, depth int }

type transition struct {
	*shardwire.Firing
	secret string
	// columns has an array of text for each column of the tables that have been used.
	columns map[string][]*string
}

// Keep takes a trigger that is about to act, and returns its secret.
func (ts *Transitions) Keep(shard int, f *shardwire.Firing) string {
	if ts.latest == nil {
		ts.latest = map[triggerDepth]*transition{}
	}
	t := &transition{f, rand.Text(), map[string][]*string{}}
	ts.latest[triggerDepth{shard, f.Depth}] = t
	return t.secret
}

// Give returns a call with a WITH query for each transition table that it names, and their rows as parameters.
func (ts *Transitions) Give(cat *catalog.Catalog, path catalog.Path, shard int, call shardwire.Call) (*shardwire.Call, error) {
	t := ts.latest[triggerDepth{shard, call.Triggers}]
	if t == nil || len(t.Rows) == 0 || !slices.Contains(call.Settings, t.secret) {
		return &call, nil
	}
	words, _ := routine.Words(call.SQL) // the planner reports a syntax error
	table := cat.Relation(nil, t.Schema, t.Table)
	if table == nil || !slices.ContainsFunc(queryVerbs, routine.At(words, 0).Is) {
		return &call, nil
	}
	var queries []string
	for _, name := range slices.Sorted(maps.Keys(t.Rows)) {
		if !slices.ContainsFunc(words, func(w routine.Word) bool { return w.Name && w.Text == name }) {
			continue
		}
		// A write would go to the other.
		if cat.Relation(path, "", name) != nil || cat.IsTemporary("", name) {
			return nil, sqlerr.Unsupported("Give it another name.", "across shards, the transition table %s of trigger %s cannot hide a table", name, t.Trigger)
		}
		query, err := t.pass(cat, table, name, &call)
		if err != nil {
			return nil, err
		}
		queries = append(queries, fmt.Sprintf("%s AS (%s)", sqltext.Quote(name), query))
	}
	switch added := strings.Join(queries, ", "); {
	case queries == nil:
	case !words[0].Is("with"):
		call.SQL = "WITH " + added + " " + call.SQL
	default:
		at := words[0].End
		if routine.At(words, 1).Is("recursive") {
			at = words[1].End
		}
		call.SQL = call.SQL[:at] + " " + added + "," + call.SQL[at:]
	}
	return &call, nil
}

// pass adds one table's rows to a call's parameters, and returns the query that reads them.
func (t *transition) pass(cat *catalog.Catalog, table *catalog.Relation, name string, call *shardwire.Call) (_ string, err error) {
	if t.columns[name] == nil {
		if t.columns[name], err = byColumn(t.Rows[name], max(1, len(table.Columns))); err != nil {
			return "", err
		}
	}
	query, types, err := plan.StoredRows(cat, table.Columns, len(call.Types))
	values := make([]*string, len(types))
	copy(values, t.columns[name])
	call.Types, call.Values = slices.Concat(call.Types, types), slices.Concat(call.Values, values)
	return query, err
}

var errTransition = sqlerr.New(sqlerr.CodeInternal, "a transition table is malformed")

// byColumn turns the text of an array of rows into that of an array for each column.
func byColumn(text string, width int) ([]*string, error) {
	var rows []string
	types := pgtype.NewMap()
	if types.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, []byte(text), &rows) != nil {
		return nil, errTransition
	}
	columns := make([][][]byte, width)
	for _, row := range rows {
		values, ok := sqltext.CutRecord(row, width)
		if !ok {
			return nil, errTransition
		}
		for i, value := range values {
			columns[i] = append(columns[i], value)
		}
	}
	arrays := make([]*string, width)
	for i, values := range columns {
		arrays[i] = new(sqltext.Array(values))
	}
	return arrays, nil
}
