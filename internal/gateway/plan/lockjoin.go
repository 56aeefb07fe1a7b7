package plan

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// planLocks plans a query with a locking clause. Shards take the locks in the query itself where that locks the
// same rows as PostgreSQL, in the same order. Otherwise the query runs without locks, and a JoinLock follows.
func (b *builder) planLocks(node *pg.Node, last bool) (fragment, error) {
	bound, err := b.bind(node)
	if err != nil {
		return fragment{}, err
	}
	if sinkLocks(bound.Root) {
		return b.planSelect(node, last)
	}
	before := b.draft
	copies := slices.ContainsFunc(bound.Root.Sources, func(t *scope.Source) bool { return b.locksCopies(t) && t.Relation != b.rewriting })
	inPlace := func(bound *scope.Statement) (fragment, error) {
		if copies {
			return b.lockCopies(bound, last)
		}
		return b.planRows(bound.Root.Node(), last)
	}
	listed := func(bound *scope.Statement) (fragment, error) {
		if copies {
			return b.lockCopiesAfter(bound, last && b.mayStartAfresh(), b.lockListed)
		}
		return b.lockListed(bound.Root.Node(), last)
	}
	f, err := b.try(node, inPlace)
	if err != nil && !isRefusal(err) || err == nil && (b.hasClaim(before) || !b.needsOneLocker(bound)) {
		return f, err
	}
	b.draft = before
	return b.try(node, listed, inPlace)
}

// needsOneLocker reports whether several shards, each locking for itself, could lock too many rows or in the wrong order.
func (b *builder) needsOneLocker(bound *scope.Statement) bool {
	s, pins := bound.Root.Select, b.pins(bound)
	return (s.LimitCount != nil || s.SortClause != nil && waitsForLocks(s)) &&
		slices.ContainsFunc(bound.Root.Sources, func(t *scope.Source) bool {
			keys := pins[t.Key()]
			return t.Locked && t.Key() != nil && (len(keys) != 1 || keys[0].Array)
		})
}

// locksOf returns the clauses of a query that apply to one of its sources, as if that were the only one.
func locksOf(source *scope.Source) (clauses []*pg.Node) {
	for _, n := range source.Query.Select.LockingClause {
		if named := n.GetLockingClause().LockedRels; named == nil || slices.ContainsFunc(named, names(source)) {
			clause := tree.Clone(n)
			clause.GetLockingClause().LockedRels, clauses = nil, append(clauses, clause)
		}
	}
	return clauses
}

func names(source *scope.Source) func(*pg.Node) bool {
	return func(n *pg.Node) bool { return n.GetRangeVar().Relname == source.Name }
}

// sinkLocks moves a query's locks into a subquery of its FROM that has a LIMIT, where PostgreSQL takes them too. It reports whether it found one.
func sinkLocks(q *scope.Query) bool {
	i := slices.IndexFunc(q.Sources, func(s *scope.Source) bool {
		return s.Locked && s.Subquery != nil && !s.Subquery.Dependent && tree.IsLimited(s.Subquery.Select) &&
			!slices.ContainsFunc(s.Subquery.Tables(), func(t *scope.Source) bool { return scope.ViewBehind(t.Table) >= 0 })
	})
	if i < 0 {
		return false
	}
	sunk := q.Sources[i]
	sunk.Subquery.Select.LockingClause = append(sunk.Subquery.Select.LockingClause, locksOf(sunk)...)
	q.Select.LockingClause = slices.DeleteFunc(q.Select.LockingClause, func(n *pg.Node) bool {
		clause := n.GetLockingClause()
		if clause.LockedRels == nil {
			for _, s := range q.Sources {
				if s.Table != nil || s.Subquery != nil {
					clause.LockedRels = append(clause.LockedRels, pg.MakeSimpleRangeVarNode(s.Name, 0))
				}
			}
		}
		clause.LockedRels = slices.DeleteFunc(clause.LockedRels, names(sunk))
		return len(clause.LockedRels) == 0
	})
	if len(q.Select.LockingClause) == 0 {
		q.Select.LockingClause = nil
	}
	return true
}

// lockedTables returns a query's in the order in which PostgreSQL locks them for each row. It reports false unless they can all be named in the select list.
func (b *builder) lockedTables(q *scope.Query) (tables []*scope.Source, ok bool) {
	for _, n := range q.Select.LockingClause {
		named := n.GetLockingClause().LockedRels
		sources := slices.DeleteFunc(slices.Clone(q.Sources), func(s *scope.Source) bool {
			return slices.Contains(tables, s) || named != nil && !slices.ContainsFunc(named, names(s)) ||
				s.Table == nil && (s.Subquery == nil || len(s.Subquery.Tables()) == 0)
		})
		slices.SortStableFunc(sources, func(x, y *scope.Source) int {
			return cmp.Compare(slices.IndexFunc(named, names(x)), slices.IndexFunc(named, names(y)))
		})
		tables = append(tables, sources...)
	}
	hidesNames := func(n *pg.Node) bool { return n.GetJoinExpr().GetAlias() != nil || n.GetJoinExpr().GetIsNatural() }
	return tables, tables != nil && !tree.Any(&pg.List{Items: q.Select.FromClause}, hidesNames) && !slices.ContainsFunc(tables, func(t *scope.Source) bool {
		r := t.Relation
		return r == nil || r.Through != nil || t.Node.GetRangeTableSample() != nil || b.hasHeirs(r) || r.Partitioned && rowName(r) == nil ||
			!b.borrow(r, "SELECT", "UPDATE") // it reads system columns, and may never come to lock
	})
}

