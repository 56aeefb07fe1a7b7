package plan

import (
	"cmp"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// tableSet holds OIDs. With each table it has the partitions and heirs.
type tableSet map[uint32]bool

func (a tableSet) meets(b tableSet) bool {
	for oid := range a {
		if b[oid] {
			return true
		}
	}
	return false
}

// footprint is what a part of a statement does to tables, beyond reading those that it names.
type footprint struct {
	source
	// changed has all that may change, and carried those that a trigger, function or cascade changes.
	changed, carried tableSet
	// acted has those among the latter that the action of a foreign key changes.
	acted tableSet
	// used has what code and policies may read or write while the statement runs, and usedAfter what AFTER triggers may.
	used, usedAfter tableSet
	// transition says that a row-level trigger of a distributed table has a transition table.
	transition bool
}

func (s source) newFootprint() *footprint {
	return &footprint{source: s, changed: tableSet{}, carried: tableSet{}, acted: tableSet{}, used: tableSet{}, usedAfter: tableSet{}}
}

// family returns a table with its partitions and heirs.
func (s source) family(oid uint32) tableSet {
	set := tableSet{oid: true}
	if r := s.catalog.RelationByOID(oid); r != nil {
		for _, member := range s.catalog.Family(r) {
			set[member.OID] = true
		}
	}
	return set
}

func (f *footprint) add(set tableSet, oid uint32) {
	for member := range f.family(oid) {
		set[member] = true
	}
}

// addTable takes in a table that the statement names.
func (f *footprint) addTable(t *scope.Source) {
	if t.Relation == nil {
		return
	}
	f.addPolicies(t.Relation)
	if t != t.Query.Target {
		return
	}
	if t.Relation.Through != nil {
		f.addPolicies(t.Relation.Through)
	}
	f.addWrite(f.written(t))
	for i := range t.Relation.Columns {
		if c := &t.Relation.Columns[i]; c.Default != "" && t.Query.Write.GetDeleteStmt() == nil {
			f.addCalls(f.defaultExpr(c))
		}
	}
}

func (f *footprint) addPolicies(r *catalog.Relation) {
	if r.Materialized {
		return
	}
	for _, oid := range r.Reads {
		if read := f.catalog.RelationByOID(oid); read != nil && !f.used[oid] {
			f.add(f.used, oid)
			f.addPolicies(read)
		}
	}
	for _, oid := range r.Calls {
		f.addFunction(f.used, oid)
	}
}

// written returns the write of a query's target, as the catalog takes it.
func (s source) written(target *scope.Source) catalog.Written {
	w := catalog.Written{Table: cmp.Or(s.catalog.RelationByOID(target.Relation.OID), target.Relation), Kinds: writeKinds(target.Query.Write)}
	if target.Relation.Through == nil { // a view has its own names
		for _, set := range assignments(target.Query.Write) {
			w.Columns = append(w.Columns, set.column)
		}
	}
	return w
}

// change is written, for a query that may write nothing, and by OIDs.
func (s source) change(q *scope.Query) catalog.Change {
	if q.Target == nil || q.Target.Relation == nil {
		return catalog.Change{}
	}
	w := s.written(q.Target)
	return catalog.Change{Table: w.Table.OID, Kinds: w.Kinds, Columns: w.Columns}
}

// linked returns some tables with those that a foreign key joins to one of them.
func (s source) linked(tables tableSet) tableSet {
	linked := maps.Clone(tables)
	for oid := range tables {
		r := s.catalog.RelationByOID(oid)
		if r == nil {
			continue
		}
		for _, k := range r.ForeignKeys {
			linked[k.Parent] = true
		}
		for _, e := range r.Referrers() {
			linked[e.Child.OID] = true
		}
	}
	return linked
}

// addInsert is addWrite for an insert.
func (f *footprint) addInsert(r *catalog.Relation) {
	f.addWrite(catalog.Written{Table: r, Kinds: catalog.Insert})
}

// addWrite takes in a write with its triggers and cascades.
func (f *footprint) addWrite(start catalog.Written) {
	for w := range f.catalog.Reaches(start, catalog.AnyKey) {
		r := w.Table
		if f.changed[r.OID] = true; w.Path != nil {
			f.carried[r.OID], f.acted[r.OID] = true, true
		}
		for _, t := range r.Triggers {
			if t.On&w.Fires() == 0 {
				continue
			}
			f.transition = f.transition || t.Transition && t.Row && r.Kind == catalog.Distributed
			if t.Before {
				f.addFunction(f.used, t.Function)
			} else {
				f.addFunction(f.usedAfter, t.Function)
			}
		}
		for _, function := range r.Computes {
			f.addFunction(f.used, function)
		}
	}
}

// addCalls takes in the functions that a tree calls.
func (f *footprint) addCalls(node *pg.Node) { f.addCode(f.used, f.traits(node).footprint) }

func (f *footprint) addFunction(set tableSet, oid uint32) {
	if function := f.catalog.FunctionByOID(oid); function != nil {
		f.addCode(set, function.Footprint)
	}
}

func (f *footprint) addCode(set tableSet, code catalog.Footprint) {
	for oid, touch := range code {
		if r := f.catalog.RelationByOID(oid); r == nil || r.Kind == catalog.Sequence {
			continue
		}
		f.add(set, oid)
		if touch&(catalog.Writes|catalog.CallWrites) != 0 {
			f.add(f.changed, oid)
			f.add(f.carried, oid)
		}
	}
}

func errTransition(table string) error {
	return sqlerr.Unsupported("Write the rows of one shard key at a time, without COPY, or use a trigger without REFERENCING.",
		"a trigger's transition table would hold only one shard's rows of this write to %s", table)
}

// seesOwnRows reports whether, for each row of an insert into r, a part of it calls a function that would see the rows before that one.
func (s source) seesOwnRows(r *catalog.Relation, part *pg.Node) bool {
	f := s.footprintForEachRow(part)
	if len(f.used) == 0 {
		return false
	}
	write := s.newFootprint()
	write.addInsert(r)
	return f.used.meets(write.changed)
}

// takesTurnsWithTriggers reports whether such a function and r's BEFORE triggers use a table that some of that code changes.
func (s source) takesTurnsWithTriggers(r *catalog.Relation, part *pg.Node) bool {
	f, write := s.footprintForEachRow(part), s.newFootprint()
	write.addInsert(r)
	for oid := range f.used {
		if write.used[oid] && (f.changed[oid] || write.changed[oid]) {
			return true
		}
	}
	return false
}

// footprintForEachRow is that of the volatile functions which a part of an insert calls for each row, outside some subqueries.
func (s source) footprintForEachRow(part *pg.Node, without ...*pg.SubLink) *footprint {
	f := s.newFootprint()
	tree.Walk(part, func(n *pg.Node) bool {
		if slices.Contains(without, n.GetSubLink()) {
			return false
		}
		for _, function := range s.userFunctions(n) {
			if function.Volatility == catalog.Volatile {
				f.addCode(f.used, function.Footprint)
			}
		}
		// A function in FROM that takes no column has ended before the first row.
		return n.GetRangeFunction() == nil || tree.Any(n, func(arg *pg.Node) bool { return arg.GetColumnRef() != nil })
	})
	return f
}

// seesAllRows reports whether a write fires a trigger that must see all of its rows together.
func (s source) seesAllRows(write *scope.Query) bool {
	if r := write.Target.Relation; r == nil || !r.RunsCode {
		return false
	}
	f := s.newFootprint()
	f.addTable(write.Target)
	return f.transition
}
