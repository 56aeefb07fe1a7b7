package catalog

import (
	"fmt"
	"maps"
	"slices"
)

// PostgreSQL has one queue of deferred triggers and checks, and here each shard has its own. So the shards take turns at firing
// them, statement by statement (sql/6_turns.sql). A key needs turns only if a deferred trigger may write one of its tables.

// wantedTurns returns Cues.Turn for each table.
func (c *Catalog) wantedTurns() map[uint32]Write {
	turns := map[uint32]Write{}
	if !c.spread || !c.Deferrable {
		return turns
	}
	keyed := c.tablesOfKeysInTurn()
	if c.Shards == 1 && len(keyed) == 0 {
		return turns
	}
	for _, r := range c.relations {
		for _, t := range r.Triggers {
			if t.Deferrable && !r.Partitioned {
				turns[r.OID] |= t.On
			}
		}
	}
	for _, r := range c.relations {
		if keyed[c.partitionRoot(r.OID)] && !r.Partitioned {
			turns[r.OID] = Insert | Update | Delete
		}
	}
	return turns
}

// tablesOfKeysInTurn goes by partitionRoot.
func (c *Catalog) tablesOfKeysInTurn() map[uint32]bool {
	written, tables := map[uint32]bool{}, map[uint32]bool{}
	for _, f := range c.deferrableFunctions() {
		for oid, touch := range f.Footprint {
			if touch&(Writes|CallWrites) != 0 {
				written[c.partitionRoot(oid)] = true
			}
		}
	}
	if len(written) == 0 {
		return nil
	}
	for _, r := range c.relations {
		own := c.partitionRoot(r.OID)
		if written[own] && r.Deferrable {
			tables[own] = true
		}
		for _, k := range r.ForeignKeys {
			if parent := c.partitionRoot(k.Parent); k.Deferrable && (written[own] || written[parent]) {
				tables[own], tables[parent] = true, true
			}
		}
	}
	return tables
}

func (c *Catalog) partitionRoot(oid uint32) uint32 {
	if r := c.relationByOID[oid]; r != nil && c.relationByOID[r.Parent] != nil && c.relationByOID[r.Parent].Partitioned {
		return c.partitionRoot(r.Parent)
	}
	return oid
}

func (c *Catalog) deferrableFunctions() (functions []*Function) {
	for _, f := range c.functions {
		if c.isDeferrable(f) {
			functions = append(functions, f)
		}
	}
	return functions
}

// isDeferrable reports whether f is the function of such a trigger.
func (c *Catalog) isDeferrable(f *Function) bool {
	return f.Trigger && slices.ContainsFunc(c.fired()[f.OID], func(r *Relation) bool {
		return slices.ContainsFunc(r.Triggers, func(t Trigger) bool { return t.Function == f.OID && t.Deferrable })
	})
}

// FiresAmidKeys reports whether deferred triggers could tell if all keys were made immediate with them.
func (c *Catalog) FiresAmidKeys() bool {
	return len(c.tablesOfKeysInTurn()) > 0 || c.CallsAmidGlobalKeys()
}

// CallsAmidGlobalKeys reports whether a deferred trigger's call could have the gateway take the notes of
// a deferred global key. Those are of use only all together.
func (c *Catalog) CallsAmidGlobalKeys() bool {
	for _, k := range c.tableKeys {
		if k.Deferrable {
			return slices.ContainsFunc(c.deferrableFunctions(), func(f *Function) bool { return f.Calls })
		}
	}
	return false
}

// overtakesCheck reports whether part of a deferrable trigger may mend what the check of a Crossing is yet to find. A call has that check made first.
func (c *Catalog) overtakesCheck(f *Function, part Footprint) bool {
	if !c.Deferrable || !c.isDeferrable(f) {
		return false
	}
	deferrable := func(x *Crossing) bool { return x.Deferrable }
	for oid, touch := range part {
		r := c.relationByOID[oid]
		changesChildren := touch&Removes != 0 || touch&Claims != 0 && touch&Reads != 0 // a new child mends nothing
		if r != nil && (touch&(Claims|Seizes|Rekeys) != 0 && slices.ContainsFunc(r.referred, deferrable) || changesChildren && slices.ContainsFunc(r.refers, deferrable)) {
			return true
		}
	}
	return false
}

// checkDeferredTriggers stops the writes that queue a trigger which may mend a key across shards before its check, where PostgreSQL would have failed.
// A global key is checked after all triggers, and a declared function makes no call that would have a foreign key checked first.
func (c *Catalog) checkDeferredTriggers(r *Relation) {
	for _, t := range r.Triggers {
		f := c.functionByOID[t.Function]
		if !t.Deferrable || f == nil || f.whole == nil {
			continue
		}
		if k := c.deferrableKeyFreedBy(f); k != nil {
			r.obstruct(Obstacle{
				On: t.On, Hint: "Add the shard key to that key, or let either the key or the trigger be NOT DEFERRABLE.",
				Reason: fmt.Sprintf("the deferrable trigger %s may remove a duplicate before the deferrable key %s is checked", t.Name, k.Name),
			})
		} else if f.Declared && c.overtakesCheck(f, f.Footprint) {
			r.obstruct(Obstacle{
				On: t.On, Hint: "Do not declare the function.",
				Reason: fmt.Sprintf("the declared function of the deferrable trigger %s may mend a foreign key across shards before its check", t.Name),
			})
		}
	}
}

// deferrableKeyFreedBy returns a deferrable global key in whose table f may free a unique value, or nil. Its own calls count for what they do.
func (c *Catalog) deferrableKeyFreedBy(f *Function) *GlobalKey {
	whole := c.usage(f.whole, f, nil).Footprint
	for _, oid := range slices.Sorted(maps.Keys(whole)) {
		r := c.relationByOID[oid]
		if r == nil || whole[oid]&(Removes|CallWrites) == 0 {
			continue
		}
		if i := slices.IndexFunc(r.GlobalKeys, func(k GlobalKey) bool { return k.Deferrable }); i >= 0 {
			return &r.GlobalKeys[i]
		}
	}
	return nil
}
