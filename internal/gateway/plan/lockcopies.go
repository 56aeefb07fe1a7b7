package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A foreign key's check locks only the copy of a reference row that is on its own shard. So a query locks
// every copy. All who want a row queue for shard 0's copy first, which keeps them from deadlocking on the others.

// rowName returns columns that identify each row of a table, or nil.
func rowName(r *catalog.Relation) []string {
	for _, u := range r.Unique {
		if u.Exact && !slices.ContainsFunc(u.Columns, func(name string) bool { return !r.Columns[r.ColumnIndex(name)].NotNull && !u.Primary }) {
			return u.Columns
		}
	}
	return nil
}

func (s source) locksReference(t *scope.Source) bool {
	return t.Locked && t.Relation != nil && t.Relation.Kind == catalog.Reference && s.catalog.Shards > 1
}

// locksCopies reports whether lockCopies can serve a table. Any other reference table is locked on shard 0 alone.
func (s source) locksCopies(t *scope.Source) bool {
	return s.locksReference(t) && !t.Query.Locked && !t.Query.Dependent && t.Node.GetRangeTableSample() == nil && rowName(t.Relation) != nil
}

func isForUpdate(n *pg.Node) bool {
	return n.GetLockingClause().GetStrength() == pg.LockClauseStrength_LCS_FORUPDATE
}

// unnamedLock returns a reference table whose locked rows lockCopies cannot name, though their locks should keep out the rows of another.
func (a *analysis) unnamedLock() (locked, referrer *catalog.Relation) {
	for _, t := range a.bound.Tables {
		if a.locksReference(t) && !a.locksCopies(t) && tree.Any(a.node, isForUpdate) && a.catalog.ReferrerOf(t.Relation) != nil {
			return t.Relation, a.catalog.ReferrerOf(t.Relation)
		}
	}
	return nil, nil
}

// checkReferenceLocks reports whether a query must run on every shard for such a lock, and refuses if it cannot.
func (a *analysis) checkReferenceLocks() (everywhere bool, err error) {
	locked, referrer := a.unnamedLock()
	if locked == nil || a.locksAlike() {
		return locked != nil, nil
	}
	return false, sqlerr.Unsupported("Give the table a primary key, and name it in the FROM clause of the query that has FOR UPDATE.",
		"this lock on %s would not keep out rows of %s that refer to it", locked.Name, referrer.Name)
}

// locksAlike reports whether a query locks the same rows on every shard, and does nothing else.
func (a *analysis) locksAlike() bool {
	root := a.bound.Root
	apart := func(t *scope.Source) bool {
		return t.Relation == nil || t.Relation.Kind != catalog.Reference || t.Node.GetRangeTableSample() != nil ||
			t.Locked && (t.Query.Dependent || tree.IsLimited(root.Select) && a.uniqueRow(t) == nil)
	}
	varies := func(q *scope.Query) bool {
		return q.Select == nil || skipsLocked(q.Select) || q != root && (revealsOrder(q) || q.Select.LockingClause != nil)
	}
	return !slices.ContainsFunc(a.bound.Queries, varies) && !slices.ContainsFunc(a.bound.Tables, apart) && root.Select.LimitOffset == nil &&
		a.traits(a.node).silent() && !a.reach.Varies && !a.reach.Unordered && !usesSystemColumns(a.node)
}

// lockEverywhere runs such a query on all shards.
func (b *builder) lockEverywhere() (fragment, error) {
	node := tree.Clone(b.node)
	f := fragment{node: node, scattered: true, step: everyCopy(b.caller.ReadsCommitted)}
	if !b.caller.ReadsCommitted {
		return f, nil
	}
	return f, b.queueFor(node.GetSelectStmt())
}

// copyLock locks the rows of one reference table that an input names.
type copyLock struct {
	table   *pg.RangeVar
	clauses []*pg.Node
	names   []*catalog.Column
	// after is how many of the input's columns follow the names.
	after int
}

// mayStartAfresh reports whether each step that only locks can have a snapshot of its own, and so wait for as long as it must.
func (b *builder) mayStartAfresh() bool { return len(b.steps) == 0 && b.caller.ReadsCommitted }

// lockCopies is lockCopiesAfter for a query that takes its own locks. That would lock the copy beside its rows first, so it queues on shard 0 beforehand.
func (b *builder) lockCopies(bound *scope.Statement, last bool) (fragment, error) {
	s, afresh := bound.Root.Select, last && b.mayStartAfresh()
	distributed := slices.ContainsFunc(bound.Tables, func(t *scope.Source) bool { return t.Key() != nil })
	skips := tree.Any(s, func(n *pg.Node) bool { return n.GetLockingClause().GetWaitPolicy() == pg.LockWaitPolicy_LockWaitSkip })
	if last && distributed && !skips && b.traits(s).movable() {
		look, err := b.bind(tree.Clone(tree.Node(s)))
		if err != nil {
			return fragment{}, err
		}
		locks, _ := b.addRowNames(look.Root)
		look.Root.Select.LockingClause = nil
		found, err := b.gather(look.Root.Node())
		if err == nil {
			err = b.emitLocks(locks, found, physical.Step{Route: physical.Route{First: true}, Conduct: physical.Conduct{Afresh: afresh}}, b.caller.ReadsCommitted)
		}
		if err != nil {
			return fragment{}, err
		}
	}
	return b.lockCopiesAfter(bound, afresh, b.planRows)
}

