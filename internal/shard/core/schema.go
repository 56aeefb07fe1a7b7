package core

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// maxChanges is how many changes of the schema a statement can have missed, and still run.
const maxChanges = 64

// schemaChange is a commit that may be visible, with the version that it gave, or zero while it is landing.
type schemaChange struct {
	entry   *commit.Entry
	version uint64
}

// version returns the schema version, or zero while a commit that changes it is landing.
func (c *Core) version() uint64 {
	if c.landing > 0 {
		return 0
	}
	return c.schema
}

func (c *Core) beginChange(e *commit.Entry) {
	c.landing++
	if len(c.changes) >= maxChanges && c.changes[0].version != 0 {
		c.remembered = max(c.remembered, c.changes[0].version)
		c.changes = slices.Delete(c.changes, 0, 1)
	}
	c.changes = append(c.changes, schemaChange{entry: e})
}

func (c *Core) endChange(e *commit.Entry, version uint64) {
	c.landing--
	c.schema = max(c.schema, version)
	c.changes[slices.IndexFunc(c.changes, func(change schemaChange) bool { return change.entry == e })].version = c.schema
}

// plannedFor reports whether r's plans hold. Shards change version one after another, and a statement that
// has run on some cannot be planned again. So its parts pass over changes that only concern other tables.
func (c *Core) plannedFor(r *shardwire.Request) bool {
	if r.Schema == 0 || r.Schema == c.version() {
		return true
	}
	if !r.Flags.Has(shardwire.Joint) || r.Schema > c.schema || r.Schema < c.remembered {
		return false
	}
	return !slices.ContainsFunc(c.changes, func(change schemaChange) bool {
		missed := change.version == 0 || change.version > r.Schema
		return missed && slices.ContainsFunc(r.Statements, change.entry.Concerns)
	})
}
