package globalkey

import (
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Forget returns the statement that takes a key's triggers and entries off a shard.
func Forget(id string) shardwire.Statement { return catalog.Privileged("forget_key", id) }

// Empty returns the statement that follows TRUNCATE of these keys' tables.
func Empty(ids []string) shardwire.Statement { return catalog.Privileged("empty_keys", arrayOf(ids)) }

// Watch returns the statement that starts a key anew on a shard, with no entries, and has all later writes noted.
// Its result is the size of the table there.
func Watch(k catalog.TableKey) (shardwire.Statement, error) {
	was, err := captureOf(k, "old")
	if err != nil {
		return shardwire.Statement{}, err
	}
	is, err := captureOf(k, "new")
	if err != nil {
		return shardwire.Statement{}, err
	}
	const note = "CASE WHEN %s IS NOT NULL THEN pg_sluice.note(%s, %d, %[1]s, %[4]s, %s) END"
	released := fmt.Sprintf(note, was.value, sqltext.Literal(k.ID), -1, was.shardKey, "NULL")
	claimed := fmt.Sprintf(note, is.value, sqltext.Literal(k.ID), 1, is.shardKey, is.shown)
	changed := fmt.Sprintf("CASE WHEN (%s, %s) IS DISTINCT FROM (%s, %s) THEN %s OR %s END", was.value, was.shardKey, is.value, is.shardKey, released, claimed)
	return catalog.Privileged("watch_key", k.Table.QualifiedName(), k.ID, claimed, changed, released), nil
}

// NoteRows returns the statement that notes a key's values in all the rows that a shard has.
func NoteRows(k catalog.TableKey) (shardwire.Statement, error) {
	row, err := captureOf(k, "stored")
	query := fmt.Sprintf("SELECT ARRAY[%s, %s, %s]::text FROM ONLY %s stored WHERE %[1]s IS NOT NULL", row.value, row.shardKey, row.shown, k.Table.QualifiedName())
	return catalog.Privileged("note_rows", k.Table.QualifiedName(), k.ID, query), err
}

// capture is the SQL for what a note says of a row. Each is a text.
type capture struct {
	// value is the same for the rows that the index takes for equal, and NULL for one that conflicts with none.
	value    string
	shardKey string
	// shown is NULL if PostgreSQL would hide the value from the role.
	shown string
}

func captureOf(k catalog.TableKey, row string) (c capture, err error) {
	counts, visible := []string{k.Condition()}, []string{"NOT row_security_active(tableoid)"}
	var spelled, shown []string
	for _, p := range k.Parts {
		spelled = append(spelled, bytewise(p.Spelling()))
		shown = append(shown, bytewise(fmt.Sprintf("CASE WHEN (%s) IS NULL THEN 'null' ELSE concat(%[1]s) END", p.SQL)))
		if !k.NullsEqual {
			counts = append(counts, "("+p.SQL+") IS NOT NULL")
		}
		if p.Column == 0 {
			visible = append(visible, "has_table_privilege(tableoid, 'SELECT')")
		} else {
			visible = append(visible, fmt.Sprintf("has_column_privilege(tableoid, %d::int2, 'SELECT')", p.Column))
		}
	}
	// Unlike AND, CASE keeps an expression from the rows that the predicate leaves out.
	c.value = "ARRAY[" + strings.Join(spelled, ", ") + "]::text"
	for _, condition := range slices.Backward(counts) {
		c.value = "CASE WHEN " + condition + " THEN " + c.value + " END"
	}
	column := k.Table.KeyColumn()
	c.shardKey = "sluice.key_text(" + column.Base.Hashable(sqltext.Quote(column.Name)) + ")"
	c.shown = "CASE WHEN " + strings.Join(visible, " AND ") + " THEN concat_ws(', ', " + strings.Join(shown, ", ") + ") END"
	for _, sql := range []*string{&c.value, &c.shardKey, &c.shown} {
		if *sql, err = ofRow(bytewise(*sql), row); err != nil {
			return capture{}, err
		}
	}
	return c, nil
}

func bytewise(text string) string { return "(" + text + `) COLLATE "C"` }

// ofRow puts a row's name before each column in an expression. It leaves the rest of the text as PostgreSQL printed it.
func ofRow(expression, row string) (string, error) {
	const prefix = "SELECT "
	parsed, err := sqltext.Parse(prefix + expression)
	if err != nil {
		return "", err
	}
	var starts []int
	tree.Walk(parsed[0].Stmt, func(n *pg.Node) bool {
		if column := n.GetColumnRef(); column != nil {
			starts = append(starts, int(column.Location)-len(prefix))
		}
		return true
	})
	slices.Sort(starts)
	for _, at := range slices.Backward(slices.Compact(starts)) {
		expression = expression[:at] + row + "." + expression[at:]
	}
	return expression, nil
}
