package plan

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// A BEFORE statement trigger fires when its write reaches the shards, which may be after steps that compute the write's values.
// Where those could tell, the trigger is fired ahead of them, by a write of no rows.

// Preludes are such writes, for a statement that takes several steps.
type Preludes struct {
	// SQL is to be read under Path.
	SQL  []string
	Path catalog.Path
	// Refusal, if set, says that no order would be PostgreSQL's.
	Refusal error
}

// preludes returns nil unless the statement needs any.
func (a *analysis) preludes() *Preludes {
	writes := slices.DeleteFunc(slices.Clone(a.bound.Queries), func(q *scope.Query) bool { return q.Target == nil || q.Target.Relation == nil })
	first := slices.DeleteFunc(slices.Clone(writes), func(q *scope.Query) bool { return !a.catalog.ActsFirst(a.written(q.Target)) })
	if len(first) == 0 || !slices.ContainsFunc(first, a.seesTriggerAct) {
		return nil
	}
	if i := slices.Index(first, a.bound.Root); i > 0 { // PostgreSQL begins with the main query
		first = slices.Insert(slices.Delete(first, i, i+1), 0, a.bound.Root)
	}
	p := &Preludes{Path: a.path}
	for _, q := range first {
		if q != a.bound.Root && a.triggersMeet(q, writes) {
			p.Refusal = sqlerr.Unsupported(hintTwoStatements, "across shards, the BEFORE statement trigger of %s would not fire in its place among the writes in WITH", q.Target.Relation.Name)
		}
		p.SQL = append(p.SQL, a.writesOfNoRows(q)...)
	}
	return p
}

// seesTriggerAct reports whether a write has values, or looks for conflicts, that depend on when they are computed.
func (a *analysis) seesTriggerAct(q *scope.Query) bool {
	effects, applies := a.traits(a.node).effects, defaulted(q)
	for i := range q.Target.Relation.Columns {
		if c := &q.Target.Relation.Columns[i]; c.Default != "" && applies(c) {
			effects.Add(a.traits(a.defaultExpr(c)).effects)
		}
	}
	return effects.Draws || effects.Rereads || effects.Writes || effects.Holds || q.Write.GetInsertStmt().GetOnConflictClause() != nil
}

// triggersMeet reports whether the BEFORE statement triggers of one write use a table that another changes, or change one that its code uses.
func (a *analysis) triggersMeet(q *scope.Query, writes []*scope.Query) bool {
	own, others := a.newFootprint(), a.newFootprint()
	for _, t := range a.written(q.Target).Table.Triggers {
		if t.Before && !t.Row {
			own.addFunction(own.used, t.Function)
		}
	}
	for _, other := range writes {
		if other != q {
			others.addTable(other.Target)
		}
	}
	return own.used.meets(others.changed) || own.changed.meets(others.used)
}

// writesOfNoRows returns a statement for each of a write's kinds that has such a trigger. They take no rights that it does not.
func (a *analysis) writesOfNoRows(q *scope.Query) (statements []string) {
	w, table := a.written(q.Target), sqltext.Quote(q.Target.Table.Relname)
	if schema := q.Target.Table.Schemaname; schema != "" {
		table = sqltext.Quote(schema) + "." + table
	}
	var columns, sets []string
	for _, set := range assignments(q.Write) {
		if value := " = NULL"; !slices.Contains(columns, set.column) {
			if set.value.GetSetToDefault() != nil { // a generated column takes nothing else
				value = " = DEFAULT"
			}
			columns, sets = append(columns, set.column), append(sets, sqltext.Quote(set.column)+value)
		}
	}
	only := ""
	if !q.Target.Table.Inh {
		only = "ONLY "
	}
	all := w.Kinds
	for i, sql := range []string{InsertOfNoRows(table), "UPDATE " + only + table + " SET " + strings.Join(sets, ", ") + " WHERE false", "DELETE FROM " + only + table + " WHERE false"} {
		if w.Kinds = all & []catalog.Write{catalog.Insert, catalog.Update, catalog.Delete}[i]; a.catalog.ActsFirst(w) {
			statements = append(statements, sql)
		}
	}
	return statements
}

// InsertOfNoRows returns one of those, for a table's name as SQL.
func InsertOfNoRows(table string) string { return "INSERT INTO " + table + " SELECT WHERE false" }
