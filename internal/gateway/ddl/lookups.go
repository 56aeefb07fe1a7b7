package ddl

import (
	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// DDL converts, fills and checks a table's latest rows, but the functions that it calls for them read the transaction's
// snapshot. If that lacks what was committed with those rows, a look-up finds nothing, and the result is stored.

// checkLookups follows a statement, and has the shards restart the transaction if that may have happened.
func (c *change) checkLookups() error {
	if c.Options.Level != txn.RepeatableRead {
		return nil
	}
	var filled, read shardwire.Tables
	note := func(r *catalog.Relation, footprint catalog.Footprint, anyTable bool) {
		if filled |= c.after.Roots(r.OID); anyTable {
			read = shardwire.AllTables
		}
		for oid, touch := range footprint {
			if touch&catalog.Reads != 0 {
				read |= c.after.Roots(oid)
			}
		}
	}
	for _, r := range c.after.Relations() {
		for _, f := range append(c.fills(r), c.nullFills(r)...) {
			u := c.after.Analyze(f.expression)
			note(r, u.Footprint, u.AnyTable || f.opaque || f.unknown && !f.constant)
		}
		if old := c.before.RelationByOID(r.OID); old != nil && old.Fingerprint != r.Fingerprint {
			for _, oid := range r.Computes { // of a check or an index, which may be new
				if f := c.after.FunctionByOID(oid); f != nil {
					note(r, f.Footprint, f.AnyTable)
				}
			}
		}
	}
	if read == 0 {
		return nil
	}
	check := sql("SELECT")
	check.Access = onTables(filled, 0)
	check.Access.Steady = read
	return c.do(c.all(), check)
}

// nullFills returns the new columns that fills leaves out, whose defaults may have given NULL for finding nothing.
func (c *change) nullFills(r *catalog.Relation) (fills []fill) {
	for _, done := range c.notes.Commands {
		for _, table := range done.Tables {
			for _, added := range table.Added {
				if table.OID == r.OID && !table.Rewritten && !added.Once {
					fills = append(fills, c.addition(r, done, table.Names[added.Number-1], added))
				}
			}
		}
	}
	return fills
}