// versionColumns tell a row's version from the others on its shard.
var versionColumns = []string{"ctid", "xmin"}

// lockListed plans a query without its locks, and then a JoinLock.
func (b *builder) lockListed(node *pg.Node, _ bool) (fragment, error) {
	s := node.GetSelectStmt()
	limit, offset, counted := b.rowCounts(s)
	var counts *int
	if !counted {
		in, err := b.gatherCounts(s)
		if err != nil {
			return fragment{}, err
		}
		limit, offset, counts = nil, nil, &in.step
	}
	bound, err := b.gatherInnerLocks(node)
	if err != nil {
		return fragment{}, err
	}
	q, t := bound.Root, b.traits(node)
	if q.Open || q.Unsure || s.LimitOption == pg.LimitOption_LIMIT_OPTION_WITH_TIES || t.shows() || t.joinsCommit || t.effects.Sleeps || !b.canListAgain() {
		return fragment{}, errUnfit
	}
	tables, ok := b.lockedTables(q)
	if !ok {
		return fragment{}, errUnfit
	}
	// Only its planner knows whether an outer join stays one, and then refuses to lock.
	if slices.ContainsFunc(tables, (*scope.Source).Padded) {
		if err := b.checkOriginal(); err != nil {
			return fragment{}, err
		}
	}
	stage := &physical.JoinLock{Inputs: slices.Clone(b.steps), Limit: limit, Offset: offset, Counts: counts, InOrder: s.SortClause != nil && waitsForLocks(s)}
	spellOutputs(q)
	add := func(value *pg.Node) int {
		s.TargetList = append(s.TargetList, tree.Target(b.newName(), value))
		return len(s.TargetList) - 1
	}
	var clauses [][]*pg.Node
	for _, table := range tables {
		own := &pg.SelectStmt{LockingClause: locksOf(table)}
		lock := physical.TableLock{Skips: skipsLocked(own) && !failsOnLocks(own), SharesKey: sharesKeysOnly(own)}
		if key := table.Key(); key != nil {
			lock.Deal = &physical.Deal{Column: add(tree.Ref(table.Name, table.NameOf(key))), Type: key.Type}
			lock.Name = append(lock.Name, lock.Deal.Column)
		}
		for _, name := range rowName(table.Relation) {
			lock.Name = append(lock.Name, add(tree.Ref(table.Name, table.Fields[table.Relation.ColumnIndex(name)].Name)))
		}
		for _, name := range versionColumns {
			lock.Version = append(lock.Version, add(tree.Ref(table.Name, name)))
		}
		stage.Tables, clauses = append(stage.Tables, lock), append(clauses, own.LockingClause)
	}
	stage.Position = add(tree.Int(0))
	final := tree.Query(nil)
	final.LimitCount, final.LimitOffset, final.LimitOption = s.LimitCount, s.LimitOffset, s.LimitOption
	list, err := b.listRows(s)
	if err != nil {
		return fragment{}, err
	}
	for i, table := range tables {
		if err := b.lockTable(&stage.Tables[i], table, clauses[i], list, stage.Position); err != nil {
			return fragment{}, err
		}
	}
	b.makeJoinLock(stage, b.once)
	b.keepRows(len(stage.Inputs))
	rows := list.query(len(q.Outputs))
	final.TargetList, final.FromClause = rows.TargetList, rows.FromClause
	return fragment{node: tree.Node(final)}, nil
}

// gatherCounts computes a query's LIMIT and OFFSET in a step, and puts its results in their place.
func (b *builder) gatherCounts(s *pg.SelectStmt) (input, error) {
	counts, row := []**pg.Node{&s.LimitCount, &s.LimitOffset}, tree.Query(nil)
	for _, count := range counts {
		row.TargetList = append(row.TargetList, tree.Target("", tree.Cast(cmp.Or(*count, tree.Expr("NULL")), "pg_catalog", "int8")))
	}
	row.WithClause = s.WithClause
	from := len(b.steps)
	in, err := b.gather(tree.Node(row))
	b.keepRows(from)
	for i, count := range counts {
		if err == nil && *count != nil {
			*count = tree.Expr("(SELECT)")
			(*count).GetSubLink().Subselect = tree.Node(tree.Query([]*pg.Node{tree.Target("", in.ref(i))}, in.table()))
		}
	}
	return in, err
}

