package catalog

import (
	"maps"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// A backend keeps a function as it was compiled and planned under the settings of its first call. A shard's pool knows the
// sessions' settings, but not those that one function gives another. Such a function must leave nothing for the next session.

// readingSettings are those that decide what a statement's text means. PostgreSQL itself plans again under another search path.
var readingSettings = []string{
	"array_nulls", "datestyle", "intervalstyle", "lc_monetary", "standard_conforming_strings", "timezone", "timezone_abbreviations", "transform_null_equals", "xmloption",
}

// markUnderClauses marks the functions that may run under another's settings, and reports whether any is new.
func (c *Catalog) markUnderClauses() (changed bool) {
	for _, setting := range readingSettings {
		for f := range c.runUnder(setting) {
			changed, f.Folds = changed || !f.Folds, true
		}
	}
	byPath := c.runUnder("search_path")
	maps.Copy(byPath, c.runAsOthers())
	for f := range byPath {
		if c.compilesByPath(f) {
			changed, f.Traces = changed || !f.Traces, true
		}
	}
	return changed
}

// runUnder returns the functions that may get a setting from one that sets them off.
func (c *Catalog) runUnder(setting string) map[*Function]bool {
	return c.runFrom(func(f *Function) bool { return f.sets(setting) }, func(f *Function) bool { return slices.Contains(f.Clauses, setting) })
}

// runAsOthers returns those whose search path may mean other schemas under the role that one gives them, by "$user" or by its rights.
func (c *Catalog) runAsOthers() map[*Function]bool {
	hasRole := func(f *Function) bool { return f.Definer || f.RoleClause }
	reached := c.runFrom(func(f *Function) bool { return hasRole(f) || f.sets("role") }, hasRole)
	maps.DeleteFunc(reached, func(f *Function, _ bool) bool { return slices.Contains(f.Clauses, "search_path") && !f.UserClause })
	return reached
}

func (f *Function) sets(setting string) bool {
	return slices.Contains(f.Clauses, setting) || slices.ContainsFunc(f.whole.Sets, func(s Setting) bool { return s.Name == setting })
}

// runFrom returns the functions that may be set off by one that gives them something, unless they have their own.
func (c *Catalog) runFrom(gives, hasOwn func(*Function) bool) map[*Function]bool {
	callers := slices.DeleteFunc(slices.Clone(c.functions), func(f *Function) bool { return f.whole == nil || !gives(f) })
	reached := map[*Function]bool{}
	for ; len(callers) > 0; callers = callers[1:] {
		for _, f := range c.mayRun(callers[0]) {
			if f != nil && f.whole != nil && !reached[f] && !hasOwn(f) {
				reached[f], callers = true, append(callers, f)
			}
		}
	}
	return reached
}

// mayRun returns the functions that f names, and those of the relations that it uses. Some may be nil.
func (c *Catalog) mayRun(f *Function) []*Function {
	if f.whole.Dynamic != "" {
		return c.functions
	}
	all := c.calledBy(f.whole)
	for oid, touch := range f.Footprint {
		r := c.relationByOID[oid]
		if r == nil {
			continue
		}
		for _, function := range slices.Concat(r.Calls, r.Computes) {
			all = append(all, c.functionByOID[function])
		}
		for _, t := range r.Triggers {
			if touch&(Writes|CallWrites) != 0 {
				all = append(all, c.functionByOID[t.Function])
			}
		}
	}
	return all
}

// compilesByPath reports whether f declares a variable by a name that several schemas have, or with a collation that they may have.
func (c *Catalog) compilesByPath(f *Function) bool {
	for _, declarations := range f.whole.Variables {
		for _, declared := range declarations {
			words, _ := routine.Words(declared)
			if name := routine.At(words, 0).Text; len(c.typesByName[name]) > 1 {
				return true
			}
		}
	}
	return f.whole.SearchesCollation
}
