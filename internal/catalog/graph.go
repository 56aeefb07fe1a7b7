package catalog

import (
	"cmp"
	"iter"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// The tables are one graph. Its edges lead from a table to its heirs, and to the children that refer to it. What a write
// sets off is a walk of that graph, and whoever wants to know takes Reaches with the edges that concern it.

// Edge is a foreign key, as a way from its parent to its children.
type Edge struct {
	ForeignKey
	Child *Relation
}

// Referrers returns the keys that refer to r, from the oldest. The caller must not change the slice.
func (r *Relation) Referrers() []Edge { return r.referrers }

// OnShard reports whether shards enforce the key themselves.
func (e Edge) OnShard() bool { return e.Child.CrossingOf(e.Name) == nil }

// link gives each table its edges.
func (c *Catalog) link() {
	for _, r := range c.relations {
		for _, oid := range append([]uint32{r.Parent}, r.OtherParents...) {
			if parent := c.relationByOID[oid]; parent != nil && oid != 0 {
				parent.heirs = append(parent.heirs, r.OID)
			}
		}
		for _, k := range r.ForeignKeys {
			if parent := c.relationByOID[k.Parent]; parent != nil {
				parent.referrers = append(parent.referrers, Edge{k, r})
			}
		}
	}
	for _, r := range c.relations {
		slices.SortStableFunc(r.referrers, func(a, b Edge) int { return cmp.Compare(a.OID, b.OID) })
	}
}

// Written is some writes to a table: a statement's own, or what those set off.
type Written struct {
	Table *Relation
	Kinds Write
	// Columns are those that an Update sets, or nil for any.
	Columns []string
	// Path has the OIDs of the keys whose actions lead here.
	Path []uint32
}

// ComparePaths orders two as PostgreSQL's queue does.
func ComparePaths(a, b []uint32) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), slices.Compare(a, b))
}

// Fires returns the kinds of trigger that the writes may fire. An update may move a row to another partition.
func (w Written) Fires() Write {
	if w.Kinds&Update != 0 && (w.Table.Partitioned || w.Table.Parent != 0) {
		return w.Kinds | Insert | Delete
	}
	return w.Kinds
}

// Sets reports whether the writes may update one of these columns, by name or through a trigger or a generated column.
func (w Written) Sets(columns []string) bool {
	return w.Kinds&Update != 0 && (w.Columns == nil || overlap(w.Columns, columns) ||
		slices.ContainsFunc(w.Table.Triggers, func(t Trigger) bool { return t.Before && t.Row && t.On&w.Fires() != 0 }) ||
		slices.ContainsFunc(w.Table.Columns, func(c Column) bool { return c.Generated && slices.Contains(columns, c.Name) }))
}

// asTable returns the update among the writes as code's would be described.
func (w Written) asTable() routine.Table {
	if w.Kinds&Update == 0 {
		return routine.Table{}
	}
	return routine.Table{Assigned: w.Columns}
}

// Action returns what a key does to its children after writes to its parent. That has no Kinds if it does nothing.
func (e Edge) Action(parent Written) Written {
	kinds := parent.Kinds
	if !parent.Sets(e.ParentColumns) {
		kinds &^= Update
	}
	return Written{e.Child, e.childWrites(kinds), e.Columns, append(slices.Clip(parent.Path), e.OID)}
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

// AnyKey has Reaches follow all actions.
func AnyKey(Edge) bool { return true }

// Reaches yields a write, and all that the actions of the keys which pass a test make of it. Each is followed by the same write to its
// table's heirs. They come in the order of PostgreSQL's queue, by the length of their Paths and then by the keys' ages, and only once.
func (c *Catalog) Reaches(start Written, follows func(Edge) bool) iter.Seq[Written] {
	return c.walk(start, func(e Edge, action Written) bool { return action.Kinds != 0 && follows(e) })
}

func (c *Catalog) walk(start Written, follows func(Edge, Written) bool) iter.Seq[Written] {
	type visit struct {
		table *Relation
		kinds Write
		key   uint32
	}
	return func(yield func(Written) bool) {
		var queue []Written
		seen := map[visit]bool{}
		var add func(w Written, key uint32)
		add = func(w Written, key uint32) {
			if at := (visit{w.Table, w.Kinds, key}); !seen[at] {
				seen[at], queue = true, append(queue, w)
				for i := 0; i < len(w.Table.heirs) && (w.Path == nil || w.Table.Partitioned); i++ { // an action leaves other heirs alone
					add(Written{c.relationByOID[w.Table.heirs[i]], w.Kinds, w.Columns, w.Path}, key)
				}
			}
		}
		for add(start, 0); len(queue) > 0 && yield(queue[0]); queue = queue[1:] {
			for _, e := range queue[0].Table.referrers {
				if action := e.Action(queue[0]); follows(e, action) {
					add(action, e.OID)
				}
			}
		}
	}
}

// below returns r, its heirs, the tables that refer to those by a key that passes a test, and so on.
func (c *Catalog) below(r *Relation, follows func(Edge) bool) (tables []*Relation) {
	seen := map[*Relation]bool{}
	for w := range c.walk(Written{Table: r}, func(e Edge, _ Written) bool { return follows(e) }) {
		if !seen[w.Table] {
			seen[w.Table], tables = true, append(tables, w.Table)
		}
	}
	return tables
}

// Family returns r with its partitions and heirs.
func (c *Catalog) Family(r *Relation) []*Relation {
	return c.below(r, func(Edge) bool { return false })
}

// ActedOnFrom returns r, and the tables to which the actions of foreign keys can carry a write of it.
func (c *Catalog) ActedOnFrom(r *Relation) []*Relation {
	return c.below(r, func(e Edge) bool { return e.Acts(Delete | Update) })
}

// above returns the tables that one refers to by a key that passes a test, those that they do, and so on. Several says that it has come to one twice.
func (c *Catalog) above(table uint32, follows func(Edge) bool) (tables []uint32, several bool) {
	for i, at := 0, table; ; i, at = i+1, tables[i] {
		r := c.relationByOID[at]
		for n := 0; r != nil && n < len(r.ForeignKeys); n++ {
			if k := r.ForeignKeys[n]; follows(Edge{k, r}) {
				known := slices.Contains(tables, k.Parent)
				if several = several || known || k.Parent == table; !known {
					tables = append(tables, k.Parent)
				}
			}
		}
		if i == len(tables) {
			return tables, several
		}
	}
}
