package catalog

import (
	"cmp"
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// Change is some kinds of write to a table.
type Change struct {
	Table uint32
	Kinds Write
}

// childWrites returns what the key's actions do to the children when the parent gets these writes.
func (k ForeignKey) childWrites(kinds Write) (w Write) {
	if kinds&Delete != 0 && k.OnDelete == "c" {
		w, kinds = Delete, kinds&^Delete
	}
	if k.Acts(kinds) {
		w |= Update
	}
	return w
}

// CascadeTo returns the OIDs of the keys by whose actions a shard first gets from one write to another. It is nil if there are none.
func (c *Catalog) CascadeTo(from, to Change) []uint32 {
	type step struct {
		Change
		path []uint32
	}
	steps := []step{{Change: from}}
	for i := 0; i < len(steps); i++ {
		at := steps[i]
		if at.Table == to.Table && (i == 0 || at.Kinds&to.Kinds != 0) {
			return at.path
		}
		var next []step
		for _, child := range c.relations {
			for _, k := range child.ForeignKeys {
				if k.Parent == at.Table && k.Acts(at.Kinds) && child.CrossingOf(k.Name) == nil {
					next = append(next, step{Change{child.OID, k.childWrites(at.Kinds)}, append(slices.Clip(at.path), k.OID)})
				}
			}
		}
		slices.SortFunc(next, func(a, b step) int { return cmp.Compare(a.path[len(at.path)], b.path[len(at.path)]) })
		for _, s := range next {
			if !slices.ContainsFunc(steps, func(seen step) bool { return seen.Change == s.Change }) {
				steps = append(steps, s)
			}
		}
	}
	return nil
}

// AreLinked reports whether keys that shards check themselves lead from one of two tables to the other.
func (c *Catalog) AreLinked(a, b *Relation) bool {
	local := func(child *Relation, k ForeignKey) bool { return child.CrossingOf(k.Name) == nil }
	return slices.Contains(c.below(a, local), b) || slices.Contains(c.below(b, local), a)
}

// mustCheckEarly is false too if an action across shards may be the one to remove those children in time.
func (c *Catalog) mustCheckEarly(x *Crossing, all []*Crossing) bool {
	child, parent := x.From.Table, x.To.Table
	acts := func(k ForeignKey) bool { return k.Acts(Delete) }
	if x.OnDelete != "r" && (x.OnDelete != "a" || x.Deferrable) ||
		!slices.ContainsFunc(child.ForeignKeys, func(k ForeignKey) bool { return acts(k) && child.CrossingOf(k.Name) == nil }) ||
		c.CascadeTo(Change{parent.OID, Delete}, Change{child.OID, Delete}) == nil {
		return false
	}
	isRoot := !slices.ContainsFunc(parent.ForeignKeys, acts)
	for _, y := range all {
		if y.Acts(Delete) && (y.To.Table == parent && y.From.Table == child || !isRoot && slices.Contains(c.ActedOnFrom(y.From.Table), child)) {
			return false
		}
	}
	return true
}

func (r *Relation) cascadesOnShard(parent *Relation, kinds Write) bool {
	return slices.ContainsFunc(r.ForeignKeys, func(k ForeignKey) bool { return k.Parent == parent.OID && k.Acts(kinds) && r.CrossingOf(k.Name) == nil })
}

// OnlyActionsLeave reports whether writes through a view stay on shard 0, but for the actions that the gateway runs afterwards.
func (c *Catalog) OnlyActionsLeave(view *Relation, kinds Write) bool {
	u := Usage{ownShard: true}
	c.useRelation(&u, use{relation: view, touch: Writes | Removes | Rekeys, kinds: Update | Delete})
	for oid, touch := range u.Footprint {
		if r := c.relationByOID[oid]; r != nil && touch&Writes != 0 && r.CheckWrite(kinds, r.keyColumns()) != nil {
			return false
		}
	}
	return u.Reach != Unknown
}

// keyColumns returns those to which keys across shards refer.
func (r *Relation) keyColumns() (names []string) {
	for _, x := range r.referred {
		names = append(names, x.ParentColumns...)
	}
	return names
}

// CascadesOnCopies reports whether a statement writes a reference table whose trigger calls, and its children by a key's action.
func (c *Catalog) CascadesOnCopies(reached []uint32, writes shardwire.Tables) bool {
	calls := func(t Trigger) bool {
		f := c.functionByOID[t.Function]
		return f != nil && f.Calls && t.On&(Update|Delete) != 0
	}
	return slices.ContainsFunc(reached, func(oid uint32) bool {
		r := c.relationByOID[oid]
		isChild := func(other *Relation) bool {
			return other.cascadesOnShard(r, Update|Delete) && writes.Meets(c.Roots(other.OID))
		}
		return r != nil && r.Kind == Reference && slices.ContainsFunc(r.Triggers, calls) && writes.Meets(c.Roots(oid)) && slices.ContainsFunc(c.relations, isChild)
	})
}
