package apply

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Batch has the changes that have not been written yet.
type Batch struct {
	tables    map[string]*Table
	relations map[uint32]*Table
	changes   map[*Table]*changes
	emptied   []string
	// computed marks the generated columns of each relation of the stream.
	computed map[uint32][]bool
	// Size is roughly the bytes of those changes.
	Size int
}

// NewBatch returns an empty one, for one stream.
func NewBatch(tables []Table, equalities []Equality) *Batch {
	b := &Batch{tables: map[string]*Table{}, relations: map[uint32]*Table{}, changes: map[*Table]*changes{}, computed: map[uint32][]bool{}}
	for _, t := range tables {
		t.Columns = slices.Clone(t.Columns)
		b.tables[t.Name] = &t
	}
	for _, e := range equalities {
		if t := b.tables[e.Table]; t != nil {
			if i := slices.IndexFunc(t.Columns, func(c Column) bool { return c.Name == e.Column }); i >= 0 {
				t.Columns[i].equality = e
			}
		}
	}
	return b
}

// MismatchError names a table in the stream that is unknown, or has other columns.
type MismatchError string

func (e MismatchError) Error() string { return "the two sides do not have the same table " + string(e) }

// Add takes the stream's next message.
func (b *Batch) Add(message pglogrepl.Message) error {
	switch m := message.(type) {
	case *pglogrepl.RelationMessage:
		name := pgx.Identifier{m.Namespace, m.RelationName}.Sanitize()
		t := b.tables[name]
		if t == nil {
			return MismatchError(name)
		}
		var stored []*pglogrepl.RelationMessageColumn
		computed := make([]bool, len(m.Columns))
		for i, c := range m.Columns {
			if computed[i] = slices.Contains(t.Generated, c.Name); !computed[i] {
				stored = append(stored, c)
			}
		}
		b.computed[m.RelationID] = computed
		if !t.takeOrder(stored) {
			return MismatchError(name)
		}
		b.relations[m.RelationID] = t
	case *pglogrepl.InsertMessage:
		b.of(m.RelationID).insert(b.row(m.RelationID, m.Tuple))
	case *pglogrepl.UpdateMessage:
		b.of(m.RelationID).update(b.row(m.RelationID, cmp.Or(m.OldTuple, m.NewTuple)).values, b.row(m.RelationID, m.NewTuple))
	case *pglogrepl.DeleteMessage:
		b.of(m.RelationID).remove(b.row(m.RelationID, m.OldTuple).values)
	case *pglogrepl.TruncateMessage:
		for _, id := range m.RelationIDs {
			delete(b.changes, b.relations[id])
			b.emptied, b.Size = append(b.emptied, b.relations[id].Name), b.Size+overhead
		}
	}
	return nil
}

// takeOrder puts the columns in the stream's order, and reports whether they are the same ones. An heir's order may differ between the sides.
func (t *Table) takeOrder(sent []*pglogrepl.RelationMessageColumn) bool {
	fits := func(c Column, s *pglogrepl.RelationMessageColumn) bool {
		return c.Name == s.Name && (!c.Key || s.Flags != 0)
	}
	place := func(c Column) int {
		return slices.IndexFunc(sent, func(s *pglogrepl.RelationMessageColumn) bool { return fits(c, s) })
	}
	slices.SortFunc(t.Columns, func(a, b Column) int { return place(a) - place(b) })
	return slices.EqualFunc(t.Columns, sent, fits)
}

// overhead is about what a row or a value takes besides its text.
const overhead = 32

func (b *Batch) row(relation uint32, tuple *pglogrepl.TupleData) newRow {
	var stored pglogrepl.TupleData
	b.Size += overhead
	for i, c := range tuple.Columns {
		if !b.computed[relation][i] {
			b.Size += overhead + len(c.Data)
			stored.Columns = append(stored.Columns, c)
		}
	}
	return rowOf(&stored)
}

func (b *Batch) of(relation uint32) *changes {
	t := b.relations[relation]
	if b.changes[t] == nil {
		b.changes[t] = newChanges(t)
	}
	return b.changes[t]
}

