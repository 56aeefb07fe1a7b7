package plan

import (
	"fmt"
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

// LateLocks is a call's locking query in two parts, so that stored code locks each row as it fetches that.
type LateLocks struct {
	// Rows is the query without its locks, and with so many further columns, which identify each row.
	Rows string
	Keys int
	// Lock is the query for some rows. It takes arrays of those columns after the query's own parameters, and checks its conditions again.
	Lock string
	// Reads has the tables that it reads without a lock. Lock is right only while it sees those as Rows did.
	Reads shardwire.Tables
	// Singly says that Lock skips a row which the transaction has written since Rows, and so must be given one at a time.
	Singly bool
	// Joins says that it has several tables.
	Joins bool
	// Rights are those that the two take beyond the query's own.
	Rights []physical.Right
}

// LockLate returns nil unless a query with so many parameters locks all the rows that it finds, and can look at them twice.
// Written has the tables that the code may write meanwhile. Restricted says that the role lacks the Rights that it would ask for otherwise.
func (q *Query) LockLate(parameters int, written shardwire.Tables, restricted bool) *LateLocks {
	if q.Locking != Unlimited {
		return nil
	}
	s := q.spread.source
	node := routine.Statement(s.sql)
	rows := node.GetSelectStmt()
	if rows.GetLockingClause() == nil || rows.LimitCount != nil || rows.LimitOffset != nil || rows.WithClause != nil || s.returnsSets(rows.TargetList) {
		return nil
	}
	a, err := s.analyze(tree.Clone(node))
	if err != nil || !joinsOnlyTables(rows.FromClause) || a.views != nil || a.reach.AnyTable || a.reach.Calls || a.traits(node).acts() {
		return nil
	}
	l := &LateLocks{Reads: s.catalog.Tables(a.reach.setOff, catalog.Reads).With(s.catalog.Tables(a.traits(node).footprint, catalog.Reads))}
	var keys rowKeys
	var watched []*scope.Source
	for _, table := range a.bound.Tables {
		own := table.Query == a.bound.Root
		if table.Relation == nil || !own && table.Locked {
			return nil
		}
		// Each copy of a reference table has its own places.
		watch := !restricted && table.Locked && table.Relation.Kind != catalog.Reference && written.Meets(s.catalog.Roots(table.Relation.OID))
		if watch {
			watched, l.Singly = append(watched, table), true
		}
		needsRight := watch || own && hidesRowName(table)
		if needsRight && restricted || own && (s.hasHeirs(table.Relation) || !keys.add(table)) {
			return nil
		}
		if needsRight {
			l.Rights = append(l.Rights, physical.Right{Schema: table.Relation.Schema, Relation: table.Relation.Name, Privilege: "SELECT"})
		}
		if !table.Locked {
			l.Reads.Add(s.catalog.Roots(table.Relation.OID))
		}
	}
	l.Joins = len(a.bound.Tables) > 1
	lock := tree.Clone(rows)
	listed := func(value *pg.Node) *pg.Node {
		l.Keys++
		rows.TargetList = append(rows.TargetList, tree.Target(fmt.Sprint("sluice_key", l.Keys), value))
		return tree.Expr("$1 = ANY ($2)", value, pg.MakeParamRefNode(int32(parameters+l.Keys), 0))
	}
	for _, key := range keys.values() {
		lock.WhereClause = tree.And(lock.WhereClause, listed(key))
	}
	for _, table := range watched {
		place := tree.Ref(table.Name, "ctid")
		lock.WhereClause = tree.And(lock.WhereClause, tree.Expr("$1 OR NOT sluice.is_own($2, $3, $4)",
			listed(tree.Expr("sluice.spell($1)", place)), tree.Ref(table.Name, "tableoid"), place, tree.Ref(table.Name, "xmin")))
	}
	rows.LockingClause = nil
	if l.Rows, err = tree.Print(node); err == nil {
		l.Lock, err = tree.Print(tree.Node(lock))
	}
	if err != nil || l.Keys == 0 {
		return nil
	}
	return l
}

// joinsOnlyTables reports whether each row of a FROM list has a row of each of its tables, under that table's name.
func joinsOnlyTables(from []*pg.Node) bool {
	for _, n := range from {
		join := n.GetJoinExpr()
		if n.GetRangeVar() == nil && (join.GetJointype() != pg.JoinType_JOIN_INNER || join.Alias != nil || !joinsOnlyTables([]*pg.Node{join.Larg, join.Rarg})) {
			return false
		}
	}
	return true
}

// rowKeys has the columns that identify the rows of some tables, and those of them by which a row can be searched for.
type rowKeys struct{ all, searched []*pg.Node }

// hidesRowName reports whether a query leaves out one of those columns, to which its role may so have no right.
func hidesRowName(table *scope.Source) bool {
	return slices.ContainsFunc(rowName(table.Relation), func(name string) bool { return !table.Fields[table.Relation.ColumnIndex(name)].Column.Used })
}

// add reports whether a table has such columns.
func (k *rowKeys) add(table *scope.Source) bool {
	r, had := table.Relation, len(k.searched)
	for _, name := range rowName(r) {
		i := r.ColumnIndex(name)
		if r.Columns[i].Collation != "" { // an array would lose it
			return false
		}
		column := tree.Ref(table.Name, table.Fields[i].Name)
		if k.all = append(k.all, column); r.Columns[i].Base.Family() != shardkey.None {
			k.searched = append(k.searched, column)
		}
	}
	return len(k.searched) > had
}

// values lead to a row, and the last of them tells it from all others.
func (k *rowKeys) values() []*pg.Node {
	if len(k.all) <= 1 {
		return k.searched
	}
	row := &pg.Node{Node: &pg.Node_RowExpr{RowExpr: &pg.RowExpr{Args: k.all, RowFormat: pg.CoercionForm_COERCE_EXPLICIT_CALL}}}
	return append(k.searched, tree.Expr("$1::pg_catalog.text", row))
}
