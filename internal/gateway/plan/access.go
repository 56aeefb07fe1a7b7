package plan

import (
	"cmp"
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// reach is all that a statement sets off: its functions, and the defaults, checks, policies, triggers and cascades of its tables.
type reach struct {
	catalog.Effects
	footprint catalog.Footprint
	// indirect is the footprint without the statement's own searches.
	indirect catalog.Footprint
	// setOff is the part that comes from functions and cascades.
	setOff catalog.Footprint
	// further says that code or a cascade uses rows.
	further bool
	// searches says that any of it, or the statement itself, may read rows.
	searches bool
	// revisitsTemporary is as in traits.
	revisitsTemporary bool
	// besideRows are the absent tables of the code that distributed and reference tables run.
	besideRows catalog.AbsentTables
}

// mayRead reports whether something with these effects and that footprint may read rows.
func mayRead(effects catalog.Effects, footprint catalog.Footprint) bool {
	for _, touch := range footprint {
		if touch&catalog.Reads != 0 {
			return true
		}
	}
	return effects.AnyTable || effects.Unbounded && effects.Code
}

func (r *reach) addTraits(t traits) {
	r.Add(t.effects)
	r.NeedsAnswers = r.NeedsAnswers || t.effects.Calls // only triggers post
	r.footprint.Add(t.footprint)
	r.indirect.Add(t.footprint)
	r.setOff.Add(t.footprint)
	r.further = r.further || len(t.footprint) > 0 || t.catalogs
	r.searches = r.searches || t.catalogs
	r.revisitsTemporary = r.revisitsTemporary || t.revisitsTemporary
}

// noteCode takes in what the statement's functions and tables may do.
func (a *analysis) noteCode(t traits) {
	a.reach.addTraits(t)
	a.sets = t.sets
	for _, table := range a.bound.Tables {
		if table.Relation == nil {
			a.reach.searches = true
			continue
		}
		touch, kinds := touchOf(table)
		if table == a.unsearched {
			touch &^= catalog.Reads
		}
		if kinds != 0 {
			touch |= a.catalog.KeyTouch(table.Relation, writeOf(table.Query.Write))
		}
		a.noteUse(table.Relation, touch, kinds)
		if view := table.Relation.Through; view != nil {
			a.noteUse(view, catalog.Reads, 0)
		}
		if kinds != 0 {
			a.noteDefaults(table.Relation, defaulted(table.Query))
		}
	}
	a.reach.Stores = a.reach.Stores || a.reach.WritesRows(a.reach.footprint) // as a policy's function may
	a.noteHidden()
}

// mayCheckDomains reports whether a statement that writes no column can give a value the type of a user's domain.
func (a *analysis) mayCheckDomains() bool {
	if a.bound == nil { // COPY
		return true
	}
	// Such a column gives its type to a parameter or a constant, as in col @> $1, or takes it in json_populate_record.
	hasUsersType := func(table *scope.Source) bool {
		return a.isTemporary(table.Table) || table.Relation != nil && slices.ContainsFunc(table.Relation.Columns, func(c catalog.Column) bool { return a.catalog.TypeByOID(c.Type) != nil })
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
	case insert.GetOnConflictClause().GetWhereClause() != nil: // it locks the rows that it leaves as they are
		return catalog.Reads | catalog.Writes | catalog.Locks, writeKinds(q.Write)
	}
	return catalog.Reads | catalog.Writes, writeKinds(q.Write)
}

// noteUse takes in what a relation's triggers, policies and checks may do.
func (a *analysis) noteUse(r *catalog.Relation, touch catalog.Touch, kinds catalog.Write) {
	u := a.catalog.AnalyzeUse(r, touch, kinds)
	a.reach.Add(a.catalog.WithoutIdleCalls(u.Effects))
	if r.Spread() {
		a.reach.besideRows += u.Absent
	}
	a.reach.footprint.Add(u.Footprint)
	a.reach.setOff.Add(u.SetOff)
	if u.Further && kinds != 0 {
		a.reach.indirect.Add(a.catalog.AnalyzeUse(r, touch&^catalog.Reads, kinds).Footprint)
	} else if u.Further {
		a.reach.indirect.Add(u.Footprint)
	}
	a.reach.further = a.reach.further || u.Further
	if r.Kind != catalog.Reference || kinds == 0 || slices.ContainsFunc(u.Sets, func(s catalog.Setting) bool { return !s.Local }) {
		a.sets = catalog.AddSettings(a.sets, u.Sets)
	} else {
		a.setsOnCopies = catalog.AddSettings(a.setsOnCopies, u.Sets)
	}
}

// runsCodeFirst reports whether a write is a plain insert whose only locks across shards are on its rows' parents, and that has no AFTER trigger.
func (a *analysis) runsCodeFirst(root *scope.Query) bool {
	r, insert := root.Target.Relation, root.Write.GetInsertStmt()
	if insert == nil || insert.OnConflictClause != nil || r.Partitioned || r.Kind == catalog.View || len(r.GlobalKeys) > 0 || r.Parent != 0 {
		return false
	}
	const takesLocks = catalog.Writes | catalog.Locks | catalog.CallWrites
	return !a.reach.AnyTable && !a.reach.CallsAnything && a.catalog.Tables(a.reach.setOff, takesLocks) == "" &&
		a.catalog.Tables(a.reach.footprint, catalog.CallWrites) == "" &&
		!slices.ContainsFunc(r.Triggers, func(t catalog.Trigger) bool { return !t.Before && t.On&catalog.Insert != 0 }) &&
		!slices.ContainsFunc(a.bound.Queries, func(q *scope.Query) bool { return q != root && q.Target != nil })
}

// defaulted returns the test for the columns that a write may leave to their defaults.
func defaulted(q *scope.Query) func(*catalog.Column) bool {
	var given []*catalog.Column
	all := q.Write.GetMergeStmt() != nil || tree.Any(q.Write, func(n *pg.Node) bool { return n.GetSetToDefault() != nil })
	if insert := q.Write.GetInsertStmt(); insert == nil {
		return func(*catalog.Column) bool { return all }
	} else if width, known := insertWidth(q); known && !ignoresValues(insert) {
		given = insertColumns(q, width)
	}
	return func(c *catalog.Column) bool { return all || !slices.Contains(given, c) }
}

func (a *analysis) noteDefaults(r *catalog.Relation, applies func(*catalog.Column) bool) {
	for i := range r.Columns {
		if c := &r.Columns[i]; c.Default != "" && applies(c) {
			t := a.traits(a.defaultExpr(c))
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
	hidden.Rereads = false // or every read would need a branch
	hidden.Stores = a.catalog.DomainsStore && a.mayCheckDomains()
	a.reach.searches = a.reach.searches || mayRead(a.reach.Effects, a.reach.footprint) || mayRead(hidden, a.catalog.HiddenFootprint) && a.mayCheckDomains()
	a.reach.Add(hidden)
	a.reach.footprint.Add(a.catalog.HiddenFootprint)
	a.reach.indirect.Add(a.catalog.HiddenFootprint)
	a.reach.setOff.Add(a.catalog.HiddenFootprint)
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
	access := shardwire.Access{
		Code:      cmp.Or(shardwire.If(r.Folds, shardwire.Folds), shardwire.If(!r.Code, shardwire.NoCode)),
		Sequences: shardwire.If(r.Draws, shardwire.Draws) | shardwire.If(r.Recalls, shardwire.Recalls) | shardwire.If(r.RecallsShared, shardwire.Forgets),
		Waits:     shardwire.If(r.SetsConstraints, shardwire.Settles),
		Care:      shardwire.If(!r.Traces, shardwire.Traceless) | shardwire.If(r.Stores && r.Code, shardwire.Stores),
	}
	sets := map[catalog.Touch]*shardwire.Tables{
		catalog.Reads: &access.Reads, catalog.Writes: &access.Writes, catalog.Locks: &access.Locks, catalog.Refers: &access.Refers,
		catalog.Seizes: &access.Seizes, catalog.Removes: &access.Removes, catalog.Rekeys: &access.Rekeys,
	}
	for way, tables := range sets {
		*tables = a.catalog.Tables(r.footprint, way)
	}
	if !r.AnyTable {
		access.Direct = access.Reads.Without(a.catalog.Tables(r.indirect, catalog.Reads))
	}
	if !r.Code { // which would go on before the entries are written
		access.Seizes = a.catalog.SeizedOnOwnShard(r.footprint)
	}
	if r.Notifies {
		access.Writes.Add(shardwire.Notifications)
	}
	a.catalog.ClaimShedLocks(&access, r.Effects, r.footprint)
	access.Proof, access.Uses = r.proof(access.Locks), a.uses()
	access.Care |= shardwire.If(r.Code && access.Proved() && !r.Catches && !r.Calls, shardwire.Flat)
	return access
}

// proof takes the tables in which rows may be locked.
func (r *reach) proof(locks shardwire.Tables) shardwire.Proof {
	switch {
	case r.Excludes || r.AnyTable:
		return shardwire.Unproved
	case r.Holds:
		return shardwire.Shares
	case r.Unbounded:
		return unproved(locks)
	case r.further:
		return shardwire.Proved
	}
	return shardwire.Shallow
}

// unproved returns the Proof of a statement that may use more than it lists, and locks nothing but rows in these tables.
func unproved(locks shardwire.Tables) shardwire.Proof {
	if locks != "" {
		return shardwire.Shares
	}
	return shardwire.Lockless
}
