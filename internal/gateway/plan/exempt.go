package plan

import (
	"hash/fnv"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Shards spare some statements a snapshot, or a check of one. Every such exemption of a user's statement, and
// of each of its steps, is granted in this file, and follows from the reach of the very text that is sent.

// access returns the statement's Access, and the row that it names.
func (a *analysis) access() (shardwire.Access, *Turn) {
	access := a.tablesAccess()
	access.Keys.All = a.roams() || !access.Proved()
	for _, table := range a.bound.Tables {
		if table.Relation != nil {
			continue
		}
		if t := a.catalog.TemporaryTable(table.Table.GetSchemaname(), table.Table.GetRelname()); t != nil {
			useTemporary(&access, t, table == table.Query.Target)
		} else {
			access.Reads.Add(shardwire.UnknownTables)
		}
	}
	for _, q := range a.bound.Queries {
		if slices.ContainsFunc(q.Select.GetLockingClause(), func(n *pg.Node) bool {
			return n.GetLockingClause().WaitPolicy != pg.LockWaitPolicy_LockWaitBlock
		}) {
			access.Waits |= shardwire.Skips
		}
	}
	if access.Sight = shardwire.If(a.blind(), shardwire.Blind); access.Locks != "" {
		access.Mode = a.lockMode()
	}
	if access.Proof == shardwire.Shares && access.Blind() && access.NoCode() && a.onlyAdvises() {
		access.Sight = shardwire.Advises
	}
	if lock := a.advisoryKey(); lock != nil {
		access.Grip |= shardwire.LocksRow
		return access, lock
	}
	table, row := a.namedRow()
	if row != nil {
		access.Grip |= shardwire.If(table.Locked || table == a.bound.Root.Target, shardwire.LocksRow)
		access.Grip |= shardwire.If(access.Proved() && a.staysOnRow(row), shardwire.Pointed)
		access.Addition = shardwire.If(a.onlyAdds(&access, row), shardwire.Adds)
		access.Waits |= shardwire.If(a.probes(row), shardwire.Probes)
	}
	return access, row
}

// useTemporary widens an Access by a temporary table. Nobody else can change that, so reading it counts for nothing.
// The statement still runs on the branch, which gets all statements once it has made the table.
func useTemporary(access *shardwire.Access, t *catalog.TemporaryTable, writes bool) {
	access.Keys.All = true
	access.Care &^= shardwire.Traceless
	if !t.Plain {
		access.Proof = min(access.Proof, unproved(access.Locks))
	}
	if writes {
		access.Writes.Add(shardwire.UnknownTables)
		access.Sequences |= shardwire.If(t.Draws, shardwire.Draws)
	}
}

// lockMode returns the strongest lock that the statement may take on a row which it does not change.
func (a *analysis) lockMode() shardwire.LockMode {
	var strongest pg.LockClauseStrength
	tree.Walk(a.node, func(n *pg.Node) bool {
		strongest = max(strongest, n.GetLockingClause().GetStrength())
		return true
	})
	switch spelledOut := !a.modifies && !a.reach.Code && !a.reach.further; {
	case !spelledOut:
	case strongest == pg.LockClauseStrength_LCS_FORKEYSHARE:
		return shardwire.ForKeyShare
	case strongest == pg.LockClauseStrength_LCS_FORSHARE:
		return shardwire.ForShare
	case strongest == pg.LockClauseStrength_LCS_FORNOKEYUPDATE:
		return shardwire.ForNoKeyUpdate
	}
	return shardwire.ForUpdate
}

// copyAccess is access for COPY FROM.
func (a *analysis) copyAccess(r *catalog.Relation) shardwire.Access {
	access := a.tablesAccess()
	access.Keys.All, access.Sight = true, shardwire.If(access.Proved() && !a.reach.searches, shardwire.Blind)
	if r.Kind == catalog.Reference {
		access.Steady = a.steady()
	}
	return access
}

// temporaryCopyAccess is copyAccess for a temporary table.
func (a *analysis) temporaryCopyAccess(t *catalog.TemporaryTable) shardwire.Access {
	access := a.tablesAccess()
	if useTemporary(&access, t, true); !access.Proved() {
		return shardwire.Access{}
	}
	return access
}

// blind reports whether no snapshot decides what the statement does. A query that calls a user's function always gets one.
func (a *analysis) blind() bool {
	return !a.reach.searches && (a.bound.Root.Target != nil || !a.traits(a.node).userCode)
}

// part analyzes one step of the statement. Unsearched, unless nil, is a table that the step's own text is not taken to read.
func (a *analysis) part(bound *scope.Statement, unsearched *scope.Source) *analysis {
	part := &analysis{source: a.source, node: bound.Root.Node(), bound: bound, unsearched: unsearched}
	part.noteCode(part.traits(part.node))
	return part
}

// blindByLocks is blind for a step that finds, in its one table, only rows that an earlier step has locked, or takes them
// as they are once it has their locks. That excuses the table, and not what triggers, policies and functions read.
func (a *analysis) blindByLocks(bound *scope.Statement) bool {
	return len(bound.Tables) == 1 && a.part(bound, bound.Tables[0]).blind()
}

// exempt fills in how a step's Access differs from the statement's.
func (a *analysis) exempt(step *physical.Step, bound *scope.Statement, byLocks bool) {
	part := a.part(bound, nil)
	step.Blind = byLocks && a.blindByLocks(bound) || part.blind()
	if a.reach.Code {
		step.Sees, step.Changes = part.seenAsAtStart(), a.catalog.Tables(part.traits(part.node).footprint, catalog.Writes)
	}
	own, all := part.tablesAccess(), a.tablesAccess()
	if own.Proved() && all.Proved() {
		step.Unread = all.Reads.Without(own.Reads)
	}
	step.Tableless = own.Proved() && len(bound.Tables)+len(bound.Views) == 0 && own.Reads.With(own.Writes).With(own.Locks) == ""
	for _, q := range bound.Queries {
		// The step's Route has the keys that rows had.
		step.AnyKey = step.AnyKey || q.Target != nil && q.Target.Key() != nil && a.setKeys(bound, q) != nil
	}
	if _, copies := step.Dispatch.(*physical.Copies); copies && bound.Root.Target != nil {
		step.Steady = a.part(bound, bound.Root.Target).steady()
	}
}

// steady returns Access.Steady for a write to a reference table. Without code, all that it reads comes from its first snapshot.
func (a *analysis) steady() (tables shardwire.Tables) {
	for oid, touch := range a.reach.footprint {
		r := a.catalog.RelationByOID(oid)
		if a.reach.Code && a.catalog.Shards > 1 && touch&catalog.Reads != 0 && r != nil && r.Kind == catalog.Reference {
			tables.Add(a.catalog.Roots(oid))
		}
	}
	return tables
}

// onlyAdvises reports whether the statement uses no table, and calls nothing that changes anything but for a transaction's advisory locks.
func (a *analysis) onlyAdvises() bool {
	return a.reach.Holds && len(a.bound.Tables) == 0 && !tree.Any(a.node, func(n *pg.Node) bool {
		return n.GetFuncCall() != nil && !strings.Contains(tree.Builtin(n), "_advisory_xact_lock") && a.traits(n).effects.Writes
	})
}

// advisoryKey names the lock of a statement that does nothing but wait for an exclusive advisory lock, so that it can queue as for a row.
func (a *analysis) advisoryKey() *Turn {
	targets := a.node.GetSelectStmt().GetTargetList()
	if len(targets) != 1 || tree.Builtin(targets[0].GetResTarget().Val) != "pg_advisory_xact_lock" || !tree.Equal(a.node, tree.Node(tree.Query(targets)), nil) {
		return nil
	}
	args := targets[0].GetResTarget().Val.GetFuncCall().Args
	lock := &Turn{Seed: uint64(len(args))}
	for _, arg := range args {
		v, known := a.value(arg)
		if !known {
			return nil
		}
		lock.Values = append(lock.Values, physical.Key{Value: v, Column: shardkey.Type{OID: pgtype.Int8OID, Modifier: -1}})
	}
	return lock
}

// namedRow returns the one row that a statement reads without a lock, or locks for itself alone, if a unique key names it, and its table.
func (a *analysis) namedRow() (*scope.Source, *Turn) {
	q := a.bound.Root
	table := q.Target
	if len(q.Sources) == 1 && q.Select != nil && !slices.ContainsFunc(q.Select.LockingClause, sharesOrSkips) {
		table = q.Sources[0]
	}
	// A row has other names by way of a partition, and a parent's key does not hold for its heirs.
	if table == nil || table.Relation == nil || table.Relation.Parent != 0 || table.Relation.HasHeirs() && !table.Relation.Partitioned ||
		q.Write.GetMergeStmt() != nil {
		return nil, nil
	}
	return table, a.uniqueRow(table)
}

// uniqueRow returns the row of a table whose whole unique key the conditions give, or nil.
func (a *analysis) uniqueRow(table *scope.Source) *Turn {
	return rowWith(table.Relation, a.knownColumns(table))
}

// rowWith returns the row that has these values, if they make up a unique key, or else nil.
func rowWith(r *catalog.Relation, known map[string]physical.Key) *Turn {
	for i, unique := range r.Unique {
		h := fnv.New64a()
		h.Write(strconv.AppendUint(nil, uint64(r.OID), 10))
		row := &Turn{Seed: h.Sum64(), Unique: i, Key: lastingKey(r, unique.Columns)}
		for _, name := range unique.Columns {
			if key, ok := known[name]; ok {
				row.Values = append(row.Values, key)
			}
		}
		if unique.Exact && len(row.Values) == len(unique.Columns) && (r.GlobalKey(unique.Name) == nil || hasShardKey(r, known)) {
			return row
		}
	}
	return nil
}

// hasShardKey reports whether a row's shard key is known. Shards compare rows only under one shard key, so a global key alone names none.
func hasShardKey(r *catalog.Relation, known map[string]physical.Key) bool {
	_, ok := known[r.KeyColumn().Name]
	return ok
}

// lastingKey names a unique key so that claims can be compared although DDL has come between them, as it
// can without waiting for a table's writers. An enum's value goes by its label, which such DDL can change.
func lastingKey(r *catalog.Relation, columns []string) shardwire.UniqueKey {
	key := shardwire.UniqueKeyOf(columns)
	isEnum := func(c catalog.Column) bool { return c.Base.Enum && slices.Contains(columns, c.Name) }
	collides := func(other catalog.Unique) bool {
		return !slices.Equal(other.Columns, columns) && shardwire.UniqueKeyOf(other.Columns) == key
	}
	if slices.ContainsFunc(r.Columns, isEnum) || slices.ContainsFunc(r.Unique, collides) {
		return 0
	}
	return key
}

// namedParents returns the rows to which a plain INSERT of one row refers, or nil unless it can name them all.
func (a *analysis) namedParents() (parents []*Turn) {
	q := a.bound.Root
	insert := q.Write.GetInsertStmt()
	rows := valuesOf(insert)
	if len(rows) != 1 || insert.OnConflictClause != nil || len(a.bound.Tables) != 1 || a.reach.Code || a.reach.further || fillsParts(insert) || ignoresValues(insert) {
		return nil
	}
	r, given := q.Target.Relation, rows[0].Items
	if r == nil || r.Through != nil || r.Parent != 0 || r.HasHeirs() || slices.ContainsFunc(given, tree.IsStar) {
		return nil
	}
	columns := insertColumns(q, len(given))
	for _, k := range r.ForeignKeys {
		parent, known, null := a.catalog.RelationByOID(k.Parent), map[string]physical.Key{}, false
		if parent == nil || parent.Parent != 0 || parent.HasHeirs() {
			return nil
		}
		for i, name := range k.Columns {
			c := &r.Columns[r.ColumnIndex(name)]
			at := slices.Index(columns, c)
			if at < 0 {
				null = null || c.Default == "" && !c.Generated && c.Identity == ""
				continue
			}
			v, ok := a.value(given[at])
			null = null || ok && v.Null
			if to := parent.Columns[parent.ColumnIndex(k.ParentColumns[i])]; ok && c.Base.Family() != shardkey.None && (c.Base == to.Base || isInteger(c.Base.OID) && isInteger(to.Base.OID)) {
				known[to.Name] = physical.Key{Value: v, Column: c.Base}
			}
		}
		if null { // such a key is not checked
			continue
		}
		row := rowWith(parent, known)
		if row == nil {
			return nil
		}
		parents = append(parents, row)
	}
	return parents
}

func sharesOrSkips(n *pg.Node) bool {
	lock := n.GetLockingClause()
	return lock.WaitPolicy != pg.LockWaitPolicy_LockWaitBlock || lock.Strength < pg.LockClauseStrength_LCS_FORNOKEYUPDATE
}

// staysOnRow reports whether the statement uses no other row, and leaves this one its name.
func (a *analysis) staysOnRow(row *Turn) bool {
	if len(a.bound.Tables) != 1 || a.reach.further {
		return false
	}
	r, write := a.bound.Tables[0].Relation, a.bound.Root.Write
	if write == nil {
		return true
	}
	if write.GetInsertStmt() != nil && len(r.Unique) > 1 { // it may meet a row under another key
		return false
	}
	moves := r.GlobalKeys != nil && a.mayAssign([]string{r.KeyColumn().Name})
	return r.Through == nil && !moves && !a.mayAssign(r.Unique[row.Unique].Columns)
}

// probes reports whether a write may give its row a new entry in another unique index than the one that names it.
func (a *analysis) probes(row *Turn) bool {
	q := a.bound.Root
	if q.Target == nil || q.Write.GetDeleteStmt() != nil {
		return false
	}
	r := q.Target.Relation
	for i, u := range r.Unique {
		// The columns in a predicate or an expression are not listed.
		if i != row.Unique && (!u.Exact || q.Write.GetInsertStmt() != nil || a.mayAssign(u.Columns)) {
			return true
		}
	}
	return r.HasHeirs() // which may have indexes of their own
}

// mayAssign reports whether a write may change any of these columns of its target.
func (a *analysis) mayAssign(columns []string) bool {
	r, sets := a.bound.Root.Target.Relation, assignments(a.bound.Root.Write)
	return slices.ContainsFunc(columns, func(name string) bool {
		return a.catalog.TriggersChange(r, name) || r.Columns[r.ColumnIndex(name)].Generated ||
			slices.ContainsFunc(sets, func(set assignment) bool { return set.column == name })
	})
}
