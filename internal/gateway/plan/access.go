package plan

import (
	"hash/fnv"
	"maps"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// reach is all that a statement sets off: its functions, and the defaults, checks, policies, triggers and cascades of its tables.
type reach struct {
	catalog.Effects
	footprint catalog.Footprint
	// further says that code or a cascade uses rows.
	further bool
}

func (r *reach) addTraits(t traits) {
	r.Add(t.effects)
	r.footprint.Add(t.footprint)
	r.further = r.further || len(t.footprint) > 0 || t.catalogs
}

// noteCode takes in what the statement's functions and tables may do.
func (a *analysis) noteCode(t traits) {
	a.reach.addTraits(t)
	a.sets = t.sets
	for _, table := range a.bound.Tables {
		if table.Relation == nil {
			continue
		}
		touch, kinds := touchOf(table)
		a.noteUse(table.Relation, touch, kinds)
		if kinds != 0 {
			a.noteDefaults(table.Relation, defaulted(table.Query))
		}
	}
	a.reach.Stores = a.reach.Stores || a.reach.WritesRows(a.reach.footprint) // as a policy's function may
	a.noteHidden()
}

// mayCheckDomains reports whether a statement that writes no column can give a value the type of a user's domain.
func (a *analysis) mayCheckDomains() bool {
	// Such a column gives its type to a parameter or a constant, as in col @> $1, or takes it in json_populate_record.
	hasUsersType := func(table *scope.Source) bool {
		return table.Relation != nil && slices.ContainsFunc(table.Relation.Columns, func(c catalog.Column) bool { return a.catalog.TypeByOID(c.Type) != nil })
	}
	return a.reach.Code || slices.ContainsFunc(a.bound.Tables, hasUsersType) || tree.Any(a.node, func(n *pg.Node) bool {
		names := slices.Concat(n.GetTypeCast().GetTypeName().GetNames(), n.GetColumnDef().GetTypeName().GetNames(), n.GetFuncCall().GetFuncname())
		if names == nil {
			return false
		}
		schema, name := tree.Name(names)
		return a.catalog.Type(a.path, schema, name) != nil
	})
}

func touchOf(table *scope.Source) (catalog.Touch, catalog.Write) {
	q := table.Query
	switch insert := q.Write.GetInsertStmt(); {
	case table != q.Target && table.Locked:
		return catalog.Reads | catalog.Locks, 0
	case table != q.Target:
		return catalog.Reads, 0
	case insert != nil && insert.OnConflictClause == nil:
		return catalog.Writes, catalog.Insert
	}
	return catalog.Reads | catalog.Writes, writeKinds(q.Write)
}

// noteUse takes in what a relation's triggers, policies and checks may do.
func (a *analysis) noteUse(r *catalog.Relation, touch catalog.Touch, kinds catalog.Write) {
	u := a.catalog.AnalyzeUse(r, touch, kinds)
	a.reach.Add(u.Effects)
	a.reach.footprint.Add(u.Footprint)
	a.reach.further = a.reach.further || u.Further
	// The copies of a reference table set the same on every shard.
	if r.Kind != catalog.Reference || slices.ContainsFunc(u.Sets, func(s catalog.Setting) bool { return !s.Local }) {
		a.sets = catalog.AddSettings(a.sets, u.Sets)
	}
}

// defaulted returns the test for the columns that a write may leave to their defaults.
func defaulted(q *scope.Query) func(*catalog.Column) bool {
	var given []*catalog.Column
	all := q.Write.GetMergeStmt() != nil || tree.Any(q.Write, func(n *pg.Node) bool { return n.GetSetToDefault() != nil })
	if insert := q.Write.GetInsertStmt(); insert == nil {
		return func(*catalog.Column) bool { return all }
	} else if width, known := insertWidth(q); known && insert.Override != pg.OverridingKind_OVERRIDING_USER_VALUE {
		given = insertColumns(q, width)
	}
	return func(c *catalog.Column) bool { return all || !slices.Contains(given, c) }
}

func (a *analysis) noteDefaults(r *catalog.Relation, applies func(*catalog.Column) bool) {
	for i := range r.Columns {
		if c := &r.Columns[i]; c.Default != "" && applies(c) {
			t := a.traits(defaultExpr(c))
			t.effects.Writes, t.effects.Clock = false, false // explicitDefault has dealt with these
			a.reach.addTraits(t)
		}
	}
	if r.Through != nil { // the view may hide columns
		a.noteDefaults(a.catalog.RelationByOID(r.OID), func(*catalog.Column) bool { return true })
	}
}

// noteHidden adds the checks of domains, and draws the conclusions.
func (a *analysis) noteHidden() {
	hidden := a.catalog.Hidden
	hidden.Stores = a.catalog.DomainsStore && a.mayCheckDomains()
	a.reach.Add(hidden)
	a.reach.footprint.Add(a.catalog.HiddenFootprint)
	a.reach.further = a.reach.further || len(a.catalog.HiddenFootprint) > 0
	a.asksTime = a.asksTime || a.reach.Clock
	if a.reach.Writes {
		a.effect = shardwire.RunsCode
	}
}

// reached returns the OIDs of all relations whose rows the statement may use.
func (a *analysis) reached(named []uint32) []uint32 {
	oids := slices.AppendSeq(slices.Clone(named), maps.Keys(a.reach.footprint))
	if a.reach.AnyTable {
		for _, r := range a.catalog.Relations() {
			oids = append(oids, r.OID)
		}
	}
	slices.Sort(oids)
	return slices.Compact(oids)
}

// tablesAccess returns what follows from the statement's reach alone.
func (a *analysis) tablesAccess() shardwire.Access {
	r := a.reach
	access := shardwire.Access{Proved: !r.Unbounded, Traceless: !r.Traces, NoCode: !r.Code, Draws: r.Draws, Recalls: r.Recalls, Folds: r.Folds}
	sets := map[catalog.Touch]*shardwire.Tables{
		catalog.Reads: &access.Reads, catalog.Writes: &access.Writes, catalog.Locks: &access.Locks, catalog.Refers: &access.Refers,
	}
	for oid, touch := range r.footprint {
		for way, tables := range sets {
			if touch&way != 0 {
				*tables |= a.roots(oid)
			}
		}
	}
	access.Lockless = !r.Holds && access.Locks == 0 && !r.AnyTable
	access.Shares = !r.Excludes && !r.AnyTable
	return access
}

// roots returns the tables at the top of a relation's tree. There are several if it inherits from several.
func (s source) roots(oid uint32) (tables shardwire.Tables) {
	r := s.catalog.RelationByOID(oid)
	if r == nil || r.Parent == 0 {
		return shardwire.Table(oid)
	}
	for _, parent := range r.OtherParents {
		tables |= s.roots(parent)
	}
	return tables | s.roots(r.Parent)
}

// access returns the statement's Access, and the row that it names.
func (a *analysis) access() (shardwire.Access, *Turn) {
	access := a.tablesAccess()
	access.Keys.All = a.roams() || !access.Proved
	for _, table := range a.bound.Tables {
		if table.Relation == nil { // a temporary table may have any default, and a system view any function
			access.Reads |= shardwire.UnknownTables
			access.Traceless = access.Traceless && !a.isTemporary(table.Table)
			access.Proved = access.Proved && !a.isTemporary(table.Table)
		}
	}
	for _, q := range a.bound.Queries {
		access.Skips = access.Skips || slices.ContainsFunc(q.Select.GetLockingClause(), func(n *pg.Node) bool {
			return n.GetLockingClause().WaitPolicy != pg.LockWaitPolicy_LockWaitBlock
		})
	}
	access.Blind = a.blind(a.bound) || a.node.GetInsertStmt() != nil && access.Proved && access.Reads == 0 && !a.traits(a.node).catalogs
	if lock := a.advisoryKey(); lock != nil {
		return access, lock
	}
	row := a.namedRow()
	access.Pointed = row != nil && access.Proved && a.staysOnRow(row)
	return access, row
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
		lock.Values = append(lock.Values, Key{Value: v, Column: shardkey.Type{OID: pgtype.Int8OID, Modifier: -1}})
	}
	return lock
}

