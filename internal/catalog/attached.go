package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// Using a relation also runs what is attached to it: a view's query, policies, defaults, triggers and foreign keys.

func (c *Catalog) useRelation(u *Usage, how use) {
	if u.seen[how] {
		return
	}
	if u.seen == nil {
		u.seen = map[use]bool{}
	}
	u.seen[how] = true
	r, written := how.relation, how.kinds != 0
	if r.Partitioned && how.kinds&Update != 0 {
		how.kinds |= Insert | Delete // a row may move to another partition
	}
	if c.triggersSkip(r, how.kinds) {
		how.touch |= Locks
	}
	if (r.GlobalKeys != nil || r.refers != nil) && how.kinds&Insert != 0 {
		how.touch |= Claims
	}
	u.Footprint.Add(Footprint{r.OID: how.touch})
	u.Rows = true
	u.Clock = u.Clock || r.ClockInReads || written && (r.ClockInWrites || r.Published || r.Rules || r.Kind == View)
	u.Code = u.Code || len(r.Computes) > 0 // planning may evaluate part of an index's expression
	switch {
	case r.Kind == Distributed:
		u.widen(Unknown, "uses the distributed table "+r.Name)
	case r.Kind == Reference && written:
		u.widen(Unknown, "writes the reference table "+r.Name)
	case r.Kind == Reference && how.excludes && c.ReferrerOf(r) != nil:
		u.widen(Unknown, "would lock one copy of the reference table "+r.Name+", to which "+c.ReferrerOf(r).Name+" refers on every shard")
	case r.Kind == Plain || r.Kind == Sequence:
		u.widen(ShardZero, "")
	}
	if r.Materialized {
		return
	}
	c.useSelects(u, how)
	for _, oid := range r.heirs {
		c.useRelation(u, how.of(c.relationByOID[oid]))
	}
	if written {
		c.useWritten(u, r, how.kinds)
		c.useForeignKeys(u, how)
	}
}

// triggersSkip reports whether a trigger may leave a row unchanged that an UPDATE or DELETE has locked.
func (c *Catalog) triggersSkip(r *Relation, kinds Write) bool {
	return slices.ContainsFunc(r.Triggers, func(t Trigger) bool {
		f, fired := c.functionByOID[t.Function], t.On&kinds&(Update|Delete)
		return t.Before && t.Row && fired != 0 && (f == nil || f.code == nil || f.body.Skips(fired&Delete != 0))
	})
}

// InsertsByTrigger reports whether a write only inserts into a view that has an INSTEAD OF trigger for that. Unless it is a MERGE, the view's query then plays no part.
func (r *Relation) InsertsByTrigger(kinds Write) bool {
	return r.Kind == View && kinds == Insert && slices.ContainsFunc(r.Triggers, func(t Trigger) bool { return t.Row && t.On&Insert != 0 })
}

// useSelects covers a view's query, or a table's policies.
func (c *Catalog) useSelects(u *Usage, how use) {
	r, inner := how.relation, use{touch: Reads}
	if how.touch&Reads == 0 && r.InsertsByTrigger(how.kinds) {
		return
	}
	if r.Kind == View {
		inner = use{touch: Reads | how.touch, kinds: how.kinds, excludes: how.excludes}
	}
	inner.excludes = inner.excludes || slices.ContainsFunc(r.selects.Tables, func(t routine.Table) bool { return t.Excludes })
	if r.selects.LocksRows {
		inner.touch |= Locks
		u.Writes = true
	}
	for _, oid := range r.Reads {
		if read := c.relationByOID[oid]; read != nil {
			u.Further = true
			c.useRelation(u, inner.of(read))
		}
	}
	c.useFunctions(u, r.Calls)
	c.useExpressions(u, r.selects, r.Kind == View)
	if r.Kind == View && (readsShardZero(r.selects) || slices.ContainsFunc(r.selects.Tables, isSystemTable)) {
		u.widen(ShardZero, "")
	}
}

// useExpressions covers the unnamedCalls of stored expressions. Outside a view, a built-in that only reads catalogs runs beside the row.
func (c *Catalog) useExpressions(u *Usage, code *routine.Code, view bool) {
	if code.Dynamic != "" {
		u.Add(anything)
		u.widen(c.dynamicReach(), "uses a definition that "+code.Dynamic)
	}
	if code.AsksSession {
		u.Add(asksSession)
	}
	u.Role, u.Asks = u.Role || code.AsksRole, u.Asks.With(code.Asks)
	u.Sets, u.RecallsShared = AddSettings(u.Sets, code.Sets), u.RecallsShared || c.recallsShared(code)
	for _, f := range c.unnamedCalls(code) {
		if view || !f.Builtin() || f.Reach != ShardZero || f.Writes {
			u.call(f)
		} else if f.Session {
			u.Add(asksSession)
			u.Position = u.Position || f.Effects.Position
		}
	}
}

