package apply

import (
	"maps"
	"slices"
)

// maxWatched is how many bytes of keys a Batch notes for one table. After that any of its rows may have been written.
const maxWatched = 1 << 20

// written has rows of one table, by their keys and without the other values.
type written struct {
	rows map[string]values
	size int
}

// Watch has the batch note which rows it writes to a table.
func (b *Batch) Watch(table string) {
	if t := b.tables[table]; t != nil {
		b.watched[t] = &written{rows: map[string]values{}}
	}
}

func (w *written) add(t *Table, rows []values) {
	for i := 0; w != nil && i < len(rows) && w.size <= maxWatched; i++ {
		key, row := t.keyOf(rows[i]), make(values, len(t.Columns))
		for at, column := range t.Columns {
			if column.Key {
				row[at] = rows[i][at]
			}
		}
		w.rows[key], w.size = row, w.size+len(key)+overhead
	}
}

// Written returns, for each watched table that has got rows since the last call, a Match that covers them.
func (b *Batch) Written() map[string]Match {
	matches := map[string]Match{}
	for t, w := range b.watched {
		if w.size > maxWatched {
			matches[t.Name] = everything
		} else if w.size > 0 {
			matches[t.Name] = t.match(slices.Collect(maps.Values(w.rows)))
		}
		b.Watch(t.Name)
	}
	return matches
}