// namedRow returns the one row that a statement reads without a lock, or locks for itself alone, if a unique key names it.
func (a *analysis) namedRow() *Turn {
	q := a.bound.Root
	table := q.Target
	if len(q.Sources) == 1 && q.Select != nil && !slices.ContainsFunc(q.Select.LockingClause, sharesOrSkips) {
		table = q.Sources[0]
	}
	// A row has other names by way of a partition, and a parent's key does not hold for its heirs.
	if table == nil || table.Relation == nil || table.Relation.Parent != 0 || table.Relation.HasHeirs() && !table.Relation.Partitioned ||
		q.Write.GetMergeStmt() != nil {
		return nil
	}
	return a.uniqueRow(table)
}

// uniqueRow returns the row of a table whose whole unique key the conditions give, or nil.
func (a *analysis) uniqueRow(table *scope.Source) *Turn {
	known := a.knownColumns(table)
	for i, unique := range table.Relation.Unique {
		h := fnv.New64a()
		h.Write(strconv.AppendUint(nil, uint64(table.Relation.OID), 10))
		row := &Turn{Seed: h.Sum64(), Unique: i}
		for _, name := range unique.Columns {
			if key, ok := known[name]; ok {
				row.Values = append(row.Values, key)
			}
		}
		if unique.Exact && len(row.Values) == len(unique.Columns) {
			return row
		}
	}
	return nil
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
	return r.Through == nil && !slices.ContainsFunc(r.Unique[row.Unique].Columns, func(name string) bool {
		return a.catalog.TriggersChange(r, name) || r.Columns[r.ColumnIndex(name)].Generated ||
			slices.ContainsFunc(assignments(write), func(set assignment) bool { return set.column == name })
	})
}
