package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// PostgreSQL runs some functions where no statement names them, above all while it plans. No proof of a query sees those.
// See journal/bugs/folded-code-leaves-traces.md.

// unseenFunctions returns those that it may run so. Some may be nil.
func (c *Catalog) unseenFunctions() (found []*Function) {
	for _, oid := range c.hooks.Attached {
		found = append(found, c.functionByOID[oid])
	}
	for _, o := range c.hooks.Operators { // the planner puts one in place of its negator or commutator
		found = append(found, c.functionByOID[o.Call.OID])
	}
	for _, r := range c.relations {
		for _, oid := range r.Computes { // it folds immutable functions, and first inlines those in SQL
			if f := c.functionByOID[oid]; f != nil && (f.Volatility == Immutable || f.Language == "sql" && f.Unread) {
				found = append(found, f)
			}
		}
	}
	return found
}

// unseenEffects returns what any statement may do to its backend through them.
func (c *Catalog) unseenEffects() (e Effects) {
	for _, f := range c.unseenFunctions() {
		if f != nil && f.code != nil && (f.Sets != nil || f.Unread) {
			e.Add(Effects{Traces: true, Code: true, Unread: f.Unread})
		}
	}
	if slices.ContainsFunc(c.functions, func(f *Function) bool { return f.Volatility == Immutable && f.Sets != nil }) {
		e.Add(Effects{Traces: true, Code: true})
	}
	return e
}

// refusingBody is for a function that no backend may run, whoever calls it.
func (f *Function) refusingBody() string {
	refusal := "sluice.refuse(" + sqltext.Literal("a function that "+f.whole.Unshared+" cannot run on a shard") + ", " + sqltext.Literal(stateHint) + ");"
	if f.Language == "sql" { // its last statement must still fit its result
		return "SELECT " + refusal + f.whole.Text()
	}
	return "BEGIN PERFORM " + refusal + " END"
}

// AttachedFunctions returns those that a read or write of a table may run, apart from its triggers, policies and defaults.
func (c *Catalog) AttachedFunctions() []*Function {
	found := c.unseenFunctions()
	for _, r := range c.relations {
		for _, oid := range r.Computes {
			found = append(found, c.functionByOID[oid])
		}
	}
	for _, cast := range c.hooks.Casts {
		found = append(found, c.functionByOID[cast.Call.OID])
	}
	return slices.DeleteFunc(found, func(f *Function) bool { return f == nil })
}
