package calls

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// queryVerbs begin the statements that can have a WITH clause.
var queryVerbs = []string{"select", "insert", "update", "delete", "merge", "values", "table", "with", "("}

// WithTransitions returns a trigger's call with a WITH query for each transition table that it names, and their rows as parameters.
func WithTransitions(cat *catalog.Catalog, path catalog.Path, call shardwire.Call, f *shardwire.Firing) (shardwire.Call, error) {
	words, _ := routine.Words(call.SQL) // the planner reports a syntax error
	table := cat.Relation(nil, f.Schema, f.Table)
	if table == nil || !slices.ContainsFunc(queryVerbs, routine.At(words, 0).Is) {
		return call, nil
	}
	var columns, queries []string
	for _, c := range table.Columns {
		columns = append(columns, sqltext.Quote(c.Name))
	}
	for _, name := range slices.Sorted(maps.Keys(f.Rows)) {
		if !slices.ContainsFunc(words, func(w routine.Word) bool { return w.Name && w.Text == name }) {
			continue
		}
		// A function that the trigger calls would mean the other.
		if cat.Relation(path, "", name) != nil || cat.IsTemporary("", name) {
			return call, sqlerr.Unsupported("Give it another name.", "across shards, the transition table %s of trigger %s cannot hide a table", name, f.Trigger)
		}
		call.Types, call.Values = append(slices.Clip(call.Types), pgtype.TextOID), append(slices.Clip(call.Values), new(f.Rows[name]))
		queries = append(queries, fmt.Sprintf("%s AS (SELECT %s FROM pg_catalog.unnest($%d::%s[]) AS sluice_rows (%[2]s))",
			sqltext.Quote(name), strings.Join(columns, ", "), len(call.Types), table.QualifiedName()))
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
	return call, nil
}
