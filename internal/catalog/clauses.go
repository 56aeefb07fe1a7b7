package catalog

import (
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
	for f := range c.runUnder("search_path") {
		if c.compilesByPath(f) {
			changed, f.Traces = changed || !f.Traces, true
		}
	}
	return changed
}

// runUnder returns the functions that may get a setting from one that sets them off.
func (c *Catalog) runUnder(setting string) map[*Function]bool {
	var callers []*Function
	for _, f := range c.functions {
		if f.whole != nil && (slices.Contains(f.Clauses, setting) || slices.ContainsFunc(f.whole.Sets, func(s Setting) bool { return s.Name == setting })) {
			callers = append(callers, f)
		}
	}
	reached := map[*Function]bool{}
	for ; len(callers) > 0; callers = callers[1:] {
		for _, f := range c.mayRun(callers[0]) {
			if f != nil && f.whole != nil && !reached[f] && !slices.Contains(f.Clauses, setting) {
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

// compilesByPath reports whether f declares a variable by a name that several schemas have.
func (c *Catalog) compilesByPath(f *Function) bool {
	for _, declarations := range f.whole.Variables {
		for _, declared := range declarations {
			words, _ := routine.Words(declared)
			if name := routine.At(words, 0).Text; len(c.typesByName[name]) > 1 {
				return true
			}
		}
	}
	return false
}
