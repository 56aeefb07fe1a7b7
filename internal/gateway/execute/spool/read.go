package spool

import (
	"fmt"
	"strings"
)

// Directory returns the bigint[] by which a query finds one column of the file: the two halves of
// its name, the numbers of rows and of blocks, and then the start and the size of each of the column's arrays.
func (f *File) Directory(column int) []int64 {
	high, low := f.Name.Halves()
	directory := append(make([]int64, 0, 4+2*len(f.blocks)), high, low, f.Rows, int64(len(f.blocks)))
	var start int64
	for _, b := range f.blocks {
		from := 0
		if column > 0 {
			from = b.ends[column-1]
		}
		directory = append(directory, start+int64(from), int64(b.ends[column]-from))
		start += int64(b.size())
	}
	return directory
}

// PostgreSQL expects a tenth of the rows from a LIMIT that it does not know, and ten from an array that it does
// not know. So it plans for just the number that the file has. Nothing here is an operator, which a user could replace.
const (
	readColumn = "pg_catalog.unnest(sluice.text_chars(sluice.read_stash(%[1]s[1], %[1]s[2], " +
		"%[1]s[pg_catalog.int8pl(pg_catalog.int8pl(n, n), 3)], %[1]s[pg_catalog.int8pl(pg_catalog.int8pl(n, n), 4)]))::pg_catalog.%[2]s[])"
	readBlocks = "SELECT %[1]s FROM (SELECT pg_catalog.generate_series(1::pg_catalog.int8, %[2]s[3]) LIMIT (SELECT %[2]s[4])) sluice_blocks (n)"
)

// Query returns a query for the file's rows, in their order, given the number of the parameter with each column's Directory.
// With rescanned, PostgreSQL keeps the rows once it has parsed them.
func (f *File) Query(params []int, rescanned bool) string {
	directory := func(column int) string { return fmt.Sprintf("($%d::pg_catalog.int8[])", params[column]) }
	columns := make([]string, len(params))
	for i := range columns {
		columns[i] = fmt.Sprintf(readColumn, directory(i), f.spool.elements[i])
	}
	sql := fmt.Sprintf(readBlocks, strings.Join(columns, ", "), directory(0))
	how := "NOT MATERIALIZED"
	if rescanned {
		how = "MATERIALIZED"
	}
	// An outer FOR UPDATE would reach into a subquery, and fail there.
	return "WITH sluice_file AS " + how + " (" + sql + ") SELECT * FROM sluice_file"
}