// lockCopiesAfter runs a query with the names of the reference rows that it locks as further columns, and then locks those on all shards.
func (b *builder) lockCopiesAfter(bound *scope.Statement, afresh bool, plan func(node *pg.Node, last bool) (fragment, error)) (fragment, error) {
	s := bound.Root.Select
	for _, t := range bound.Root.Sources {
		unread := func(name string) bool { return !t.Fields[t.Relation.ColumnIndex(name)].Column.Used }
		if b.locksCopies(t) && slices.ContainsFunc(rowName(t.Relation), unread) && !b.borrow(t.Relation, "SELECT") {
			return fragment{}, sqlerr.Unsupported("Select its primary key too.", "the copies of %s are locked by primary key, which this role may not be allowed to read", t.Relation.Name)
		}
	}
	locks, hidden := b.addRowNames(bound.Root)
	start := len(b.steps)
	f, err := plan(tree.Node(s), false)
	if err != nil {
		return f, err
	}
	rows, err := b.receive(b.newName(), f)
	if err != nil {
		return f, err
	}
	b.steps[start].Afresh = b.steps[start].Afresh || afresh
	err = b.emitLocks(locks, rows, everyCopy(afresh), b.caller.ReadsCommitted && !afresh)
	return fragment{node: tree.Node(rows.query(len(rows.columns) - hidden))}, err
}

// addRowNames adds so many columns to a query.
func (b *builder) addRowNames(q *scope.Query) (locks []copyLock, added int) {
	for _, t := range q.Sources {
		if !b.locksCopies(t) {
			continue
		}
		lock := copyLock{table: tree.Clone(t.Table), clauses: locksOf(t)}
		lock.table.Alias = nil
		for _, n := range lock.clauses {
			if clause := n.GetLockingClause(); clause.WaitPolicy == pg.LockWaitPolicy_LockWaitSkip {
				clause.WaitPolicy = pg.LockWaitPolicy_LockWaitBlock // the row has been chosen
			}
		}
		for _, name := range rowName(t.Relation) {
			added++
			field := t.Fields[t.Relation.ColumnIndex(name)]
			lock.names = append(lock.names, field.Column.Definition)
			q.Select.TargetList = append(q.Select.TargetList, tree.Target(hiddenColumn(added), tree.Ref(t.Name, field.Name)))
		}
		for i := range locks {
			locks[i].after += len(lock.names)
		}
		locks = append(locks, lock)
	}
	return locks, added
}

// emitLocks adds a step like the given one for each table.
func (b *builder) emitLocks(locks []copyLock, rows input, like physical.Step, byLocks bool) error {
	for _, lock := range locks {
		named := tree.Query(nil, rows.table())
		s := tree.Query(nil, tree.Table(lock.table))
		for i, name := range lock.names {
			column := tree.Ref(lock.table.Relname, name.Name)
			named.WhereClause = tree.And(named.WhereClause, sameValue(name, column, rows.ref(len(rows.columns)-lock.after-len(lock.names)+i)))
			s.SortClause = append(s.SortClause, tree.Select("SELECT ORDER BY $1", column).SortClause...)
		}
		s.WhereClause, s.LockingClause = tree.Expr("EXISTS (SELECT)"), lock.clauses
		s.WhereClause.GetSubLink().Subselect = tree.Node(named)
		if _, err := b.emit(fragment{node: tree.Node(s), scattered: true, byLocks: byLocks, step: like}); err != nil {
			return err
		}
	}
	return nil
}

// queueFirst locks on shard 0 the rows that a write to a reference table will change, and reports whether it did.
// At READ COMMITTED the copies are written all at once, so two writers could otherwise each get some of them.
func (b *builder) queueFirst(bound *scope.Statement) (bool, error) {
	q := bound.Root
	if !b.caller.ReadsCommitted || len(b.steps) > 0 || len(b.bound.Queries) > 1 || len(q.Sources) != 1 || q.Write.GetInsertStmt() != nil || b.catalog.Shards == 1 {
		return false, nil
	}
	c := changeOf(q.Write)
	if !b.traits(q.Write).movable() || q.Target.Relation.RowSecurity || !b.borrow(q.Target.Relation, "SELECT", "UPDATE") {
		return false, nil
	}
	lock := tree.Select("SELECT FOR NO KEY UPDATE")
	lock.FromClause, lock.WhereClause = []*pg.Node{tree.Table(c.table)}, c.where
	return true, b.queueFor(lock)
}

// queueFor adds a step that takes a query's locks on shard 0.
func (b *builder) queueFor(lock *pg.SelectStmt) error {
	count := tree.Select("SELECT pg_catalog.count(*)")
	count.FromClause = []*pg.Node{tree.Subquery(lock, "sluice_rows")}
	_, err := b.emit(fragment{node: tree.Clone(tree.Node(count))})
	return err
}
