package catalog

import (
	"iter"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// AbsentTables is a set of names in code that no relation has, and that a temporary table may therefore be given.
// They are sorted, and each ends in a zero byte, so that Effects stays comparable.
type AbsentTables string

func (a AbsentTables) with(other AbsentTables) AbsentTables {
	if other == "" || other == a {
		return a
	}
	names := strings.SplitAfter(string(a+other), "\x00")
	slices.Sort(names)
	return AbsentTables(strings.Join(slices.Compact(names), ""))
}

func (a AbsentTables) names() iter.Seq[string] {
	return strings.FieldsFuncSeq(string(a), func(r rune) bool { return r == 0 })
}

// absent returns t if it can only be a temporary table.
func (c *Catalog) absent(t routine.Table) AbsentTables {
	if t.Schema == "pg_temp" || t.Schema == "" && !t.Defined && !isSystemTable(t) && c.bareNamed[t.Name.Name] == nil {
		return AbsentTables(t.Name.Name + "\x00")
	}
	return ""
}

// TemporaryAmong names one of the transaction's temporary tables that is in the set, or returns "".
func (c *Catalog) TemporaryAmong(absent AbsentTables) string {
	for name := range absent.names() {
		if c.IsTemporary("", name) {
			return name
		}
	}
	return ""
}

// callsForAbsent reports whether f is a trigger that makes calls for such tables, since only shard 0 would have them.
func (c *Catalog) callsForAbsent(f *Function) bool {
	return c.firesWhereItCanCall(f) && slices.ContainsFunc(c.fired()[f.OID], func(r *Relation) bool { return r.Kind == Distributed })
}

func (c *Catalog) mayMissTemporary(f *Function) bool { return f.Absent != "" && c.callsForAbsent(f) }

// WithoutIdleCalls returns some effects without their Calls, if those are only for temporary tables that the transaction lacks.
func (c *Catalog) WithoutIdleCalls(e Effects) Effects {
	e.Calls = e.Calls && (e.CallsAlways || c.TemporaryAmong(e.Awaits) != "")
	return e
}
