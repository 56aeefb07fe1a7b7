package plan

import (
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Recheck is for a call's query that cannot have LateLocks. Its rows are computed once, and tell where their locked tables' rows are stored.
// As stored code fetches a row, a further call looks there. It finds nothing if the code has written the row since, which PostgreSQL then skips.
type Recheck struct {
	// Rows is the query with so many further columns.
	Rows string
	Keys int
	// Checks has one for each such table.
	Checks []RowCheck
	// Rights are those that they take beyond the query's own.
	Rights []physical.Right
}

// RowCheck takes some of those columns as its parameters, and gives one row with a boolean if the row is to be returned.
type RowCheck struct {
	SQL      string
	From, To int
}

// Recheck returns nil unless a query locks tables among those that are written, and their rows can be found again.
// With late, it has the Checks take all of the locks, or returns nil. That is right only if they have the snapshot of Rows.
func (q *Query) Recheck(written shardwire.Tables, late bool) *Recheck {
	if q.Locking <= 1 {
		return nil
	}
	s := q.spread.source
	node := routine.Statement(s.sql)
	rows := node.GetSelectStmt()
	if rows.GetLockingClause() == nil || s.returnsSets(rows.TargetList) {
		return nil
	}
	bound, err := s.bind(node)
	if err != nil {
		return nil
	}
	locked := s.lockedAsFetched(bound)
	if late && !locksOnly(bound, locked) {
		return nil
	}
	if !late {
		locked = slices.DeleteFunc(locked, func(t lockedTable) bool { return !s.mayRewrite(t.Source, written) })
	}
	r := new(Recheck)
	for _, table := range locked {
		if !r.add(s, table, late) && late {
			return nil
		}
	}
	if late {
		rows.LockingClause = nil
	}
	if r.Checks == nil || !r.openViews(s, bound, locked) {
		return nil
	}
	if r.Rows, err = tree.Print(node); err != nil {
		return nil
	}
	return r
}

// lockedTable is a table whose rows a query locks.
type lockedTable struct {
	*scope.Source
	// item is the table itself in the outermost query, or else the subquery or view that holds it.
	item *scope.Source
}

// lockedAsFetched returns the tables whose rows PostgreSQL locks as it returns them, if further columns can bring their values out.
func (s source) lockedAsFetched(bound *scope.Statement) (tables []lockedTable) {
	var search func(q *scope.Query, item *scope.Source)
	search = func(q *scope.Query, outer *scope.Source) {
		hidesNames := tree.Any(&pg.List{Items: q.Select.FromClause}, func(n *pg.Node) bool { return n.GetJoinExpr().GetAlias() != nil })
		for _, source := range q.Sources {
			item := outer
			if item == nil {
				item = source
			}
			switch {
			case hidesNames || source.Padded() || locksOf(item) == nil:
			case source.Relation != nil && source.Node.GetRangeVar() != nil:
				tables = append(tables, lockedTable{source, item})
			case source.Subquery != nil && s.takesColumns(bound, source) && givesRowsAtOnce(source):
				search(source.Subquery, item)
			}
		}
	}
	search(bound.Root, nil)
	return tables
}

// takesColumns reports whether nothing would notice a further column of a subquery, once the stars around it are spelled out.
func (s source) takesColumns(bound *scope.Statement, subquery *scope.Source) bool {
	names, columns := map[string]bool{}, map[*scope.Column]bool{}
	for _, field := range subquery.Fields {
		names[field.Name], columns[field.Column] = true, true
	}
	isWholeRow := func(n *pg.Node) bool {
		c := bound.Columns[n.GetColumnRef()]
		return c != nil && c.Source == subquery && !columns[c]
	}
	inner, outer := subquery.Subquery, subquery.Query
	if outer.Open || outer.Unsure || len(names) < len(columns) || !passesRowsOn(inner) || s.returnsSets(inner.Select.TargetList) {
		return false
	}
	spellStars(outer)
	return !tree.Any(outer.Node(), isWholeRow)
}

// givesRowsAtOnce reports whether a subquery's rows cannot wait in a sort or a hash once they are locked.
// PostgreSQL merges a simple one with the query around it, and locks last. Any other locks its own rows.
func givesRowsAtOnce(subquery *scope.Source) bool {
	inner, outer := subquery.Subquery.Select, subquery.Query
	if inner.SortClause == nil && !tree.IsLimited(inner) && inner.LockingClause == nil && inner.WithClause == nil {
		return true
	}
	for ; outer != nil; outer = outer.Parent {
		if len(outer.Sources) > 1 || outer.Select.SortClause != nil {
			return false
		}
	}
	return true
}

// locksOnly reports whether these are all that a statement locks, and no limit counts their rows. Those that are skipped would not count.
func locksOnly(bound *scope.Statement, tables []lockedTable) bool {
	for _, table := range bound.Tables {
		if table.Locked && !slices.ContainsFunc(tables, func(t lockedTable) bool { return t.Source == table }) {
			return false
		}
	}
	return !slices.ContainsFunc(bound.Queries, func(q *scope.Query) bool {
		return q != bound.Root && q.Select.GetLockingClause() != nil || (q == bound.Root || q.Locked) && tree.IsLimited(q.Select)
	})
}

// add gives a table its check, and reports whether it can have one.
func (r *Recheck) add(s source, table lockedTable, late bool) bool {
	from := r.Keys
	listed := func(value *pg.Node) *pg.Node {
		r.Keys++
		bringOut(table.Query, fmt.Sprint("sluice_key", r.Keys), value)
		return pg.MakeParamRefNode(int32(r.Keys-from), 0)
	}
	locks := locksOf(table.item)
	var keys rowKeys
	var found *pg.SelectStmt
	switch {
	case !late && !s.hasHeirs(table.Relation) && keys.add(table.Source):
		found = unlessRewritten(table.Source, keys.values(), func(value *pg.Node) *pg.Node { return tree.Expr("$1 = $2", value, listed(value)) })
	case !late && sharesKeysOnly(&pg.SelectStmt{LockingClause: locks}): // another may update the row, and only a key leads to the new version
		return false
	default:
		found = s.versionAt(table.Source, listed)
	}
	if r.need(table.Relation, "SELECT"); late {
		found.LockingClause = locks
		r.need(table.Relation, "UPDATE")
	}
	sql, err := tree.Print(tree.Node(found))
	r.Checks = append(r.Checks, RowCheck{sql, from, r.Keys})
	return err == nil
}

func (r *Recheck) need(relation *catalog.Relation, privilege string) {
	r.Rights = append(r.Rights, physical.Right{Schema: relation.Schema, Relation: relation.Name, Privilege: privilege})
}

// bringOut makes a value of a query the last column of the outermost.
func bringOut(q *scope.Query, name string, value *pg.Node) {
	for ; q != nil; q, value = q.Parent, tree.Ref(name) {
		spellStars(q)
		q.Select.TargetList = append(q.Select.TargetList, tree.Target(name, value))
	}
}

// spellStars keeps a select list from taking in further columns of its sources.
func spellStars(q *scope.Query) {
	if !q.Open && hasStar(q.Select) {
		spellOutputs(q)
	}
}

func hasStar(s *pg.SelectStmt) bool {
	return slices.ContainsFunc(s.GetTargetList(), func(n *pg.Node) bool { return tree.IsStar(n.GetResTarget().Val) })
}

// versionAt returns a query for the very version of a table's row that has been listed. Listed returns the parameter for one of its values.
func (s source) versionAt(table *scope.Source, listed func(value *pg.Node) *pg.Node) *pg.SelectStmt {
	r, found := table.Relation, rowOf(table)
	found.WhereClause = tree.Expr("$1 OPERATOR(pg_catalog.=) sluice.spell($2)::pg_catalog.tid", tree.Ref(table.Name, "ctid"), listed(placeOfVersion(table)))
	if r.Partitioned || r.HasHeirs() {
		holder := tree.Expr("$1::pg_catalog.regclass::pg_catalog.text", tree.Ref(table.Name, "tableoid"))
		found.WhereClause = tree.And(found.WhereClause, tree.Expr("$1 OPERATOR(pg_catalog.=) $2", holder, listed(tree.Clone(holder))))
	}
	if key := table.Key(); key != nil {
		column := tree.Ref(table.Name, table.NameOf(key))
		value := listed(tree.Clone(column))
		same := tree.Expr("$1 = $2", column, value)
		if !key.Definition.NotNull {
			same = tree.Expr("$1 OR $2 IS NULL AND $3 IS NULL", same, column, value)
		}
		found.WhereClause = tree.And(found.WhereClause, same)
	}
	return found
}

// unlessRewritten returns a query for the row with some keys, as long as it is as it was listed or as another transaction has left it.
func unlessRewritten(table *scope.Source, keys []*pg.Node, isListed func(value *pg.Node) *pg.Node) *pg.SelectStmt {
	found := rowOf(table)
	for _, key := range keys {
		found.WhereClause = tree.And(found.WhereClause, isListed(key))
	}
	found.WhereClause = tree.And(found.WhereClause, tree.Expr("$1 OR $2", isListed(placeOfVersion(table)), isOthersVersion(table)))
	return found
}

func rowOf(table *scope.Source) *pg.SelectStmt {
	return tree.Query([]*pg.Node{tree.Target("", tree.Expr("true"))}, tree.Clone(table.Node))
}

// openViews leaves the definitions of the views that hold these tables in the query, and puts back the names of the others.
// It reports whether a role with the Rights then gets the same rows.
func (r *Recheck) openViews(s source, bound *scope.Statement, tables []lockedTable) bool {
	for _, v := range bound.Views {
		if scope.ViewBehind(v.Name) >= 0 {
			continue
		}
		if !slices.ContainsFunc(tables, func(t lockedTable) bool { return v.Holds(t.Source) }) {
			v.Restore()
			continue
		}
		for _, inner := range bound.Views {
			if !v.Is(inner.Source()) && !v.Holds(inner.Source()) {
				continue
			}
			if scope.CheckBindings(s.catalog, s.path, inner.Relation, inner.Definition) != nil {
				return false
			}
			r.needAll(inner.Relation, inner.Source())
		}
		for _, table := range v.Source().Subquery.Tables() {
			if table.Relation == nil || table.Relation.RowSecurity { // the policies would be those of the view's owner
				return false
			}
			r.needAll(table.Relation, table)
		}
	}
	return true
}

func (r *Recheck) needAll(relation *catalog.Relation, use *scope.Source) {
	if r.need(relation, "SELECT"); use.Locked {
		r.need(relation, "UPDATE")
	}
}
