package commit

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// locksRowsOf reports whether t may lock a row that one of some writes would change. Inserts and unproved statements do not count.
func (t *Touch) locksRowsOf(writes []shardwire.Access) bool {
	return !t.Inserts && !t.unproved && !t.Mode.OnTable() && slices.ContainsFunc(writes, func(a shardwire.Access) bool {
		return (t.Writes.Meets(a.Writes) || t.Writes.Meets(a.Locks) || t.Locks.Meets(a.Writes) || t.Locks.Meets(a.Locks)) && t.Keys.Overlaps(a.Keys)
	})
}

// Contends reports whether a statement may lock a row that one of some writes would change.
func Contends(a *shardwire.Access, writes []shardwire.Access) bool {
	t := touchOf(a)
	return t.locksRowsOf(writes)
}

// MayHoldAny is Contends for all of f.
func (f *Footprint) MayHoldAny(writes []shardwire.Access) bool {
	return slices.ContainsFunc(f.touches, func(t Touch) bool { return t.locksRowsOf(writes) })
}
