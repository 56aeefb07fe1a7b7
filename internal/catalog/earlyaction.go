package catalog

import (
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A shard runs its own keys' actions with the write that sets them off, and so before any check that waits for the gateway.
// Overtaking makes up for that where a cascade deletes a child. Where it cannot, the write is refused.

// checkEarlyActions stops the writes that may have an action take a row of child from a check that PostgreSQL would run first.
func (c *Catalog) checkEarlyActions(child *Relation) {
	if len(c.crossings) == 0 {
		return
	}
	for _, action := range child.ForeignKeys {
		if action.Inherited || !action.Acts(Delete|Update) || child.CrossingOf(action.Name) != nil {
			continue
		}
		for _, check := range child.ForeignKeys {
			if check.OID != action.OID && !check.Inherited && (overlap(check.Columns, action.Columns) || action.OnDelete == "c" && !c.isNoted(Edge{check, child})) {
				c.checkSources(Edge{check, child}, Edge{action, child})
			}
		}
	}
}

// isNoted reports whether a child that a cascade deletes can still count for the key's check.
func (c *Catalog) isNoted(check Edge) bool {
	parent := c.relationByOID[check.Parent]
	return parent == nil || !check.OnShard() || (check.OnDelete != "a" || !check.Deferrable) && crossingMisfit(check.Child, parent, check.ForeignKey) == ""
}

// checkSources tries the deletions and updates of all tables from which a write can come to the check.
func (c *Catalog) checkSources(check, action Edge) {
	sources, _ := c.above(check.Parent, func(e Edge) bool { return e.Acts(Delete | Update) })
	for _, oid := range append(sources, check.Parent) {
		source := c.relationByOID[oid]
		if source == nil {
			continue
		}
		for _, kind := range []Write{Delete, Update} {
			if first := c.overtakenFrom(Written{Table: source, Kinds: kind}, check, action); first != nil {
				source.obstruct(Obstacle{
					On: kind, Columns: first.ParentColumns, Passing: true,
					Reason: fmt.Sprintf("a shard would run the action of the foreign key %s before the check of %s", action.Name, check.Name),
					Hint:   fmt.Sprintf("Give %s an action too, or make it INITIALLY DEFERRED.", check.Name),
				})
			}
		}
	}
}

// overtakenFrom returns the first key on a write's way to a check that waits for the gateway, and that PostgreSQL may run before the action. Otherwise it returns nil.
func (c *Catalog) overtakenFrom(start Written, check, action Edge) *ForeignKey {
	var checked, acted [][]uint32
	keys := map[uint32]Edge{check.OID: check}
	for w := range c.Reaches(start, AnyKey) {
		for _, e := range w.Table.referrers {
			keys[e.OID] = e
		}
		path := append(slices.Clip(w.Path), check.OID)
		if w.Table.OID == check.Parent && check.checksAtOnce(w) && slices.ContainsFunc(path, func(oid uint32) bool { return !keys[oid].OnShard() }) {
			checked = append(checked, path)
		}
		if w.Table.OID == action.Parent && c.takesChild(action, w, check) {
			acted = append(acted, w.Path)
		}
	}
	// Under one write, an earlier parent's check precedes a later one's action, unless each child has the same parent under both keys.
	checkFirst := check.OID < action.OID || !check.implies(action.ForeignKey) && !action.implies(check.ForeignKey)
	for _, path := range checked {
		if slices.ContainsFunc(acted, func(other []uint32) bool {
			order := ComparePaths(path[:len(path)-1], other)
			return order < 0 || order == 0 && checkFirst
		}) {
			return new(keys[path[0]].ForeignKey)
		}
	}
	return nil
}

// CheckWritesInTurn refuses the writes of one statement, given in PostgreSQL's order, if an action of one may take a row from an earlier check of another.
func (c *Catalog) CheckWritesInTurn(writes []Change) error {
	if len(writes) < 2 {
		return nil
	}
	var all []Written
	for i, write := range writes {
		if r := c.relationByOID[write.Table]; r != nil {
			for w := range c.Reaches(Written{Table: r, Kinds: write.Kinds, Columns: write.Columns}, AnyKey) {
				w.Path = slices.Insert(slices.Clip(w.Path), 0, uint32(i))
				all = append(all, w)
			}
		}
	}
	for _, checked := range all {
		for _, check := range checked.Table.referrers {
			if check.OnShard() || !check.checksAtOnce(checked) {
				continue
			}
			for _, acted := range all {
				i := slices.IndexFunc(acted.Table.referrers, func(action Edge) bool { return action.hidesChild(acted, check) })
				if i >= 0 && acted.Path[0] != checked.Path[0] && ComparePaths(checked.Path, acted.Path) < 0 {
					return sqlerr.Unsupported("Run two statements in one transaction.",
						"a shard would run the action of the foreign key %s before another write's check of %s", acted.Table.referrers[i].Name, check.Name)
				}
			}
		}
	}
	return nil
}

// hidesChild is takesChild for a check that another write has set off. Shards note a deleted child only if one write can come to both keys.
func (e Edge) hidesChild(parent Written, check Edge) bool {
	if e.Child != check.Child || !e.OnShard() {
		return false
	}
	kinds, noted := e.Action(parent).Kinds, check.Child.CrossingOf(check.Name).Overtaking
	isNoted := noted != nil && slices.ContainsFunc(noted.Cascades, func(columns []string) bool { return slices.Equal(columns, e.Columns) })
	return kinds&Update != 0 && overlap(e.Columns, check.Columns) || kinds&Delete != 0 && !isNoted
}

// checksAtOnce reports whether writes to its parent have the key look for children before their statement ends.
func (k ForeignKey) checksAtOnce(parent Written) bool {
	checks := func(action string) bool { return action == "r" || action == "a" && !k.Deferred }
	return parent.Kinds&Delete != 0 && checks(k.OnDelete) || parent.Sets(k.ParentColumns) && checks(k.OnUpdate)
}

// takesChild reports whether the action that follows writes to its parent may hide a child from a check, and leave no note of it.
func (c *Catalog) takesChild(action Edge, parent Written, check Edge) bool {
	kinds, columns := action.Action(parent).Kinds, action.Columns
	if action.Sets != nil && !parent.Sets(action.ParentColumns) {
		columns = action.Sets
	}
	return kinds&Update != 0 && overlap(columns, check.Columns) || kinds&Delete != 0 && !c.isNoted(check)
}

// implies reports whether k pairs all the columns that other does, in the same parent.
func (k ForeignKey) implies(other ForeignKey) bool {
	for i, column := range other.Columns {
		if at := slices.Index(k.Columns, column); at < 0 || k.ParentColumns[at] != other.ParentColumns[i] {
			return false
		}
	}
	return k.Parent == other.Parent
}
