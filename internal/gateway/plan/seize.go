package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A write that takes over a unique key must see the commit that freed it. Naming the keys keeps other commits from counting.

// maxSeizedRows is the most rows of an INSERT whose keys are named.
const maxSeizedRows = minBulkRows - 1

// writeOf returns what a statement does to the keys of its target.
func writeOf(statement *pg.Node) routine.Table {
	kinds := writeKinds(statement)
	write := routine.Table{Inserted: kinds&catalog.Insert != 0, Deleted: kinds&catalog.Delete != 0}
	for _, set := range assignments(statement) {
		write.Assigned = append(write.Assigned, set.column)
	}
	if insert := statement.GetInsertStmt(); insert != nil {
		write.Insertion = routine.InsertionOf(insert)
	}
	return write
}

// namedKeys returns Access.Named, and the values of Access.Seized and Freed.
func (a *analysis) namedKeys() (named shardwire.Tables, seized, freed []*Turn) {
	q := a.bound.Root
	if len(a.bound.Tables) != 1 || q.Target == nil || q.Target.Relation == nil || q.Write.GetMergeStmt() != nil {
		return "", nil, nil
	}
	r, write := q.Target.Relation, writeOf(q.Write)
	if r.Parent != 0 { // its rows have other names by way of the parent
		return "", nil, nil
	}
	if write.Inserted && a.catalog.KeyTouch(r, write)&catalog.Removes != 0 { // an upsert may change the keys of a row that it does not name
		return "", nil, nil
	}
	named = a.catalog.Roots(r.OID).Without(a.catalog.Tables(a.reach.setOff, catalog.Seizes|catalog.Removes))
	keys, stored := a.catalog.SeizedKeys(r, write), a.storedRows(q)
	var matched []map[string]physical.Key
	if a.catalog.KeyTouch(r, write)&catalog.Removes != 0 {
		matched = append(matched, a.knownColumns(q.Target))
	}
	for i := range r.Columns {
		name := r.Columns[i].Name
		has := func(key catalog.Unique) bool { return slices.Contains(key.Columns, name) }
		inEveryKey := keys != nil && !slices.ContainsFunc(keys, func(key catalog.Unique) bool { return !has(key) })
		if inEveryKey && !a.mayAssign([]string{name}) {
			seized = append(seized, columnValues(r, name, stored)...)
		}
		if slices.ContainsFunc(r.Unique, has) {
			freed = append(freed, columnValues(r, name, matched)...)
		}
	}
	return named, seized, freed
}

// columnValues names a column's value in each of some rows, or returns nil unless all are known.
func columnValues(r *catalog.Relation, column string, rows []map[string]physical.Key) (values []*Turn) {
	for _, row := range rows {
		value, known := row[column]
		if !known {
			return nil
		}
		key := lastingKey(r, []string{column})
		collides := func(c catalog.Column) bool { return c.Name != column && shardwire.UniqueKeyOf([]string{c.Name}) == key }
		if slices.ContainsFunc(r.Columns, collides) {
			return nil
		}
		values = append(values, &Turn{Key: key, Values: []physical.Key{value}})
	}
	return values
}

// storedRows returns the known columns of each row that a write stores, as they are before its assignments. It is nil if they cannot be listed.
func (a *analysis) storedRows(q *scope.Query) (stored []map[string]physical.Key) {
	insert := q.Write.GetInsertStmt()
	if insert == nil {
		return append(stored, a.knownColumns(q.Target))
	}
	rows := valuesOf(insert)
	if targets := insert.SelectStmt.GetSelectStmt().GetTargetList(); targets != nil && insert.SelectStmt.GetSelectStmt().GroupClause == nil {
		rows = []*pg.List{{}} // a constant in it is that of all its rows, unless a grouping set leaves it out
		for _, target := range targets {
			rows[0].Items = append(rows[0].Items, target.GetResTarget().Val)
		}
	}
	if len(rows) > maxSeizedRows || fillsParts(insert) || ignoresValues(insert) {
		return nil
	}
	for _, row := range rows {
		if slices.ContainsFunc(row.Items, tree.IsStar) {
			return nil
		}
		stored = append(stored, a.knownValues(q, row.Items))
	}
	return stored
}

// knownValues returns the columns of a row of VALUES that the gateway can hash. Those of an abridged row may stand for many values.
func (a *analysis) knownValues(q *scope.Query, row []*pg.Node) map[string]physical.Key {
	known := map[string]physical.Key{}
	for i, c := range insertColumns(q, len(row)) {
		if v, ok := a.value(row[i]); ok && a.listOf(v.Param) == nil && c.Base.Family() != shardkey.None {
			known[c.Name] = physical.Key{Value: v, Column: c.Base}
		}
	}
	return known
}