// Write empties the batch into a connection's open transaction. Both servers must print values alike.
// If rows may be missing, because a later TRUNCATE was in the copy already, it passes over their changes.
func (b *Batch) Write(ctx context.Context, conn *pgx.Conn, mayLack bool) error {
	for _, name := range b.emptied { // TRUNCATE minds foreign keys even when they are off
		if _, err := conn.Exec(ctx, "DELETE FROM ONLY "+name); err != nil {
			return err
		}
	}
	for _, c := range b.changes {
		rows, err := c.deleteGone(ctx, conn)
		if err == nil {
			rows, err = c.finish(rows, mayLack)
		}
		if err == nil && rows != nil {
			_, err = conn.PgConn().CopyFrom(ctx, c.copyText(rows), c.CopyIn())
		}
		if err != nil {
			return fmt.Errorf("write %s: %w", c.Name, err)
		}
	}
	clear(b.changes)
	b.emptied, b.Size = nil, 0
	return nil
}

// List returns the columns as SQL.
func (t *Table) List() string {
	var names []string
	for _, c := range t.Columns {
		names = append(names, sqltext.Quote(c.Name))
	}
	return strings.Join(names, ", ")
}

// CopyIn returns the statement that loads the columns.
func (t *Table) CopyIn() string {
	if t.Columns == nil {
		return "COPY " + t.Name + " FROM STDIN"
	}
	return "COPY " + t.Name + " (" + t.List() + ") FROM STDIN"
}

func (c *changes) deleteGone(ctx context.Context, conn *pgx.Conn) (deleted []values, err error) {
	if len(c.gone) == 0 {
		return nil, nil
	}
	var key, stored, casts, equals, arrays, returned []string
	gone := slices.Collect(maps.Values(c.gone))
	args, whole := []any{pgx.QueryExecModeExec}, c.needsRows() // that mode asks for text
	for i, column := range c.Columns {
		name := sqltext.Quote(column.Name)
		if returned = append(returned, name); !column.Key && !whole {
			returned[i] = "NULL"
		}
		if column.Key {
			left, right := "stored."+name, "gone."+name+"::"+column.Type
			key, stored, casts = append(key, name), append(stored, left), append(casts, right)
			equals = append(equals, column.equality.of(left, right))
			arrays = append(arrays, fmt.Sprintf("pg_catalog.unnest($%d::pg_catalog.text[])", len(args)))
			args = append(args, columnOf(gone, i, column))
		}
	}
	list := func(items []string) string { return strings.Join(items, ", ") }
	if !c.Keyed { // columns may be NULL, or have no equality
		equals = []string{Equality{Cast: "::pg_catalog.text"}.of("ROW("+list(stored)+")", "ROW("+list(casts)+")")}
	}
	rows, _ := conn.Query(ctx, fmt.Sprintf("DELETE FROM ONLY %s AS stored WHERE EXISTS (SELECT FROM ROWS FROM (%s) AS gone (%s) WHERE %s) RETURNING %s",
		c.Name, list(arrays), list(key), strings.Join(equals, " AND "), list(returned)), args...)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (v values, _ error) {
		for _, value := range row.RawValues() {
			v = append(v, bytes.Clone(value))
		}
		return v, nil
	})
}

func columnOf(rows [][]values, at int, column Column) (texts []*string) {
	for _, gone := range rows {
		if texts = append(texts, nil); gone[0][at] != nil {
			texts[len(texts)-1] = new(column.input(gone[0][at]))
		}
	}
	return texts
}

var copyEscapes = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`)

func (t *Table) copyText(rows []values) *bytes.Buffer {
	var text bytes.Buffer
	for _, row := range rows {
		for i, value := range row {
			if i > 0 {
				text.WriteByte('\t')
			}
			if _, _ = copyEscapes.WriteString(&text, t.Columns[i].input(value)); value == nil {
				text.WriteString(`\N`)
			}
		}
		text.WriteByte('\n')
	}
	return &text
}
