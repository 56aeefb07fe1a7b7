package catalog

import (
	"cmp"
	"fmt"
	"slices"
)

// Overtaking is what a shard notes of a Crossing's child that a cascade there deletes before the gateway can check the key.
type Overtaking struct {
	// Cascades has the columns of those cascades' keys.
	Cascades [][]string
	// Row begins with the Crossing's own columns. The others tell when PostgreSQL would have deleted the child.
	Row KeySide
}

// deriveOvertaking completes the keys across shards, and returns them with the Inner ones.
func (c *Catalog) deriveOvertaking(crossings []*Crossing) (all []*Crossing) {
	slices.SortFunc(crossings, func(a, b *Crossing) int { return cmp.Compare(a.OID, b.OID) })
	for _, x := range crossings {
		x.Early, x.Overtaking = c.mustCheckEarly(x, crossings), c.overtakingOf(x, x)
	}
	all = append(all, crossings...)
	for _, x := range crossings {
		if x.OnDelete == "c" && !x.Inherited {
			x.Guards = c.guardsBelow(x, all)
			all = append(all, x.Guards...)
		}
	}
	byOID := map[uint32]*Crossing{}
	for _, x := range all {
		byOID[x.OID] = x
	}
	for _, x := range all {
		_, k := c.Declared(x.From.Table, x.ForeignKey)
		x.Declared = cmp.Or(byOID[k.OID], x)
		x.Declared.Overtaken = x.Declared.Overtaken || x.Overtaking != nil
	}
	c.deriveLinks(all)
	for _, x := range slices.Backward(all) {
		x.extendID()
	}
	return all
}

// extendID adds what the triggers for deleted rows depend on.
func (x *Crossing) extendID() {
	var defining []byte
	add := func(row KeySide) {
		for _, column := range row.Columns {
			defining = fmt.Appendf(defining, " %q %d", column.Name, column.Base.OID)
		}
	}
	if x.Early {
		defining = append(defining, " early"...)
	}
	if o := x.Overtaking; o != nil {
		defining = fmt.Appendf(defining, " %q", o.Cascades)
		add(o.Row)
	}
	for _, l := range x.Links {
		defining = fmt.Appendf(defining, " %d %t", l.Row.Table.OID, l.Whole)
		add(l.Row)
	}
	for _, guard := range x.Guards {
		defining = fmt.Appendf(defining, " %s", guard.ID)
	}
	if defining != nil {
		x.ID = crossingID(append([]byte(x.ID), defining...))
	}
}

// guardsBelow returns the keys within shards, but for known ones, that the action of x may have checked after a cascade has taken their children.
func (c *Catalog) guardsBelow(x *Crossing, known []*Crossing) (guards []*Crossing) {
	reached := c.below(x.From.Table, func(e Edge) bool { return e.OnDelete == "c" })
	for _, parent := range reached {
		for _, e := range parent.referrers {
			child, k := e.Child, e.ForeignKey
			if k.OnDelete != "r" && (k.OnDelete != "a" || k.Deferrable) || k.Inherited ||
				crossingMisfit(child, parent, k) != "" || slices.ContainsFunc(known, func(y *Crossing) bool { return y.OID == k.OID }) {
				continue
			}
			guard := newCrossing(child, parent, k)
			guard.Inner, guard.Overtaking = true, c.overtakingOf(guard, x)
			parts := c.partitionGuards(guard, x)
			if guard.Overtaking != nil || parts != nil {
				guards, parent.traced = append(append(guards, guard), parts...), true
			}
		}
	}
	slices.SortFunc(guards, func(a, b *Crossing) int { return cmp.Compare(a.OID, b.OID) })
	return guards
}

