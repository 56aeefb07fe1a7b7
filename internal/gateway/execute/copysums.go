package execute

import (
	"bytes"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// The planner compares only the writes to a reference table that it doubts. Each copy also sums up all its changes, and
// those sums are compared before the commit. A shard refuses to commit one that nobody has asked for; see 5_copies.sql.

// noteCopyWrites notes the parts that may write a reference table.
func (e *Env) noteCopyWrites(parts []txn.Statement) {
	for i := range parts {
		if e.nesting != nil && hasReference(e.Catalog, parts[i].Access.Writes) {
			e.nesting.NoteCopyWrite(parts[i].Shard)
		}
	}
}

func hasReference(cat *catalog.Catalog, tables shardwire.Tables) bool {
	isReference := func(r *catalog.Relation) bool { return r != nil && r.Kind == catalog.Reference }
	if tables.Endless() {
		return slices.ContainsFunc(cat.Relations(), isReference)
	}
	for oid := range tables.OIDs() {
		if isReference(cat.RelationByOID(oid)) {
			return true
		}
	}
	return false
}

// writesCopies reports whether the transaction may have written all copies of a reference table.
func (e *Env) writesCopies() bool {
	return e.nesting != nil && e.nesting.CopiesWritten() > 1 && e.nesting.CopiesWritten() == e.Catalog.Shards
}

// compareCopies fails unless all have had the same changes.
func (e *Env) compareCopies() error {
	if !e.writesCopies() {
		return nil
	}
	s := catalog.Privileged("take_copies_sum")
	s.Effect, s.Access = shardwire.Reads, shardwire.Access{Sight: shardwire.Blind, Proof: shardwire.Proved, Code: shardwire.NoCode}
	parts := make([]txn.Statement, e.Catalog.Shards)
	for shard := range parts {
		parts[shard] = txn.Statement{Statement: s, Shard: shard, Joined: shard > 0}
	}
	sums, err := e.exchange(txn.Batch{Statements: parts, Followed: true})
	if err == nil && slices.ContainsFunc(sums, func(sum []byte) bool { return !bytes.Equal(sum, sums[0]) }) {
		return difference(false)
	}
	return err
}