// gatherInnerLocks runs as earlier steps the subqueries that lock rows of their own, so that a query can be listed without them.
func (b *builder) gatherInnerLocks(node *pg.Node) (*scope.Statement, error) {
	for {
		bound, err := b.bind(node)
		if err != nil {
			return nil, err
		}
		i := slices.IndexFunc(bound.Root.Children, func(q *scope.Query) bool { return !q.Dependent && !q.Locked && locksRows(q) })
		if i < 0 {
			return bound, nil
		}
		q := bound.Root.Children[i]
		if err := checkReadWhole(bound, q, bound.Root); err != nil {
			return nil, err
		}
		if err := b.replaceQuery(place{bound: bound, scattered: true}, q); err != nil {
			return nil, err
		}
	}
}

// keepRows has no JoinLock repeat the steps from a given one on.
func (b *builder) keepRows(from int) {
	for _, step := range b.steps[from:] {
		b.once[step] = true
	}
}

// canListAgain reports whether a JoinLock can follow the steps so far. It repeats those that only read, which must not then see a later one's writes.
func (b *builder) canListAgain() bool {
	reads := false
	for _, step := range b.steps {
		if b.changing[step] && (reads || b.oneWrite) {
			return false
		}
		reads = reads || !b.once[step] && !step.Blind
	}
	return !slices.ContainsFunc(b.stages, func(s physical.Stage) bool {
		_, traces := s.(*physical.Trace)
		return traces
	})
}

// listRows makes the steps that give a JoinLock its candidates.
func (b *builder) listRows(s *pg.SelectStmt) (input, error) {
	if s.LimitCount != nil {
		s.LimitCount = tree.Expr("LEAST($1::int8::numeric + COALESCE($2::int8, 0) + $3 + $4::int8, 9223372036854775807)::int8",
			s.LimitCount, cmp.Or(s.LimitOffset, tree.Int(0)), tree.Int(physical.SpareCandidates), b.param(physical.Arg{Source: physical.Candidates}))
	} else {
		s.LimitOption = pg.LimitOption_LIMIT_OPTION_DEFAULT
	}
	s.LimitOffset, s.LockingClause = nil, nil
	outer, from := b.listing, len(b.steps)
	b.listing = true
	list, err := b.gather(tree.Node(s))
	if b.listing = outer; err == nil && slices.ContainsFunc(b.steps[from:], func(s *physical.Step) bool { return s.Effect != shardwire.Reads }) {
		err = errUnfit
	}
	return list, err
}

// countsCandidates reports whether a LIMIT is that of listRows, which has the same value on every shard.
func (b *builder) countsCandidates(limit *pg.Node) bool {
	return b.listing && limit != nil && tree.Any(limit, func(n *pg.Node) bool {
		return n.GetParamRef() != nil && b.arg(int(n.GetParamRef().Number)).Source == physical.Candidates
	})
}

// passesVersions reports whether a gathered table can take the system columns along that a JoinLock or a Recheck needs. Nothing else must notice them.
func (b *builder) passesVersions(bound *scope.Statement, table *scope.Source) bool {
	return (b.listing || onlySpellsPlaces(bound, table)) && table.Query == bound.Root && !table.UsedWhole() &&
		!slices.ContainsFunc(table.System, func(name string) bool { return !slices.Contains(versionColumns, name) }) &&
		!tree.Any(bound.Root.Node(), func(n *pg.Node) bool { return tree.Equal(n, tree.Star(table.Name), nil) })
}

// lockTable makes the step that locks one table's rows among the candidates.
func (b *builder) lockTable(lock *physical.TableLock, table *scope.Source, clauses []*pg.Node, list input, position int) error {
	const alias = "sluice_locked"
	name := tree.Clone(table.Table)
	name.Alias = &pg.Alias{Aliasname: alias}
	var same, found *pg.Node
	for i, column := range versionColumns {
		same = tree.And(same, tree.Expr("$1 OPERATOR(pg_catalog.=) $2", tree.Ref(alias, column), list.ref(lock.Version[i])))
	}
	r := table.Relation
	columns := rowName(r)
	for i, column := range columns {
		listed := list.ref(lock.Name[len(lock.Name)-len(columns)+i])
		found = tree.And(found, sameValue(&r.Columns[r.ColumnIndex(column)], tree.Ref(alias, column), listed))
	}
	if columns == nil {
		lock.Name = append(lock.Name, lock.Version...)
	}
	// A row that has changed since it was listed might as well have been met while its writer held it.
	if columns == nil || lock.Skips && !lock.SharesKey {
		found = tree.And(found, tree.Clone(same))
	}
	s := tree.Select("SELECT $1, $2 ORDER BY 1", list.ref(position), same)
	s.FromClause, s.WhereClause, s.LockingClause = []*pg.Node{list.table(), tree.Table(name)}, found, clauses
	for _, n := range clauses {
		n.GetLockingClause().LockedRels = []*pg.Node{pg.MakeSimpleRangeVarNode(alias, 0)}
	}
	f := fragment{node: tree.Node(s), byLocks: b.caller.ReadsCommitted}
	f.step.Afresh = b.caller.ReadsCommitted
	if lock.Deal != nil {
		lock.Deal.Step, f.scattered, f.step.Dispatch, f.step.Route = list.step, true, lock.Deal, physical.Route{All: true}
	}
	var err error
	lock.Step, err = b.emit(f)
	return err
}
