package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// A trigger that needs calls only where an upsert or a move fires it on another shard than its row's gets two bodies: its own for
// a row that is at home, and one with calls. It has the effects of both.

// homeTest returns SQL for whether f's row is at home, or "" if f needs calls there too.
func (c *Catalog) homeTest(f *Function) string {
	if f.Calls || f.Language != "plpgsql" || c.needsCallsAtHome(f) {
		return ""
	}
	var keys []string
	for _, r := range c.fired()[f.OID] {
		if r.Kind != Distributed {
			return ""
		}
		keys = append(keys, r.KeyColumn().Base.Hashable("new."+sqltext.Quote(r.KeyColumn().Name)))
	}
	if len(slices.Compact(keys)) != 1 {
		return ""
	}
	return "pg_catalog.texteq(tg_op, 'DELETE') OR pg_catalog.int4eq(sluice.shard_of(" + keys[0] + "), sluice.own_shard())"
}

// needsHome reports whether a trigger's function is only right on the shard of its row.
func (c *Catalog) needsHome(function uint32) bool {
	return c.roams(function) && c.functionByOID[function].atHome == ""
}

// CallsAtHome is CallsRowByRow, for a statement that has sent each row to its own shard.
func (c *Catalog) CallsAtHome(tables []uint32) bool {
	return c.anyTrigger(tables, func(t Trigger) bool {
		f := c.functionByOID[t.Function]
		return f != nil && f.Calls && !t.Deferrable && f.atHome == ""
	})
}
