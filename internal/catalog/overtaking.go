package catalog

import (
	"slices"
)

// Overtaking is what a shard notes of a Crossing's child that a cascade there deletes before the gateway can check the key.
type Overtaking struct {
	// Cascades has the columns of those cascades' keys.
	Cascades [][]string
	// Row begins with the Crossing's own columns. The others tell when PostgreSQL would have deleted the child.
	Row KeySide
}

// overtakingOf returns nil if no deletion can set off both the check and, after it, such a cascade.
func (c *Catalog) overtakingOf(x *Crossing) *Overtaking {
	child := x.From.Table
	if x.Acts(Delete) || child.Partitioned {
		return nil
	}
	var o Overtaking
	names := slices.Clone(x.Columns)
	for _, k := range child.ForeignKeys {
		switch {
		case child.CrossingOf(k.Name) != nil && k.Acts(Delete):
			names = append(names, k.Columns...)
		case k.OnDelete == "c" && c.mayFollow(k, x):
			o.Cascades, names = append(o.Cascades, k.Columns), append(names, x.SameParent(k)...)
		}
	}
	if o.Cascades == nil {
		return nil
	}
	o.Row = sideOf(child, names)
	return &o
}

// mayFollow reports whether one deletion may reach the parent of x, and then that of k.
func (c *Catalog) mayFollow(k ForeignKey, x *Crossing) bool {
	if k.Parent == x.Parent {
		return true
	}
	sources := append(c.cascadingTo(x.Parent), x.Parent)
	return slices.ContainsFunc(c.cascadingTo(k.Parent), func(oid uint32) bool { return slices.Contains(sources, oid) })
}

// cascadingTo returns the tables whose deletions may cascade to one.
func (c *Catalog) cascadingTo(table uint32) []uint32 {
	tables := []uint32{table}
	for i := 0; i < len(tables); i++ {
		r := c.relationByOID[tables[i]]
		if r == nil {
			continue
		}
		for _, k := range r.ForeignKeys {
			if k.OnDelete == "c" && !slices.Contains(tables[1:], k.Parent) {
				tables = append(tables, k.Parent)
			}
		}
	}
	return tables[1:]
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

// notesCascades reports whether code with this footprint may leave the notes of an Overtaking for rows of r.
func (r *Relation) notesCascades(f Footprint) bool {
	return f[r.OID]&Writes != 0 && slices.ContainsFunc(r.refers, func(x *Crossing) bool { return x.Overtaking != nil }) &&
		slices.ContainsFunc(r.ForeignKeys, func(k ForeignKey) bool {
			return k.OnDelete == "c" && (k.Inherited && f[r.OID]&Rekeys != 0 || f[k.Parent]&Rekeys != 0)
		})
}
