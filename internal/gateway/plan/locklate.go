package plan

import (
	"fmt"
	"slices"
	"strconv"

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
	// Window has the query's OFFSET and LIMIT. They count only the rows that Lock finds, so Rows lists some more.
	Window
	// More serves whenever a list is full, and runs out. It lists further rows and locks them, so that none is wasted on another's lock.
	// Its last parameter is an array of the column Identity among the Keys, with the rows that it is to leave out.
	More     string
	Identity int
}

// Window is an OFFSET and a LIMIT, which may be Unlimited.
type Window struct{ Offset, Limit int64 }

// spareRows is how many rows may drop out of a list before More is needed.
const spareRows = 64

// Wanted returns how many rows a query with a limit locks at most.
func (w Window) Wanted() int64 { return w.Offset + w.Limit }

// IsFull reports whether a list of so many rows may have left some out.
func (w Window) IsFull(rows int) bool {
	return w.Limit != Unlimited && int64(rows) == w.Wanted()+spareRows
}

// windowOf reports false unless both are constants or parameters, which have these values.
func windowOf(s *pg.SelectStmt, values [][]byte) (w Window, known bool) {
	known = s.LimitOption != pg.LimitOption_LIMIT_OPTION_WITH_TIES
	read := func(n *pg.Node, absent int64) int64 {
		v, plain := valueOf(n)
		if v.Param > 0 && v.Param <= len(values) {
			v.Text, v.Null = string(values[v.Param-1]), values[v.Param-1] == nil
		}
		if n == nil || plain && v.Null {
			return absent
		}
		count, err := strconv.ParseUint(v.Text, 10, 29) // their sum is a constant of 32 bits
		known = known && plain && err == nil
		return int64(count)
	}
	w = Window{read(s.LimitOffset, 0), read(s.LimitCount, Unlimited)}
	return w, known
}

// LateCaller is what LockLate must know of the code and its call.
type LateCaller struct {
	// Values are those of the query's parameters, and Written has the tables that the code may write meanwhile.
	Values  [][]byte
	Written shardwire.Tables
	// Restricted says that the role lacks the Rights that it would be asked for otherwise.
	Restricted bool
	// Apart says that the query joins across shards, where only a subquery for each table can tell who wrote a row.
	Apart bool
}

// LockLate returns nil unless a query may lock several rows, and can look at them twice.
func (q *Query) LockLate(c LateCaller) *LateLocks {
	if q.Locking <= 1 {
		return nil
	}
	s := q.spread.source
	node := routine.Statement(s.sql)
	rows := node.GetSelectStmt()
	if rows.GetLockingClause() == nil || rows.WithClause != nil || s.returnsSets(rows.TargetList) {
		return nil
	}
	window, known := windowOf(rows, c.Values)
	if !known || window.Limit == 0 || window == (Window{Limit: 1}) {
		return nil
	}
	a, err := s.analyze(tree.Clone(node))
	if err != nil || !joinsOnlyTables(rows.FromClause) || a.views != nil || a.reach.AnyTable || a.reach.Calls || a.traits(node).acts() {
		return nil
	}
	l := &LateLocks{Window: window, Reads: s.catalog.Tables(a.reach.setOff, catalog.Reads).With(s.catalog.Tables(a.traits(node).footprint, catalog.Reads))}
	var keys rowKeys
	var watched []*scope.Source
	for _, table := range a.bound.Tables {
		own := table.Query == a.bound.Root
		if table.Relation == nil || !own && table.Locked {
			return nil
		}
		watch := !c.Restricted && s.mayRewrite(table, c.Written)
		if watch {
			watched, l.Singly = append(watched, table), true
		}
		claimed := table.Locked && l.Limit != Unlimited
		needsRight := watch || claimed || own && hidesRowName(table)
		if needsRight && c.Restricted || own && (s.hasHeirs(table.Relation) || !keys.add(table)) {
			return nil
		}
		if needsRight {
			l.Rights = append(l.Rights, physical.Right{Schema: table.Relation.Schema, Relation: table.Relation.Name, Privilege: "SELECT"})
		}
		if claimed { // or More would be refused, and only with a backlog
			l.Rights = append(l.Rights, physical.Right{Schema: table.Relation.Schema, Relation: table.Relation.Name, Privilege: "UPDATE"})
		}
		if !table.Locked {
			l.Reads.Add(s.catalog.Roots(table.Relation.OID))
		}
	}
	l.Joins = len(a.bound.Tables) > 1
	if c.Apart {
		bound, err := s.bind(node)
		if err != nil {
			return nil
		}
		spellStars(bound.Root)
	}
	if len(keys.searched) == 0 || l.spell(rows, c, keys.values(), watched) != nil {
		return nil
	}
	return l
}

