package catalog

import "slices"

// Link is a key whose deleted parents the shards note, since only those rows tell when PostgreSQL would have come to it.
// An action across shards might have led there, or one of several cascades.
type Link struct {
	ForeignKey
	// Row is of the parent or one of its partitions. It begins with the columns referred to, and has those of the keys that cascade to it.
	Row KeySide
	// Whole says that all the cascades within shards that lead there are Links too.
	Whole bool
}

// linker gives each key at most one Link for each table.
type linker struct {
	*Catalog
	linked map[uint32]bool
}

// deriveLinks covers the keys whose order decides whether a check finds its children.
func (c *Catalog) deriveLinks(all []*Crossing) {
	var contested []*Relation
	for _, x := range all {
		if !x.Acts(Delete) && slices.ContainsFunc(x.From.Table.ForeignKeys, func(k ForeignKey) bool { return k.Clears(x) }) {
			contested = append(contested, x.From.Table, x.To.Table)
		}
	}
	l := linker{c, map[uint32]bool{}}
	for _, x := range all {
		if contested != nil && !x.Inherited && c.hasSeveralWays(x.Parent) &&
			(slices.Contains(contested, x.From.Table) || x.Acts(Delete) && slices.ContainsFunc(c.ActedOnFrom(x.From.Table), func(r *Relation) bool { return slices.Contains(contested, r) })) {
			x.Links = l.link(x.From.Table, x.ForeignKey, true)
		}
	}
	for _, whole := range []bool{true, false} {
		for _, x := range all {
			for _, k := range x.From.Table.ForeignKeys {
				if x.Overtaking != nil && k.Clears(x) && x.From.Table.CrossingOf(k.Name) == nil && (!whole || c.hasSeveralWays(k.Parent)) {
					x.Links = append(x.Links, l.link(x.From.Table, k, whole)...)
				}
			}
		}
	}
}

// link returns the Links for a key of r, and for the cascades above it. Unless whole, those are only the ones that an action across shards can reach.
func (l linker) link(r *Relation, k ForeignKey, whole bool) (links []Link) {
	if _, k = l.Declared(r, k); l.linked[k.OID] || k.Inherited || !whole && !l.cascadesFromAfar(k.Parent) {
		return nil
	}
	l.linked[k.OID] = true
	for _, parent := range l.leaves(l.relationByOID[k.Parent]) {
		names := slices.Clone(k.ParentColumns)
		for _, above := range parent.ForeignKeys {
			if above.OnDelete == "c" {
				names = append(names, above.Columns...)
			}
			if parent.CascadesWithin(above) {
				links = append(links, l.link(parent, above, whole)...)
			}
		}
		links, parent.traced = append(links, Link{k, sideOf(parent, names), whole}), true
	}
	return links
}

// CascadesWithin reports whether shards delete rows of r by this key of it.
func (r *Relation) CascadesWithin(k ForeignKey) bool {
	return k.OnDelete == "c" && r.CrossingOf(k.Name) == nil
}

// hasSeveralWays reports whether a shard's cascades can come from some table to this one by more than one chain of keys.
func (c *Catalog) hasSeveralWays(table uint32) bool {
	_, several := c.above(table, func(e Edge) bool { return e.Child.CascadesWithin(e.ForeignKey) })
	return several
}
