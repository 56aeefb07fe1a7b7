package globalkey

import (
	"fmt"
	"slices"
	"strconv"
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

// firedRows has what pg_sluice.watch calls the rows of a trigger's condition.
var firedRows = map[string]string{"new": "($1)", "old": "($2)"}

// Watch returns the statement that starts a key anew on a shard, with no entries, and has all later writes noted.
// Its result is the size of the table there.
func Watch(k catalog.TableKey) (shardwire.Statement, error) {
	triggers, err := allTriggersOf(k)
	return catalog.Privileged("watch_key", k.Table.QualifiedName(), k.ID, k.Name, asJSON(triggers), EntryColumns(k)), err
}

// Rewatch returns the statement that replaces a key's triggers, and keeps its entries.
func Rewatch(k catalog.TableKey) (shardwire.Statement, error) {
	triggers, err := allTriggersOf(k)
	return catalog.Privileged("set_key_triggers", k.Table.QualifiedName(), k.ID, k.Name, asJSON(triggers)), err
}

func allTriggersOf(k catalog.TableKey) ([]trigger, error) {
	triggers, err := triggersOf(k, "old", "new")
	if err == nil && k.Deferrable {
		var later []trigger
		later, err = triggersOf(k, firedRows["old"], firedRows["new"])
		for i := range later {
			triggers[i].Condition, triggers[i].Later = triggers[i].guard, later[i].Condition
		}
	}
	if err == nil && k.Filling {
		var is capture
		is, err = captureOf(k, "new")
		// It never fires, so Later only serves to mark it.
		triggers = append(triggers, trigger{Name: "filling", Event: "update", Condition: is.note(k, 0), Later: "filling"})
	}
	return append(triggers, trigger{Name: "truncate", Event: "truncate"}), err
}

func triggersOf(k catalog.TableKey, oldRow, newRow string) ([]trigger, error) {
	was, err := captureOf(k, oldRow)
	if err != nil {
		return nil, err
	}
	is, err := captureOf(k, newRow)
	if err != nil {
		return nil, err
	}
	was.shown = "NULL"
	deletes, inserts, going := was.note(k, -1), is.note(k, 1), "true"
	if !slices.ContainsFunc(k.Parts, func(p catalog.KeyPart) bool { return p.Range != "" }) {
		going = "(" + was.note(k, int(doomed)) + ") IS NOT TRUE"
	}
	if is.updated = true; !k.Deferrable {
		was.place, is.place = rowPlace, rowPlace
	}
	releases, claims := was.note(k, -1), is.note(k, 1)
	changes := fmt.Sprintf("(%s, %s, %s) IS DISTINCT FROM (%s, %s, %s)", was.value, was.shardKey, was.ranges, is.value, is.shardKey, is.ranges)
	return []trigger{
		{Name: "insert", Event: "insert", Condition: inserts, guard: "true"},
		{Name: "updates", Event: "update", Condition: fmt.Sprintf("CASE WHEN %s THEN %s OR %s END", changes, releases, claims),
			guard: fmt.Sprintf("CASE WHEN %s THEN %s END", changes, going)},
		{Name: "delete", Event: "delete", Condition: deletes, guard: going},
	}, nil
}

// EntryColumns defines a key's table. With ranges, the digest is that of the other
// parts, and is repeated as an address because PostgreSQL's own GiST can compare those.
func EntryColumns(k catalog.TableKey) string {
	var columns, overlaps string
	for i, p := range slices.DeleteFunc(slices.Clone(k.Parts), func(p catalog.KeyPart) bool { return p.Range == "" }) {
		columns += fmt.Sprintf(", range%d %s", i+1, sqltext.Quote(p.Range))
		overlaps += fmt.Sprintf(", range%d WITH &&", i+1)
	}
	if columns == "" {
		return "digest uuid PRIMARY KEY, owner bigint NOT NULL"
	}
	return "digest uuid NOT NULL, owner bigint NOT NULL, address inet" + columns + ", EXCLUDE USING gist (address inet_ops WITH =" + overlaps + ")"
}

// EntryFields returns SQL for the two texts that NewEntry takes. The first is NULL for a row that has no entry.
func EntryFields(k catalog.TableKey, row string) (value, ranges string, err error) {
	c, err := captureOf(k, row)
	var each []string
	for i := range slices.DeleteFunc(slices.Clone(k.Parts), func(p catalog.KeyPart) bool { return p.Range == "" }) {
		each = append(each, fmt.Sprintf("(%s)[%d]", c.ranges, i+1))
	}
	if each == nil {
		return c.value, "NULL", err
	}
	return c.value, "ROW(" + strings.Join(each, ", ") + ")", err
}

// NewEntry returns the hash that places an entry, and its text as a row with EntryColumns. Owner is the hash of its row's shard key.
func NewEntry(value, ranges []byte, owner uint64) (hash uint64, row []byte) {
	d := digestOfText(value)
	row = append(append(append(make([]byte, 0, 64), '('), d...), ',')
	if row = strconv.AppendInt(row, int64(owner), 10); len(ranges) == 0 {
		return d.hash(), append(row, ')')
	}
	return d.hash(), fmt.Appendf(row, ",%s,%s", d.address(), ranges[1:])
}

// NoteRows returns the statement that notes a key's values in all the rows that a shard has.
func NoteRows(k catalog.TableKey, path catalog.Path) (shardwire.Statement, error) {
	row, err := captureOf(k, "stored")
	query := fmt.Sprintf("SELECT (ARRAY[%s, %s, %s] || %s)::text FROM ONLY %s stored WHERE %[1]s IS NOT NULL",
		row.value, row.shardKey, row.shown, row.ranges, k.Table.QualifiedName())
	return catalog.Privileged("note_rows", k.Table.QualifiedName(), k.ID, "1", k.Table.UnderCodePath(query, path)), err
}

// capture is the SQL for what a note says of a row.
type capture struct {
	// value is a text that is the same for the rows that the index takes for equal, and NULL for one that conflicts with none.
	value    string
	shardKey string
	// shown is NULL if PostgreSQL would hide the value from the role.
	shown string
	// ranges is an array of texts, or NULL. It has the parts that must not overlap, which are not in value.
	ranges string
	// updated says that the row may be about to leave its shard.
	updated bool
	// place, if set, follows the key's id.
	place string
}

// rowPlace is what the notes of one updated row have in common.
const rowPlace = " || new.tableoid::text || new.ctid::text"

// note returns the call that adds change to the number of rows with the value.
func (c capture) note(k catalog.TableKey, change int) string {
	return fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN pg_sluice.note(%s, %d, %[1]s, %[4]s, %s, %s, %t) END",
		c.value, sqltext.Literal(k.ID)+c.place, change, c.shardKey, c.shown, c.ranges, c.updated)
}

