// Package relocate carries the rows whose shard keys an update has changed, or the trigger of an insert has set, to their new shards.
//
//  1. The update runs as written on each row's old shard, so its triggers, policies, rights and cascades are PostgreSQL's own.
//  2. A hidden trigger, which fires before all others, evicts the rows that now belong elsewhere.
//  3. When the statement has run, a Carrier takes them and stores them on their new shards. That fires
//     no trigger of a user's, but checks the unique and foreign keys that only that shard can.
//
// The shards' part is catalog/sql/4_relocation.sql. The package does no I/O of its own.
package relocate

import (
	"errors"
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// MaxBytes is how much text the rows that one statement moves may have.
const MaxBytes = 64 << 20

// Allow returns a statement's text for a run that a Carrier will follow. Shards let no other give a row another shard's key.
func Allow(sql string) string { return sql + "\n" + catalog.RelocationMark }

// Carrier ends such statements.
type Carrier struct {
	Catalog *catalog.Catalog
	// Run runs parts in the statement's transaction, those for one shard in order, and returns the messages of each.
	Run func([]txn.Statement) ([][]byte, error)
	// Follows says that the rows only follow their parents, in no order of their own.
	Follows bool
}

// row is one that is on its way. From and to are the hashes of its shard keys.
type row struct {
	table    *catalog.Relation
	from, to uint64
	text     string
	// frees and takes have its old and new values in the table's ownKeys.
	frees, takes []value
}

// stays says that its new key is on the same shard, so that it counts only for swaps.
func (r row) stays() bool { return r.text == "" }

// isNew says that it has been inserted on the shard that it leaves, where no other transaction has seen it.
func (r row) isNew() bool { return r.from == r.to && !r.stays() }

// Carry stores the rows that some shards have evicted.
func (c Carrier) Carry(shards []int) error {
	rows, err := c.take(shards)
	if len(rows) == 0 || err != nil {
		return err
	}
	if err := c.checkSwaps(rows); err != nil {
		return err
	}
	if rows = slices.DeleteFunc(rows, row.stays); len(rows) == 0 {
		return nil
	}
	left, arrived := map[int][]row{}, map[int][]row{}
	for _, r := range rows {
		from, to := c.Catalog.Ranges.Shard(r.from), c.Catalog.Ranges.Shard(r.to)
		if arrived[to] = append(arrived[to], r); !r.isNew() {
			left[from] = append(left[from], r)
		}
	}
	var parts []txn.Statement
	for _, shard := range slices.Sorted(maps.Keys(left)) {
		parts = append(parts, c.departure(shard, left[shard]))
	}
	for _, shard := range slices.Sorted(maps.Keys(arrived)) {
		arrival, err := c.arrival(shard, arrived[shard])
		if err != nil {
			return err
		}
		parts = append(parts, arrival...)
	}
	_, err = c.Run(parts)
	if e, ok := errors.AsType[*sqlerr.Error](err); ok {
		e.Where = ""
	}
	return err
}

// tablesOf returns them in the order of their first rows.
func tablesOf(rows []row) (tables []*catalog.Relation) {
	for _, r := range rows {
		if !slices.Contains(tables, r.table) {
			tables = append(tables, r.table)
		}
	}
	return tables
}

// part makes a statement a step that needs no snapshot.
func part(shard int, s shardwire.Statement) txn.Statement {
	s.Effect, s.Access = shardwire.Writes, shardwire.Access{Proof: shardwire.Shallow, Sight: shardwire.Blind, Code: shardwire.NoCode}
	s.Access.Care = shardwire.Traceless | shardwire.Sifted
	return txn.Statement{Statement: s, Shard: shard, Joined: true}
}

func (c Carrier) rowType(r *catalog.Relation) uint32 {
	return c.Catalog.Type(nil, r.Schema, r.Name).OID
}
