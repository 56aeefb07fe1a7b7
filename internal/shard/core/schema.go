package core

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// maxChanges is how many changes of the schema a statement can have missed, and still run.
const maxChanges = 1024

// schemaChange is a commit that may be visible, with the version that it gave, or zero while it is landing.
type schemaChange struct {
	entry   *commit.Entry
	version uint64
}

func (change schemaChange) landsCode() bool { return change.version == 0 && change.entry.ChangesCode }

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
	if e.ChangesCode {
		c.codeChanged = c.schema
	}
	c.changes[slices.IndexFunc(c.changes, func(change schemaChange) bool { return change.entry == e })].version = c.schema
}

// plannedFor reports whether r's plans hold. Shards change version one after another, and a statement that
// has run on some cannot be planned again. So its parts pass over changes that only concern other tables.
func (c *Core) plannedFor(r *shardwire.Request) bool {
	if r.Schema == 0 || r.Schema == c.version() {
		return true
	}
	// The rest of a statement that has called has begun. Its code locks each table only as it comes to it, so it keeps its version.
	if r.Resumes() && c.outlives(r) {
		return true
	}
	return r.Flags.Has(shardwire.Joint) && !c.missed(r, func(e *commit.Entry) bool {
		return slices.ContainsFunc(r.Statements, func(s shardwire.Statement) bool { return concerns(e, s) })
	})
}

// outlives is plannedFor for a Request that has begun. Running a slow one again for every change would never end.
func (c *Core) outlives(r *shardwire.Request) bool {
	return r.Schema == c.version() || !c.missed(r, func(e *commit.Entry) bool {
		return slices.ContainsFunc(r.Statements, func(s shardwire.Statement) bool {
			return concerns(e, s) && (e.ChangesCode || s.Access.LocksTables() && !s.Access.NoCode() || s.Options&shardwire.Describe != 0 || alters(e, s))
		})
	})
}

// concerns and alters are the footprint's, but that a change of code alone matters to all that runs code, and to nothing else.
func concerns(e *commit.Entry, s shardwire.Statement) bool {
	if e.ChangesOnlyCode() {
		return alters(e, s) || s.Options&shardwire.Describe != 0
	}
	return e.Concerns(s)
}

func alters(e *commit.Entry, s shardwire.Statement) bool {
	if e.ChangesOnlyCode() {
		return !s.Access.NoCode() || !s.Access.Proved()
	}
	return e.Alters(s)
}

// missed reports whether a change that r was not planned for passes a test, or may have.
func (c *Core) missed(r *shardwire.Request, test func(*commit.Entry) bool) bool {
	return r.Schema > c.schema || r.Schema < c.remembered || slices.ContainsFunc(c.changes, func(change schemaChange) bool {
		missed := change.version == 0 || change.version > r.Schema
		return missed && test(change.entry)
	})
}

// locksLate reports whether s may come to a table after its first output, as code, cascades and checks of foreign keys do.
func locksLate(s *shardwire.Statement) bool {
	t := commit.TouchOf(s)
	return s.Rereads() && (s.Changes() || s.Access.Proof != shardwire.Shallow) || t.Writes.Several() || t.Refers != ""
}

// stillPlanned reports whether the output of b's Job so far comes from the schema that it was planned for.
// A statement is checked in full at its first output. From then on, only a table that it has not locked yet can change under it.
func (c *Core) stillPlanned(b *Branch) bool {
	r, outputs := b.Request, b.Result.Outputs
	checked := b.checked
	b.checked = max(checked, outputs)
	switch {
	case r.View.Mode == shardwire.Bare || r.Schema == 0:
		return true
	case checked < outputs:
		return c.outlives(r)
	case checked == 0:
		return true
	case !locksLate(&b.Job.Statements[checked-1]): // its functions use no table, unless they are replaced
		return b.Job.Statements[checked-1].Access.NoCode() || r.Schema >= c.codeChanged && !slices.ContainsFunc(c.changes, schemaChange.landsCode)
	}
	return !c.missed(r, func(e *commit.Entry) bool { return alters(e, b.Job.Statements[checked-1]) })
}
