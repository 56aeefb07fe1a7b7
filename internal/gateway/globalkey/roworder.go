package globalkey

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// byRow goes by the keys' values if the rows are on several shards. That is how they lie on one server if they were numbered as they came.
func (t *task) byRow(a, b note) int {
	a, b = a.row(), b.row()
	width := len(a.crossing.Columns)
	order := byValue(a.subject[:width], b.subject[:width])
	if t.timed && order != 0 {
		return cmp.Compare(a.turn, b.turn)
	}
	return order
}

func byValue(a, b subject) int {
	return slices.CompareFunc(a, b, func(x, y *string) int {
		if strings.Trim(*x+*y, "0123456789") == "" {
			return cmp.Or(cmp.Compare(len(*x), len(*y)), cmp.Compare(*x, *y))
		}
		if strings.Trim(*x+*y, "-.0123456789") == "" {
			m, _ := strconv.ParseFloat(*x, 64) // a date gives 0
			n, _ := strconv.ParseFloat(*y, 64)
			return cmp.Or(cmp.Compare(m, n), cmp.Compare(*x, *y))
		}
		return cmp.Compare(*x, *y)
	})
}

// row returns the note that gives n its place among the rows.
func (n note) row() note {
	if n.twin != nil {
		return *n.twin
	}
	return n
}

// pairRows gives twins to the notes of keys that name other columns of their parent than its oldest action does. Runs are those of byKey.
func pairRows(runs [][]note) {
	for _, run := range runs {
		x := run[0].crossing
		i := slices.IndexFunc(runs, func(other []note) bool {
			return other[0].event.acts() && other[0].crossing.To.Table == x.To.Table && other[0].step == run[0].step
		})
		// A deferrable check is noted only when it is due.
		if i < 0 || run[0].event == refers || run[0].event == lost && x.Deferrable || slices.Equal(runs[i][0].crossing.ParentColumns, x.ParentColumns) {
			continue
		}
		actions := slices.SortedFunc(slices.Values(runs[i]), byTurn)
		for n := range run {
			// A row's notes are made one after another, in the order of their keys' IDs.
			at, _ := slices.BinarySearchFunc(actions, run[n], byTurn)
			if x.ID > actions[0].crossing.ID {
				at--
			}
			run[n].twin = &actions[min(max(at, 0), len(actions)-1)]
		}
	}
}

func byTurn(a, b note) int { return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.turn, b.turn)) }
