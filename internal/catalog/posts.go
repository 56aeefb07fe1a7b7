package catalog

import (
	"slices"
	"strings"
)

// An insert of one row counts one or fails. So an AFTER trigger that only adds rows elsewhere, as to an audit table or an outbox, need
// not wait for its call: it posts it. The shards then run side by side, and the gateway stores all those rows together when they have ended.

// mayPost reports whether a site that calls would do the same later and together with its other runs.
// Spell is the function's speller.
func (c *Catalog) mayPost(f *Function, site int, spell func(string) string) bool {
	s := &f.layout().Sites[site]
	if !s.InsertsOneRow() || f.Volatility != Volatile {
		return false
	}
	if _, known := f.calls[site].Spelled(spell); !known {
		return false
	}
	far := c.usage(s.Code, f, nil)
	acts := far.Notices || far.Stores || far.Recalls || far.Holds || far.Traces || far.Unbounded || far.Calls || far.Defers || far.Turns
	isSpecial := func(g *Function) bool { return g.Writes || g.ReturnsSet || g.Aggregate || g.Window }
	if acts || far.Further && len(far.SetOff) > 0 || far.Absent != "" || slices.ContainsFunc(c.calledBy(s.Code), isSpecial) {
		return false
	}
	for oid, touch := range far.Footprint {
		r := c.relationByOID[oid]
		if r != nil && touch&Writes != 0 && (touch&(Reads|Refers) != 0 || !r.takesPosts()) {
			return false
		}
	}
	return true
}

// takesPosts reports whether nothing sees a table's new rows as they come, and all its values can pass between shards.
func (r *Relation) takesPosts() bool {
	const oidType = 26
	return r.Kind != View && !r.Rules && !r.RowSecurity && len(r.Triggers) == 0 &&
		!slices.ContainsFunc(r.Columns, func(c Column) bool { return c.Base.OID == oidType })
}

// Posts reports whether a statement with these effects and that footprint cannot tell if its triggers' calls are posted.
func (c *Catalog) Posts(e Effects, footprint Footprint) bool {
	if !e.Calls || e.NeedsAnswers || e.Catches || e.Notices || e.Notifies || e.Recalls || e.AnyTable || c.Temporary != nil {
		return false
	}
	for oid, touch := range footprint {
		r := c.relationByOID[oid]
		needsTurns := func(t Trigger) bool {
			f := c.functionByOID[t.Function]
			return f == nil || f.Draws || f.Calls && (t.Before || !t.Row || t.Deferrable || r.Kind == Reference)
		}
		usesPosted, removesParents := touch&CallWrites != 0 && touch&^(CallReads|CallWrites) != 0, touch&CallReads != 0 && touch&(Removes|Rekeys) != 0
		if usesPosted || removesParents || r != nil && touch&Writes != 0 && slices.ContainsFunc(r.Triggers, needsTurns) {
			return false
		}
	}
	return true
}

// WithSequences returns the relations that an insert reaches, and the sequences that their defaults may draw from.
// It makes no difference which of two posted inserts runs first if they have none of those in common.
func (c *Catalog) WithSequences(relations []uint32) []uint32 {
	all, unknown := slices.Clone(relations), false
	for _, oid := range relations {
		r := c.relationByOID[oid]
		if r == nil {
			continue
		}
		for _, column := range r.Columns {
			named := 0
			if column.Sequence != 0 {
				all, named = append(all, column.Sequence), 1
			}
			unknown = unknown || strings.Count(column.Default, "nextval(") > named
		}
		unknown = unknown || slices.ContainsFunc(c.calledBy(r.defaults), func(f *Function) bool { return f.Draws && !f.Builtin() })
	}
	for _, r := range c.relations {
		if unknown && r.Kind == Sequence {
			all = append(all, r.OID)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}