// spell makes the statements from a query, which it changes.
func (l *LateLocks) spell(rows *pg.SelectStmt, c LateCaller, keys []*pg.Node, watched []*scope.Source) (err error) {
	rows.LimitCount, rows.LimitOffset, rows.LimitOption = nil, nil, pg.LimitOption_LIMIT_OPTION_DEFAULT
	lock := tree.Clone(rows)
	blankItems(rows)
	among := func(value *pg.Node, array int) *pg.Node {
		return tree.Expr("$1 = ANY ($2)", value, pg.MakeParamRefNode(int32(len(c.Values)+array), 0))
	}
	listed := func(value *pg.Node) *pg.Node {
		l.Keys++
		rows.TargetList = append(rows.TargetList, tree.Target(fmt.Sprint("sluice_key", l.Keys), value))
		return among(value, l.Keys)
	}
	for _, key := range keys {
		lock.WhereClause = tree.And(lock.WhereClause, listed(key))
	}
	l.Identity = len(keys) - 1
	unlisted := tree.Expr("NOT $1", among(keys[l.Identity], 1))
	for _, table := range watched {
		var own rowKeys
		var stands *pg.Node
		if c.Apart && own.add(table) {
			stands = tree.Expr("EXISTS (SELECT)")
			stands.GetSubLink().Subselect = tree.Node(unlessRewritten(table, own.values(), listed))
		} else {
			stands = unlessRewritten(table, nil, listed).WhereClause
		}
		lock.WhereClause, unlisted = tree.And(lock.WhereClause, stands), tree.And(unlisted, isOthersVersion(table))
	}
	if l.Limit != Unlimited {
		more := tree.Clone(rows)
		more.WhereClause = tree.And(more.WhereClause, unlisted)
		more.LimitCount, more.LimitOption = tree.Int(int(l.Wanted())), pg.LimitOption_LIMIT_OPTION_COUNT
		rows.LimitCount, rows.LimitOption = tree.Int(int(l.Wanted())+spareRows), more.LimitOption
		if l.More, err = tree.Print(tree.Node(more)); err != nil {
			return err
		}
	}
	rows.LockingClause = nil
	if l.Rows, err = tree.Print(tree.Node(rows)); err == nil {
		l.Lock, err = tree.Print(tree.Node(lock))
	}
	return err
}

// blankItems puts NULL for the computed items of a select list that ORDER BY does not name. They could fail for a row that is never fetched.
func blankItems(s *pg.SelectStmt) {
	behindStar := false
	for i, item := range s.TargetList {
		target := item.GetResTarget()
		behindStar = behindStar || tree.IsStar(target.Val)
		names := func(n *pg.Node) bool {
			by := n.GetSortBy().Node
			position := by.GetAConst().GetIval()
			return position != nil && (behindStar || int(position.Ival) == i+1) || by.GetColumnRef() != nil && columnName(by) == tree.ColumnName(target)
		}
		if target.Val.GetColumnRef() == nil && !tree.IsStar(target.Val) && !slices.ContainsFunc(s.SortClause, names) {
			target.Name, target.Val = tree.ColumnName(target), tree.Expr("NULL::pg_catalog.text")
		}
	}
}

// mayRewrite reports whether a table is locked, and is among those that are written.
func (s source) mayRewrite(table *scope.Source, written shardwire.Tables) bool {
	r := table.Relation
	return table.Locked && r != nil && written.Meets(s.catalog.Roots(r.OID))
}

func placeOfVersion(table *scope.Source) *pg.Node {
	return tree.Expr("sluice.spell($1)", tree.Ref(table.Name, "ctid"))
}

func isOthersVersion(table *scope.Source) *pg.Node {
	return tree.Expr("NOT sluice.is_own($1, $2, $3)", tree.Ref(table.Name, "tableoid"), tree.Ref(table.Name, "ctid"), tree.Ref(table.Name, "xmin"))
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
