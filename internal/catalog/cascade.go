package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// Change is some kinds of write to a table.
type Change struct {
	Table uint32
	Kinds Write
	// Columns are those that an Update sets, or nil for any.
	Columns []string
}

// Includes reports whether a write may itself make one of some changes.
func (c *Catalog) Includes(write, change Change) bool {
	r := c.relationByOID[write.Table]
	if r == nil || !c.Roots(write.Table).Meets(c.Roots(change.Table)) {
		return false
	}
	w := Written{Table: r, Kinds: write.Kinds, Columns: write.Columns}
	return w.Fires()&change.Kinds&^Update != 0 || change.Kinds&Update != 0 && w.Sets(change.Columns)
}

// MayFreeValuesOf reports whether one write may free a value of a global key that another may take.
func (c *Catalog) MayFreeValuesOf(freeing, taking Change) bool {
	r := c.relationByOID[freeing.Table]
	return r != nil && freeing.Kinds&(Update|Delete) != 0 && taking.Kinds&(Insert|Update) != 0 && c.Roots(freeing.Table).Meets(c.Roots(taking.Table)) &&
		slices.ContainsFunc(c.Family(r), func(part *Relation) bool { return len(part.GlobalKeys) > 0 })
}

// CascadeTo returns the OIDs of the keys by whose actions a shard first gets from one write to another. It is nil if there are none.
func (c *Catalog) CascadeTo(from, to Change) []uint32 {
	if r := c.relationByOID[from.Table]; r != nil && from.Table != to.Table {
		for w := range c.Reaches(Written{Table: r, Kinds: from.Kinds, Columns: from.Columns}, Edge.OnShard) {
			if w.Table.OID == to.Table && w.Kinds&to.Kinds != 0 {
				return w.Path
			}
		}
	}
	return nil
}

// AreLinked reports whether keys that shards check themselves lead from one of two tables to the other.
func (c *Catalog) AreLinked(a, b *Relation) bool {
	return slices.Contains(c.below(a, Edge.OnShard), b) || slices.Contains(c.below(b, Edge.OnShard), a)
}

// cascading returns the OIDs of those keys that cascade deletions.
func cascading(keys []*Crossing) map[uint32]bool {
	oids := map[uint32]bool{}
	for _, x := range keys {
		if x.OnDelete == "c" {
			oids[x.OID] = true
		}
	}
	return oids
}

// followsCascade reports whether a shard would check a key of its own before one of some far cascades, which PostgreSQL runs first, has deleted its children.
func (c *Catalog) followsCascade(child, parent *Relation, k ForeignKey, far map[uint32]bool) bool {
	if k.Acts(Delete) || k.Deferred || k.Inherited || child.Partitioned || parent.Kind == Reference ||
		child.CrossingOf(k.Name) != nil || crossingMisfit(child, parent, k) != "" {
		return false
	}
	roots, _ := c.above(parent.OID, func(e Edge) bool { return e.OnDelete == "c" && e.OnShard() })
	for _, root := range append(roots, parent.OID) {
		checked := append(slices.Clip(c.CascadeTo(Change{Table: root, Kinds: Delete}, Change{Table: parent.OID, Kinds: Delete})), k.OID)
		for w := range c.Reaches(Written{Table: c.relationByOID[root], Kinds: Delete}, AnyKey) {
			if ComparePaths(w.Path, checked) > 0 {
				break
			}
			if w.Table == child && w.Kinds&Delete != 0 && slices.ContainsFunc(w.Path, func(oid uint32) bool { return far[oid] }) {
				return true
			}
		}
	}
	return false
}

// mustCheckEarly is false too if an action across shards may be the one to remove those children in time.
func (c *Catalog) mustCheckEarly(x *Crossing, all []*Crossing) bool {
	child, parent := x.From.Table, x.To.Table
	acts := func(k ForeignKey) bool { return k.Acts(Delete) }
	if x.OnDelete != "r" && (x.OnDelete != "a" || x.Deferrable) ||
		!slices.ContainsFunc(child.ForeignKeys, func(k ForeignKey) bool { return acts(k) && child.CrossingOf(k.Name) == nil }) ||
		c.CascadeTo(Change{Table: parent.OID, Kinds: Delete}, Change{Table: child.OID, Kinds: Delete}) == nil {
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
		actsOnShard := func(e Edge) bool { return e.Acts(Update|Delete) && e.OnShard() && writes.Meets(c.Roots(e.Child.OID)) }
		return r != nil && r.Kind == Reference && slices.ContainsFunc(r.Triggers, calls) && writes.Meets(c.Roots(oid)) && slices.ContainsFunc(r.referrers, actsOnShard)
	})
}
