package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// A value in a unique or exclusion key is a lock: whoever stores it waits for whoever is removing it.

// KeyTouch returns whether a write Seizes, Removes or Rekeys rows of r.
func (c *Catalog) KeyTouch(r *Relation, write routine.Table) Touch {
	touch := c.freedKeys(r, write)
	if c.SeizedKeys(r, write) != nil {
		touch |= Seizes
	}
	if c.assignsReference(r, write) {
		touch |= Claims
	}
	return touch
}

// SeizedKeys returns the keys, of r and its heirs, in which a write may store a value that another row has had.
// Of those with the same Columns it lists one.
func (c *Catalog) SeizedKeys(r *Relation, write routine.Table) (keys []Unique) {
	if r.hidesKeys() && (write.Inserted || write.Assigned != nil) {
		return []Unique{{}}
	}
	fresh := c.freshColumns(r, write.Insertion)
	isFresh := func(name string) bool { return slices.Contains(fresh, name) }
	var visit func(part *Relation, moves bool)
	visit = func(part *Relation, moves bool) {
		for _, u := range part.Unique {
			seizes := moves || c.changesKey(part, u, write) || write.Inserted && !slices.ContainsFunc(u.Columns, isFresh)
			if seizes && !slices.ContainsFunc(keys, func(listed Unique) bool { return slices.Equal(listed.Columns, u.Columns) }) {
				keys = append(keys, u)
			}
		}
		for _, oid := range part.heirs {
			heir := c.relationByOID[oid]
			visit(heir, moves || c.movesBetweenKeys(part, heir, write))
		}
	}
	visit(r, false)
	return keys
}

// freedKeys returns whether a write Removes or Rekeys rows of r.
func (c *Catalog) freedKeys(r *Relation, write routine.Table) (touch Touch) {
	if write.Deleted || write.Assigned != nil && r.hidesKeys() {
		return Removes | Rekeys
	}
	for _, oid := range r.heirs {
		heir := c.relationByOID[oid]
		if touch |= c.freedKeys(heir, write); c.movesBetweenKeys(r, heir, write) {
			touch |= Removes | Rekeys
		}
	}
	if r.GlobalKeys != nil && c.changesAny(r, []string{r.KeyColumn().Name}, write) { // an entry has its row's shard key
		touch |= Removes
	}
	if write.Assigned != nil && r.fillingKey() != nil { // any update claims the row's value
		touch |= Removes
	}
	for _, u := range r.Unique {
		if c.changesAny(r, u.Columns, write) {
			touch |= Removes | Rekeys
		} else if c.changesKey(r, u, write) { // no foreign key can name such an index
			touch |= Removes
		}
	}
	return touch
}

// hidesKeys reports whether r is a view, whose columns have names of their own.
func (r *Relation) hidesKeys() bool { return r.Kind == View || r.Through != nil }

// freshColumns returns the columns to which an insert gives only values that no row has had.
func (c *Catalog) freshColumns(r *Relation, in routine.Insertion) (names []string) {
	for i := range r.Columns {
		column := &r.Columns[i]
		fill := in.FillOf(column.Name, i)
		fresh := fill == routine.Fresh || fill == routine.Defaulted && slices.Contains(r.freshDefaults, column.Name)
		if fresh && !c.TriggersChange(r, column.Name) {
			names = append(names, column.Name)
		}
	}
	return names
}

// changesKey reports whether a write may update a row's entry in u.
func (c *Catalog) changesKey(r *Relation, u Unique, write routine.Table) bool {
	if !u.Exact && u.Uses == nil {
		return write.Assigned != nil
	}
	return c.changesAny(r, u.Columns, write) || c.changesAny(r, u.Uses, write)
}

// changesAny reports whether a write may update one of these columns.
func (c *Catalog) changesAny(r *Relation, columns []string, write routine.Table) bool {
	return write.Assigned != nil && slices.ContainsFunc(columns, func(name string) bool {
		return slices.Contains(write.Assigned, name) || c.TriggersChange(r, name) ||
			slices.ContainsFunc(r.Columns, func(column Column) bool { return column.Generated && column.Name == name })
	})
}

// movesBetweenKeys reports whether a write may move a row of r into or out of a key that only this partition has.
func (c *Catalog) movesBetweenKeys(r, partition *Relation, write routine.Table) bool {
	return r.Partitioned && write.Assigned != nil && c.hasOwnKey(partition, len(r.Unique))
}

// hasOwnKey reports whether a partition, or one of its own, has more unique keys than it inherits.
func (c *Catalog) hasOwnKey(r *Relation, inherited int) bool {
	return len(r.Unique) > inherited || slices.ContainsFunc(r.heirs, func(oid uint32) bool { return c.hasOwnKey(c.relationByOID[oid], inherited) })
}

// cascadeTouch returns how the actions of r's foreign keys may use its rows, after a write to parent.
func (c *Catalog) cascadeTouch(r, parent *Relation, kinds Write) Touch {
	write := routine.Table{Deleted: true}
	for _, k := range r.ForeignKeys {
		updates := kinds&Update != 0 && k.OnUpdate != "a" && k.OnUpdate != "r" || k.OnDelete == "n" || k.OnDelete == "d"
		if k.Parent == parent.OID && updates {
			write.Assigned = append(write.Assigned, k.Columns...)
		}
	}
	return Reads | Writes | c.KeyTouch(r, write)
}
