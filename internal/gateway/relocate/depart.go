package relocate

import (
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var errMalformed = sqlerr.New(sqlerr.CodeInternal, "a shard's list of moved rows is malformed")

func tooMany() error {
	e := sqlerr.New(sqlerr.CodeLimit, "the statement moves more than %d MiB of rows to other shards", MaxBytes>>20)
	e.Hint = "Change fewer rows at a time."
	return e
}

// take asks all shards at once whether they have any rows, since most statements move none. It fetches those one table at a time, to keep to MaxBytes.
func (c Carrier) take(shards []int) (rows []row, err error) {
	var parts []txn.Statement
	for _, shard := range shards {
		parts = append(parts, part(shard, catalog.Privileged("evicted_tables")))
	}
	lists, err := c.ask(2, parts...)
	if err != nil {
		return nil, err
	}
	room := MaxBytes
	for i, names := range lists {
		for _, name := range names {
			table := c.Catalog.Relation(nil, string(name[0]), string(name[1]))
			if table == nil {
				return nil, txn.RestartOutdated()
			}
			taken, size, err := c.takeFrom(shards[i], table, room)
			if err != nil {
				return nil, err
			}
			rows, room = append(rows, taken...), room-size
		}
	}
	return rows, nil
}

func (c Carrier) takeFrom(shard int, table *catalog.Relation, room int) (rows []row, size int, err error) {
	spelling := c.Catalog.Exactly("r", c.rowType(table))
	results, err := c.ask(5, part(shard, catalog.Privileged("take_evicted", table.QualifiedName(), spelling, uniqueSpelling(table), strconv.Itoa(room))))
	if err != nil {
		return nil, 0, err
	}
	for _, v := range results[0] {
		if v[0] == nil {
			return nil, 0, tooMany()
		}
		from, fromErr := strconv.ParseInt(string(v[0]), 10, 64)
		to, toErr := strconv.ParseInt(string(v[1]), 10, 64)
		if fromErr != nil || toErr != nil {
			return nil, 0, errMalformed
		}
		rows, size = append(rows, row{table, uint64(from), uint64(to), string(v[2]), readValues(v[3]), readValues(v[4])}), size+len(v[2])
	}
	return rows, size, nil
}

// ask returns the rows of each part, which must have that many columns.
func (c Carrier) ask(columns int, parts ...txn.Statement) (results [][][][]byte, err error) {
	answers, err := c.Run(parts)
	if err != nil {
		return nil, err
	}
	for _, messages := range answers {
		rows, err := pgwire.Rows(messages)
		if err != nil || slices.ContainsFunc(rows, func(values [][]byte) bool { return len(values) != columns }) {
			return nil, errMalformed
		}
		results = append(results, rows)
	}
	return results, nil
}

// departure runs nothing. It tells a shard's ledger which keys have lost rows, so that a statement which
// has waited for one of those is not left to think that it was deleted.
func (c Carrier) departure(shard int, rows []row) txn.Statement {
	s := part(shard, shardwire.Statement{SQL: "SELECT", Options: shardwire.Moves})
	for _, r := range rows {
		s.Access.Keys.Add(shardwire.Keys{Hashes: []uint64{r.from}})
	}
	for _, table := range tablesOf(rows) {
		s.Access.Writes.Add(c.Catalog.Roots(table.OID))
	}
	s.Access.Removes, s.Access.Rekeys = s.Access.Writes, s.Access.Writes
	return s
}