func (c *Catalog) useFunctions(u *Usage, functions []uint32) {
	for _, oid := range functions {
		if f := c.functionByOID[oid]; f != nil {
			u.call(f)
		}
	}
}

// useWritten covers what only a write sets off.
func (c *Catalog) useWritten(u *Usage, r *Relation, kinds Write) {
	if r.Rules {
		u.Add(anything)
	}
	if r.Cues.Turn&kinds != 0 { // shards are told the batch with the time
		u.Add(Effects{Clock: true, Turns: true})
	}
	c.useFunctions(u, r.Computes)
	c.useExpressions(u, r.checks, false)
	for _, condition := range r.conditions {
		c.useExpressions(u, condition, false)
	}
	for _, t := range r.Triggers {
		if t.On&kinds != 0 {
			c.useFunctions(u, []uint32{t.Function})
			u.Defers = u.Defers || t.Deferrable
		}
		if f := c.functionByOID[t.Function]; f != nil && r.Spread() && c.usesPlain(f) && (f.chosen || !f.mayCall() || r.Kind == Reference) {
			u.pending = "writes " + r.Name + ", whose trigger " + t.Name + " uses a table that is on shard 0 alone"
		}
	}
	if u.named != r && kinds&(Insert|Update) != 0 {
		c.useDefaults(u, r)
	}
}

// useForeignKeys covers the checks and actions that a write sets off in parents and children.
func (c *Catalog) useForeignKeys(u *Usage, how use) {
	r, kinds := how.relation, how.kinds
	if kinds != Delete {
		for _, k := range r.ForeignKeys {
			u.Footprint.Add(Footprint{k.Parent: Refers})
		}
	}
	if keepsKeys := how.touch&(Removes|Rekeys) == 0; keepsKeys {
		kinds &^= Update
	}
	for _, e := range r.referrers {
		switch child := e.Child; {
		case e.Acts(kinds) && (!u.ownShard || e.OnShard()):
			u.Clock, u.Further = u.Clock || child.setsDefaults(), true
			touch := c.cascadeTouch(child, r, kinds)
			u.setOff(Footprint{child.OID: touch})
			c.useRelation(u, use{relation: child, touch: touch, kinds: Update | Delete})
			if child == u.named && child.setsDefaults() { // the caller knows only those that its own statement asks for
				c.useDefaults(u, child)
			}
		case kinds&^Insert != 0:
			u.Footprint.Add(Footprint{child.OID: Refers})
		}
	}
	if c.hasLooseKey(r) {
		u.widen(Unknown, "writes "+r.Name+", whose foreign keys no shard can check")
	}
}

// useDefaults takes in the effects of defaults. Where they can run is checked column by column.
func (c *Catalog) useDefaults(u *Usage, r *Relation) {
	if r.defaults.AsksSession {
		u.Add(asksSession)
	}
	u.Sets, u.RecallsShared = AddSettings(u.Sets, r.defaults.Sets), u.RecallsShared || c.recallsShared(r.defaults)
	for _, f := range c.calledBy(r.defaults) {
		effects := f.Effects
		effects.Varies = false
		u.Add(effects)
		u.setOff(f.Footprint)
		u.Further, u.Sets = u.Further || len(f.Footprint) > 0, AddSettings(u.Sets, f.Sets)
	}
}

// strayDefault says why shard 0 cannot give the defaults of the columns that a write to r leaves out, or returns "".
// Above are the views that led to r, which may form a cycle.
func (c *Catalog) strayDefault(r *Relation, given []string, above ...*Relation) string {
	strays := func(code *routine.Code) bool {
		return slices.ContainsFunc(c.calledBy(code), func(f *Function) bool { return f.Reach >= OneKey })
	}
	if !r.Spread() && strays(r.defaults) {
		for _, column := range r.Columns {
			if column.Default != "" && !slices.Contains(given, column.Name) && strays(expressions(column.Default)) {
				return "may leave " + column.Name + " of " + r.Name + " to a default that uses rows of another shard"
			}
		}
	}
	for _, oid := range r.Reads {
		if read := c.relationByOID[oid]; read != nil && r.Kind == View && !slices.Contains(above, read) {
			if why := c.strayDefault(read, nil, append(above, r)...); why != "" {
				return why
			}
		}
	}
	return ""
}

// ReferrerOf returns a distributed table that has a foreign key to parent, if shards other than 0 check that. Otherwise it returns nil.
func (c *Catalog) ReferrerOf(parent *Relation) *Relation {
	for _, e := range parent.referrers {
		if c.Shards > 1 && e.Child.Kind == Distributed {
			return e.Child
		}
	}
	return nil
}

func (r *Relation) setsDefaults() bool {
	return slices.ContainsFunc(r.ForeignKeys, func(k ForeignKey) bool { return k.OnDelete == "d" || k.OnUpdate == "d" })
}
