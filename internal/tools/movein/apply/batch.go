package apply

import (
	"cmp"
	"context"
	"fmt"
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
	emptied   []*Table
	watched   map[*Table]*written
	// computed marks the generated columns of each relation of the stream.
	computed map[uint32][]bool
	// Size is roughly the bytes of those changes.
	Size int
}

// NewBatch returns an empty one, for one stream.
func NewBatch(tables []Table, equalities []Equality) *Batch {
	b := &Batch{tables: map[string]*Table{}, relations: map[uint32]*Table{}, changes: map[*Table]*changes{}, computed: map[uint32][]bool{}, watched: map[*Table]*written{}}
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
			b.emptied, b.Size = append(b.emptied, b.relations[id]), b.Size+overhead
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

// Write empties the batch into an open transaction. Both servers must print values alike.
// If rows may be missing, because a later TRUNCATE was in the copy already, it passes over their changes.
func (b *Batch) Write(ctx context.Context, w Writer, mayLack bool) error {
	for _, t := range b.emptied { // TRUNCATE minds foreign keys even when they are off
		if _, err := w.Delete(ctx, t, Deletion{Match: everything}); err != nil {
			return fmt.Errorf("empty %s: %w", t.Name, err)
		}
	}
	for _, c := range b.changes {
		rows, err := c.deleteGone(ctx, w)
		if err == nil {
			rows, err = c.finish(rows, mayLack)
		}
		if err == nil && rows != nil {
			b.watched[c.Table].add(c.Table, rows)
			err = w.Insert(ctx, c.Table, rows)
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

func (c *changes) deleteGone(ctx context.Context, w Writer) ([]values, error) {
	if len(c.gone) == 0 {
		return nil, nil
	}
	var gone []values
	for _, equal := range c.gone {
		gone = append(gone, equal[0])
	}
	d, whole := Deletion{Match: c.match(gone)}, c.needsRows()
	for i, column := range c.Columns {
		if d.Returned = append(d.Returned, sqltext.Quote(column.Name)); !column.Key && !whole {
			d.Returned[i] = "NULL"
		}
	}
	return w.Delete(ctx, c.Table, d)
}

var everything = Match{Condition: "true"}

// match finds the stored rows that have the keys of some others.
func (t *Table) match(rows []values) (m Match) {
	var key, stored, casts, equals, arrays []string
	for i, column := range t.Columns {
		if column.Key {
			name := sqltext.Quote(column.Name)
			left, right := "stored."+name, "gone."+name+"::"+column.Type
			key, stored, casts = append(key, name), append(stored, left), append(casts, right)
			equals = append(equals, column.equality.of(left, right))
			m.Arrays = append(m.Arrays, columnOf(rows, i, column))
			arrays = append(arrays, fmt.Sprintf("pg_catalog.unnest($%d::pg_catalog.text[])", len(m.Arrays)))
		}
	}
	list := func(items []string) string { return strings.Join(items, ", ") }
	if !t.Keyed { // columns may be NULL, or have no equality
		equals = []string{Equality{Cast: "::pg_catalog.text"}.of("ROW("+list(stored)+")", "ROW("+list(casts)+")")}
	}
	m.Condition = fmt.Sprintf("EXISTS (SELECT FROM ROWS FROM (%s) AS gone (%s) WHERE %s)", list(arrays), list(key), strings.Join(equals, " AND "))
	return m
}

func columnOf(rows []values, at int, column Column) string {
	texts := make([][]byte, len(rows))
	for n, row := range rows {
		if row[at] != nil {
			texts[n] = append([]byte{}, column.input(row[at])...)
		}
	}
	return sqltext.Array(texts)
}
