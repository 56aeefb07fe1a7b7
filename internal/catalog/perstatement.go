package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A statement-level trigger fires on each shard that its statement comes to. Unless that makes no difference, its function begins by
// asking the gateway, which lets it act on one of them. It then calls for all that it uses, and for its transition tables too.

// asksToAct reports whether a trigger does so, if its function has calls.
func (r *Relation) asksToAct(t Trigger) bool {
	return !t.Row && (r.Kind == Distributed || r.Kind == Plain && t.Transition)
}

// askingWrites returns those at which some trigger of a table does.
func (c *Catalog) askingWrites(r *Relation) (kinds Write) {
	for _, t := range r.Triggers {
		if f := c.functionByOID[t.Function]; f != nil && f.Calls && r.asksToAct(t) {
			kinds |= t.On &^ Truncate
		}
	}
	return kinds
}

// hasTrigger reports whether f is the function of a trigger that passes a test.
func (c *Catalog) hasTrigger(f *Function, test func(*Relation, Trigger) bool) bool {
	return slices.ContainsFunc(c.fired()[f.OID], func(r *Relation) bool {
		return slices.ContainsFunc(r.Triggers, func(t Trigger) bool { return t.Function == f.OID && test(r, t) })
	})
}

func (c *Catalog) firesOnEachShard(f *Function) bool {
	return c.hasTrigger(f, func(r *Relation, t Trigger) bool { return r.Kind == Distributed && !t.Row })
}

// HasTransitions reports whether f may be given transition tables.
func (c *Catalog) HasTransitions(f *Function) bool {
	return c.hasTrigger(f, func(_ *Relation, t Trigger) bool { return t.Transition })
}

// lacksRows reports whether a shard may have only some rows of f's transition tables.
func (c *Catalog) lacksRows(f *Function) bool {
	return c.hasTrigger(f, func(r *Relation, t Trigger) bool { return r.Kind == Distributed && !t.Row && t.Transition })
}

// checkStatementTrigger is for one of a distributed table.
func (c *Catalog) checkStatementTrigger(r *Relation, t Trigger, f *Function) {
	o := Obstacle{On: t.On, Hint: "Use a row-level trigger.", Reason: fmt.Sprintf("the statement-level trigger %s would fire once on each shard", t.Name)}
	switch {
	case f.repeatable():
		return
	case !f.chosen || !f.Calls || f.Sets != nil || t.Always || t.On == Truncate:
	case t.Transition && slices.ContainsFunc(f.code.Tables, func(named routine.Table) bool { return !named.Defined }):
		o.Reason = fmt.Sprintf("the function %s of trigger %s has a statement that would see only one shard's rows of its transition tables", f.Name, t.Name)
	case t.On&Truncate == 0:
		return
	default: // audit triggers often list it, and it seldom comes
		o.On, o.Passing, o.Hint = Truncate, true, "Use DELETE, or disable the trigger meanwhile."
	}
	r.obstruct(o)
}

// ActsOnce reports whether one of these tables has such a trigger, which must meet all of a statement's rows.
func (c *Catalog) ActsOnce(tables []uint32) bool {
	return c.anyTrigger(tables, func(t Trigger) bool {
		f := c.functionByOID[t.Function]
		return !t.Row && f != nil && f.Calls
	})
}

// ActsFirst reports whether a write begins with such a trigger.
func (c *Catalog) ActsFirst(w Written) bool {
	return w.Table.Kind == Distributed && slices.ContainsFunc(w.Table.Triggers, func(t Trigger) bool {
		f := c.functionByOID[t.Function]
		return !t.Row && t.Before && t.On&w.Kinds != 0 && f != nil && f.Calls
	})
}

// Crosses reports whether a foreign key across shards joins one of some tables with one of some others.
func (c *Catalog) Crosses(some, others shardwire.Tables) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.crossings)), func(x *Crossing) bool {
		child, parent := c.Roots(x.From.Table.OID), c.Roots(x.Parent)
		return some.Meets(child) && others.Meets(parent) || some.Meets(parent) && others.Meets(child)
	})
}