func captureOf(k catalog.TableKey, row string) (c capture, err error) {
	counts, visible := []string{k.Condition()}, []string{"NOT row_security_active(tableoid)"}
	var spelled, shown, ranges []string
	for _, p := range k.Parts {
		shown = append(shown, bytewise(fmt.Sprintf("CASE WHEN (%s) IS NULL THEN 'null' ELSE concat(%[1]s) END", p.SQL)))
		if p.Range != "" {
			typed := fmt.Sprintf("(%s)::%s", p.SQL, sqltext.Quote(p.Range))
			ranges, counts = append(ranges, bytewise("sluice.spell("+typed+")")), append(counts, "NOT isempty("+typed+")")
		} else if spelled = append(spelled, bytewise(p.Spelling())); !k.NullsEqual {
			counts = append(counts, "("+p.SQL+") IS NOT NULL")
		}
		if p.Column == 0 {
			visible = append(visible, "has_table_privilege(tableoid, 'SELECT')")
		} else {
			visible = append(visible, fmt.Sprintf("has_column_privilege(tableoid, %d::int2, 'SELECT')", p.Column))
		}
	}
	if row == firedRows["new"] || row == firedRows["old"] {
		visible = []string{"pg_sluice.shows($3)"}
	}
	// Unlike AND, CASE keeps an expression from the rows that the predicate leaves out.
	c.value, c.ranges = "ARRAY["+strings.Join(spelled, ", ")+"]::text[]::text", "NULL::text[]"
	if ranges != nil {
		c.ranges = "CASE WHEN " + k.Condition() + " THEN ARRAY[" + strings.Join(ranges, ", ") + "] END"
	}
	for _, condition := range slices.Backward(counts) {
		c.value = "CASE WHEN " + condition + " THEN " + c.value + " END"
	}
	column := k.Table.KeyColumn()
	c.shardKey = "sluice.key_text(" + column.Base.Hashable(sqltext.Quote(column.Name)) + ")"
	c.shown = "CASE WHEN " + strings.Join(visible, " AND ") + " THEN concat_ws(', ', " + strings.Join(shown, ", ") + ") END"
	for _, sql := range []*string{&c.value, &c.shardKey, &c.shown, &c.ranges} {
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
