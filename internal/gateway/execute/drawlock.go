package execute

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// PostgreSQL locks an INSERT's table before it draws, so whoever keeps writers out knows that no value is on its way in.
// A step that evaluates the rows on shard 0 does not name the table. So the transaction takes that lock there first.

// lockForInsert returns a statement that takes a table's ROW EXCLUSIVE lock. Unlike LOCK, it needs no right on the whole table.
func lockForInsert(access shardwire.Access, table string) txn.Statement {
	s := catalog.Privileged("lock_for_insert", table)
	s.Effect, s.Access = shardwire.Writes, access
	return txn.Statement{Statement: s}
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
	for _, table := range e.targets {
		e.run.queue(lockForInsert(access, table))
	}
	if e.evaluatesFewRows() && e.steps[0].Effect != shardwire.Reads {
		return nil // that step reads no table and runs on the same branch, so the two go in one batch
	}
	if err := e.run.send(txn.Batch{More: true}); err != nil {
		return err
	}
	return cmp.Or(e.run.batch.Buffer(), e.run.endBatch())
}
