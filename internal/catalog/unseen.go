package catalog

import (
	"maps"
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
		if f == nil || f.code == nil {
			continue
		}
		if f.Sets != nil || f.Unread {
			e.Add(Effects{Traces: true, Code: true, Unread: f.Unread})
		}
		if f.Unread || f.WritesRows(f.Footprint) { // the node then asks PostgreSQL what was written, and looks for changes of roles
			e.Add(Effects{Writes: true, Excludes: true, Unbounded: true, Code: true})
		}
	}
	if slices.ContainsFunc(c.functions, func(f *Function) bool { return f.Volatility == Immutable && f.Sets != nil }) {
		e.Add(Effects{Traces: true, Code: true})
	}
	return e
}

// barred returns the functions that no backend may run, whoever calls them, and why. Each would be refused in any statement that named it.
func (c *Catalog) barred() map[*Function]string {
	unseen, why := map[*Function]bool{}, map[*Function]string{}
	for _, f := range c.unseenFunctions() {
		unseen[f] = true
	}
	maps.Copy(unseen, c.runFrom(func(f *Function) bool { return unseen[f] }, func(*Function) bool { return false }))
	for _, f := range c.functions {
		switch {
		case f.layout == nil:
		case f.whole.Unshared != "":
			why[f] = f.whole.Unshared
		case unseen[f] && f.Reach == Unknown && !f.ChangesSchema && (f.Writes || f.whole.Dynamic != ""):
			why[f] = "may write another shard's rows"
		}
	}
	return why
}

func (f *Function) refusingBody(why, hint string) string {
	refusal := "sluice.refuse(" + sqltext.Literal("a function that "+why+" cannot run on a shard") + ", " + sqltext.Literal(hint) + ");"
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
