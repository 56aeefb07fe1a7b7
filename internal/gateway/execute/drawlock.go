package execute

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// PostgreSQL locks an INSERT's table before it draws, so whoever keeps writers out knows that no value is on its way in.
// A step that evaluates the rows on shard 0 does not name the table. So the transaction takes that lock there first.

// lockForInsert returns statements that take the ROW EXCLUSIVE lock of some tables.
// Unlike LOCK, describing an INSERT needs no right on the whole table.
func lockForInsert(access shardwire.Access, tables ...string) (statements []shardwire.Statement) {
	for _, table := range tables {
		statements = append(statements, shardwire.Statement{
			SQL: "INSERT INTO " + table + " DEFAULT VALUES", Options: shardwire.Describe, Effect: shardwire.Writes, Access: access,
		})
	}
	// A description alone begins no transaction.
	return append(statements, shardwire.Statement{SQL: "SELECT WHERE false", Effect: shardwire.Writes, Access: access})
}

// locksTargets reports whether a step may draw values that a later one stores.
func (e *execution) locksTargets() bool {
	onFirstShard := func(step *physical.Step) bool {
		return slices.ContainsFunc(e.run.resolve(&step.Route), func(t target) bool { return t.shard == 0 })
	}
	return len(e.targets) > 0 && e.query.Access.Draws() && slices.ContainsFunc(e.steps[:len(e.steps)-1], onFirstShard)
}

// lockTargets comes before the first step. It is a statement of its own, so that at READ COMMITTED the steps see what it has waited for.
func (e *execution) lockTargets() error {
	if e.ranAhead() || !e.locksTargets() {
		return nil
	}
	access := shardwire.Harmless
	access.Proof, access.Sight, access.Writes = shardwire.Shallow, shardwire.Blind, e.query.Access.Writes
	for i, s := range lockForInsert(access, e.targets...) {
		e.run.queue(txn.Statement{Statement: s, Joined: i > 0})
	}
	if err := e.run.send(txn.Batch{More: true}); err != nil {
		return err
	}
	return cmp.Or(e.run.batch.Buffer(), e.run.endBatch())
}
