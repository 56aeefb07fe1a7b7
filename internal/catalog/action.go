package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// ActionRoles says whose role the code needs that a foreign key's action sets off.
// Before 18, PostgreSQL fires AFTER triggers as the statement's role, and runs all else as the table's owner.
type ActionRoles struct{ Actor, Owner bool }

// RolesOfAction returns those for an action that writes r in this way.
func (c *Catalog) RolesOfAction(r *Relation, kind Write) (roles ActionRoles) {
	for w := range c.Reaches(Written{Table: r, Kinds: kind}, Edge.OnShard) {
		direct := w.Path == nil // PostgreSQL itself takes the owner's role for a further action
		for _, t := range w.Table.Triggers {
			if t.On&w.Fires() != 0 {
				roles.Actor = roles.Actor || !t.Before && c.mindsRole(t.Function)
				roles.Owner = roles.Owner || direct && t.Before && c.mindsRole(t.Function)
			}
		}
		roles.Owner = roles.Owner || direct && c.conditionsMindRole(w.Table)
	}
	return roles
}

// runsAsCaller reports whether a function is a user's that has no role of its own.
func (c *Catalog) runsAsCaller(oid uint32) bool {
	f := c.functionByOID[oid]
	return f != nil && !f.Builtin() && !f.Definer
}

// mindsRole is false only for a function that surely does the same for every role.
func (c *Catalog) mindsRole(oid uint32) bool {
	f := c.functionByOID[oid]
	return c.runsAsCaller(oid) && (f.whole == nil || len(f.Footprint) > 0 || f.Unbounded || f.Draws || c.codeMindsRole(f.whole))
}

// codeMindsRole counts any call of a user's function, which takes a right. Casts and domains make such calls unnamed.
func (c *Catalog) codeMindsRole(code *routine.Code) bool {
	minds := func(f *Function) bool {
		return !f.Builtin() || f.Volatility != Immutable && !slices.Contains(alikeForAllRoles, f.Name)
	}
	return code.AsksRole || code.Tables != nil || slices.ContainsFunc(c.calledBy(code), minds) ||
		slices.ContainsFunc(c.functions, func(f *Function) bool { return f.Implicit && f.Source != "" })
}

// alikeForAllRoles are built-in functions that triggers often call, and that are not immutable.
var alikeForAllRoles = []string{"now", "clock_timestamp", "statement_timestamp", "transaction_timestamp", "timezone", "date_trunc", "extract",
	"length", "concat", "concat_ws", "format", "to_char", "to_jsonb", "jsonb_build_object", "to_tsvector", "gen_random_uuid", "random",
	"pg_notify", "to_json", "row_to_json", "json_build_object"}

// conditionsMindRole covers a table's checks and indexes, and the conditions of its triggers.
func (c *Catalog) conditionsMindRole(r *Relation) bool {
	for _, condition := range r.conditions {
		if c.codeMindsRole(condition) {
			return true
		}
	}
	return len(r.Checks) > 0 && c.codeMindsRole(r.checks) || slices.ContainsFunc(r.Computes, func(oid uint32) bool {
		f := c.functionByOID[oid]
		return f != nil && f.Source != ""
	})
}
