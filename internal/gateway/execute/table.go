package execute

import "github.com/sluicedb/sluice/internal/pgwire"

// table holds gathered rows in text format, as an array for each column.
type table struct {
	columns []array
	rows    int
	// counted is the number in the tag of the step that gave them.
	counted int64
	// spilled, unless nil, has the rows in place of columns.
	spilled *spilled
}

func (t *table) column(i int) *array {
	for len(t.columns) <= i {
		t.columns = append(t.columns, array{})
	}
	return &t.columns[i]
}

func (t *table) add(row [][]byte) {
	for i, value := range row {
		t.column(i).add(value)
	}
	t.rows++
}

// divide returns each shard's rows, given each row's shard unless they have spilled.
func (t *table) divide(owners []int, shards int) []table {
	shares := make([]table, shards)
	if t.spilled != nil {
		for shard := range shares {
			shares[shard] = t.spilled.share(shard)
		}
		return shares
	}
	for i := range t.columns {
		rest := t.columns[i].elements()
		for _, shard := range owners {
			var value []byte
			value, rest, _ = pgwire.CutValue(rest)
			shares[shard].column(i).add(value)
		}
	}
	for _, shard := range owners {
		shares[shard].rows++
	}
	return shares
}