// partitionGuards returns the keys that the partitions of a guard's table inherit, if a cascade may take their rows too early.
func (c *Catalog) partitionGuards(guard, through *Crossing) (parts []*Crossing) {
	for _, r := range c.leaves(guard.From.Table) {
		for _, k := range r.ForeignKeys {
			if _, whole := c.Declared(r, k); !k.Inherited || whole.OID != guard.OID {
				continue
			}
			part := newCrossing(r, guard.To.Table, k)
			if part.Inner, part.Overtaking = true, c.overtakingOf(part, through); part.Overtaking != nil {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// overtakingOf returns nil if no deletion that comes to the check of x through a key across shards can set off such a cascade by another way.
func (c *Catalog) overtakingOf(x, through *Crossing) *Overtaking {
	child := x.From.Table
	if x.Acts(Delete) || child.Partitioned {
		return nil
	}
	var o Overtaking
	names := slices.Clone(x.Columns)
	for _, k := range child.ForeignKeys {
		if k.OnDelete == "c" && child.CrossingOf(k.Name) == nil && c.mayFollow(k, through) {
			o.Cascades, names = append(o.Cascades, k.Columns), append(names, x.SameParent(k)...)
			c.trace(c.relationByOID[k.Parent])
		}
		if k.Clears(x) && (child.CrossingOf(k.Name) != nil || c.cascadesFromAfar(k.Parent) || c.hasSeveralWays(k.Parent)) {
			names = append(names, k.Columns...)
		}
	}
	if o.Cascades == nil {
		return nil
	}
	o.Row = sideOf(child, names)
	return &o
}

// Clears reports whether a child has no parent under x once k has acted on a deletion.
func (k ForeignKey) Clears(x *Crossing) bool {
	sets := func(name string) bool {
		return slices.Contains(k.Columns, name) && (k.Sets == nil || slices.Contains(k.Sets, name))
	}
	return k.OnDelete == "c" || k.Acts(Delete) && slices.ContainsFunc(x.Columns, sets)
}

func (c *Catalog) trace(r *Relation) {
	for _, table := range append(c.leaves(r), r) {
		table.traced = true
	}
}

// leaves returns a table, or the partitions that have its rows.
func (c *Catalog) leaves(r *Relation) (tables []*Relation) {
	if !r.Partitioned {
		return []*Relation{r}
	}
	for _, oid := range slices.Sorted(slices.Values(r.heirs)) {
		tables = append(tables, c.leaves(c.relationByOID[oid])...)
	}
	return tables
}

// cascadesFromAfar reports whether an action across shards may lead to deletions from a table.
func (c *Catalog) cascadesFromAfar(table uint32) bool {
	return slices.ContainsFunc(append(c.cascadingTo(table, nil), table), func(oid uint32) bool {
		r := c.relationByOID[oid]
		return r != nil && slices.ContainsFunc(r.refers, func(x *Crossing) bool { return x.OnDelete == "c" })
	})
}

// mayFollow reports whether one deletion may reach the parent of x, and then that of k by other keys.
func (c *Catalog) mayFollow(k ForeignKey, x *Crossing) bool {
	sources := append(c.cascadingTo(x.Parent, nil), x.Parent)
	return k.Parent == x.Parent && !x.Acts(Delete) || slices.ContainsFunc(c.cascadingTo(k.Parent, x), func(oid uint32) bool { return slices.Contains(sources, oid) })
}

// cascadingTo returns the tables whose deletions may cascade to one, without a given key.
func (c *Catalog) cascadingTo(table uint32, without *Crossing) []uint32 {
	tables, _ := c.above(table, func(e Edge) bool { return e.OnDelete == "c" && (without == nil || e.OID != without.OID) })
	return tables
}

// SameParent returns the columns of another key of the child that name its parent as x would, or nil.
func (x *Crossing) SameParent(k ForeignKey) (names []string) {
	from := sideOf(x.From.Table, k.Columns)
	for _, parent := range x.To.Columns {
		i := slices.Index(k.ParentColumns, parent.Name)
		if k.Parent != x.Parent || i < 0 || i >= len(from.Columns) || from.Columns[i].Base.Family() != parent.Base.Family() {
			return nil
		}
		names = append(names, k.Columns[i])
	}
	return names
}

// Declared returns a key of r, or the one that it inherits as a partition, and that key's table. Only those act on parents.
func (c *Catalog) Declared(r *Relation, k ForeignKey) (*Relation, ForeignKey) {
	if above := c.relationByOID[r.Parent]; k.Inherited && above != nil {
		for _, whole := range above.ForeignKeys {
			if whole.Parent == k.Parent && whole.OnDelete == k.OnDelete && slices.Equal(whole.Columns, k.Columns) {
				return c.Declared(above, whole)
			}
		}
	}
	return r, k
}
