// Package apply writes a stream's changes to a database whose triggers and foreign keys are off.
//
// It reduces many transactions to the rows that were there before and are gone, and those that are there afterwards. It deletes
// the first kind and copies the second. So it needs no order among rows, and no care for one that changes its key or its shard.
package apply

import (
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/sluicedb/sluice/internal/pgwire"
)

// Table is one whose changes are applied.
type Table struct {
	// Name is quoted and qualified.
	Name string
	// Columns are those that are not generated.
	Columns []Column
	// Generated names the others, which the follower computes anew.
	Generated []string
	// Keyed says that the Key columns name one row. Otherwise they are all columns, and rows may be equal.
	Keyed bool
}

// Column is one of a Table's. Its Type is SQL.
type Column struct {
	Name, Type string
	Key        bool
	XML        []Path
	equality   Equality
}

// values has the text of each column. NULL is nil.
type values = [][]byte

func (t *Table) keyOf(v values) string {
	var key []byte
	for i, c := range t.Columns {
		if c.Key {
			key = pgwire.AppendValue(key, v[i])
		}
	}
	return string(key)
}

// newRow is one to be copied. The stream leaves out large values that have not changed: those columns come from the stored row with the key origin.
type newRow struct {
	values    values
	unchanged []int
	origin    string
}

// changes is the net effect on one table. Both maps are by key.
type changes struct {
	*Table
	gone map[string][]values
	made map[string][]newRow
}

func newChanges(t *Table) *changes { return &changes{t, map[string][]values{}, map[string][]newRow{}} }

func rowOf(tuple *pglogrepl.TupleData) (r newRow) {
	r.values = make(values, len(tuple.Columns))
	for i, c := range tuple.Columns {
		switch c.DataType {
		case pglogrepl.TupleDataTypeToast:
			r.unchanged = append(r.unchanged, i)
		case pglogrepl.TupleDataTypeText:
			r.values[i] = append([]byte{}, c.Data...)
		}
	}
	return r
}

func (c *changes) insert(r newRow) {
	key := c.keyOf(r.values)
	c.made[key] = append(c.made[key], r)
}

// remove returns what is known of the row.
func (c *changes) remove(old values) (r newRow, stored bool) {
	key := c.keyOf(old)
	if made := c.made[key]; len(made) > 0 {
		r, c.made[key] = made[0], made[1:]
		return r, false
	}
	c.gone[key] = append(c.gone[key], old)
	return newRow{values: old, origin: key}, true
}

func (c *changes) update(old values, r newRow) {
	was, stored := c.remove(old)
	r.origin = was.origin
	r.unchanged = slices.DeleteFunc(r.unchanged, func(i int) bool {
		r.values[i] = was.values[i]
		return stored && c.Columns[i].Key || !stored && !slices.Contains(was.unchanged, i)
	})
	c.insert(r)
}

// needsRows reports whether finish must have whole rows, and not only their keys.
func (c *changes) needsRows() bool {
	for _, made := range c.made {
		if len(made) > 0 && len(made[0].unchanged) > 0 {
			return true
		}
	}
	return false
}

// finish takes all stored rows that had a key in gone, and returns those to put in their place.
func (c *changes) finish(deleted []values, mayLack bool) (rows []values, err error) {
	stored := map[string][]values{}
	for _, v := range deleted {
		stored[c.keyOf(v)] = append(stored[c.keyOf(v)], v)
	}
	for key, gone := range c.gone {
		if len(stored[key]) < len(gone) && !mayLack {
			return nil, fmt.Errorf("the two sides differ: %s lacks the row %.200q, so something else has written to it", c.Name, gone[0])
		}
		rows = append(rows, stored[key][min(len(gone), len(stored[key])):]...)
	}
	for _, made := range c.made {
		for _, r := range made {
			if len(r.unchanged) > 0 && len(stored[r.origin]) == 0 {
				continue
			}
			for _, i := range r.unchanged {
				r.values[i] = stored[r.origin][0][i]
			}
			rows = append(rows, r.values)
		}
	}
	return rows, nil
}
