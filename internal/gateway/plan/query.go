package plan

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/exchange"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// analysis is a query or write that has passed the checks common to all ways of running it.
type analysis struct {
	source
	node  *pg.Node
	bound *scope.Statement
	views []scope.View
	// exposed has those that no step may name.
	exposed []*catalog.Relation
	// extra are the parameters after the client's.
	extra []physical.Arg
	// rewritten says that node no longer matches the text, and foreign that shards cannot even describe the text.
	rewritten, foreign bool
	// leavesNumbers says that an INSERT of several rows leaves a column to its sequence.
	leavesNumbers bool
	// defaultSeesRows says that it leaves one to a function that sees the rows before its own.
	defaultSeesRows bool
	// placesRows says that an INSERT leaves the shard key to a trigger.
	placesRows bool
	// bodyCheck is set if a function's query has taken its place. It needs the rights to both, and runs nothing.
	bodyCheck string
	// assignsParam says that a parameter needs an assignment for which no cast can stand in, and so a known type.
	assignsParam bool
	// filled are the rights that it takes to spell out defaults, in tables that have grants on columns.
	filled []physical.Right
	// sets are the settings that its code may change, and setsOnCopies those that a reference table's may, on every shard alike.
	sets, setsOnCopies []catalog.Setting
	reach              reach
	// arbitrated are the columns that decide whether an inserted row conflicts in a global key.
	arbitrated []*catalog.Column
	// unsearched, unless nil, is a table that reach does not count as read by the statement itself.
	unsearched *scope.Source
	// clockTexts are the constants that may be times, until the statement is settled.
	clockTexts         []*pg.A_Const
	effect             shardwire.Effect
	modifies, asksTime bool
	// recallsShared says that it cannot run as it is; see ErrRecalls.
	recallsShared bool
}

func (s source) analyze(node *pg.Node) (*analysis, error) {
	a := &analysis{source: s, node: node}
	tree.ShareSources(node)
	var err error
	if a.rewritten, err = a.supplyBody(node); err != nil {
		return nil, err
	}
	a.rewritten = a.supply(node) || a.rewritten
	a.rewritten = a.sumEstimates(node) || a.rewritten
	a.rewritten = a.hideTurnTriggers(node) || a.rewritten
	a.rewritten = showOwnText(node) || a.rewritten
	if a.bound, err = a.bind(node); err != nil {
		return nil, err
	}
	a.views, a.casts = a.bound.Views, s.findCasts(a.bound)
	nows := a.supplyClockTexts(node)
	if a.views != nil && a.supply(node) || nows {
		a.rewritten = true
		a.keepClockViews()
		if a.bound, err = a.bind(node); err != nil {
			return nil, err
		}
	}
	for _, q := range a.bound.Queries {
		if q.Select.GetLockingClause() != nil {
			a.effect = max(a.effect, shardwire.Writes)
		}
		if q.Target != nil {
			if err := a.prepareWrite(q); err != nil {
				return nil, err
			}
		}
	}
	if a.modifies && a.rewritten {
		if a.bound, err = a.bind(node); err != nil {
			return nil, err
		}
	}
	a.callsFar = a.callsFar || tree.Any(node, a.needsCall) && a.canCallFar()
	if a.rewritten = a.rewritten || a.callsFar; a.callsFar && !a.canCallFar() {
		return nil, errKeyedCall
	} else if a.callsFar {
		a.exposeFarCalls()
	}
	t := a.traits(node)
	if t.writes || node.GetCallStmt() != nil {
		a.effect, a.modifies = shardwire.RunsCode, a.modifies || t.userCode
	}
	a.noteCode(t)
	a.asksTime = a.asksTime || a.reach.Session || tree.Any(node, a.mayCastToTime)
	if t.refusal == nil && t.keyed != nil {
		t.refusal = a.checkKeyCollations()
	}
	if a.recallsShared = errors.Is(t.refusal, ErrRecalls); t.refusal != nil && !a.recallsShared {
		return nil, t.refusal
	}
	if err := cmp.Or(a.checkTemporaryInCode(), a.catalog.CheckAlike(a.reach.footprint)); err != nil {
		return nil, err
	}
	if tree.Any(node, func(n *pg.Node) bool { return n.GetCurrentOfExpr() != nil }) {
		return nil, sqlerr.Unsupported("Name the row by its primary key.", "WHERE CURRENT OF is not supported")
	}
	return a, a.checkTables()
}

// keepClockViews lets restoreViews recognise the views that were supplied with nothing but the time, which shards can be told.
func (a *analysis) keepClockViews() {
	for i, v := range a.views {
		if definition := tree.Clone(v.Definition); !tree.Any(definition, a.castsClockText) && a.supply(definition) && a.onlyTime(definition) {
			a.views[i].Definition, a.asksTime = definition, true
		}
	}
}

// onlyTime reports whether all parameters in an expression stand for the transaction's or the statement's time.
func (a *analysis) onlyTime(expr *pg.Node) bool {
	return !tree.Any(expr, func(n *pg.Node) bool {
		p := n.GetParamRef()
		return p != nil && a.arg(int(p.Number)).Source != physical.TransactionTime && a.arg(int(p.Number)).Source != physical.StatementTime
	})
}

func (s source) bind(node *pg.Node) (*scope.Statement, error) {
	return scope.Bind(s.catalog, s.path, node)
}

func (s source) query(node *pg.Node) (*Query, error) {
	a, err := s.analyze(node)
	if err != nil {
		return nil, err
	}
	q := &Query{Describe: s.sql, Command: command(node), Effect: a.effect, Modifies: a.modifies, Stores: a.reach.Stores, Notifies: a.reach.Notifies, Relations: a.relations()}
	q.spread.source, q.NeedsLiterals = s, slices.ContainsFunc(a.bound.Tables, s.storesLiterals)
	q.Locks, q.AsksTime, q.Reached, q.Unsettled = a.locks(), a.asksTime, a.reached(q.Relations), a.unsettled()
	q.posts = a.orderNotifications(q.Reached)
	q.Access, q.Row = a.access()
	q.ChangesGlobalKeys, q.Calls, q.CallsSteadily = a.leavesChecks(), a.reach.Calls, a.reach.CallsSteadily
	if a.reach.Code {
		t := a.traits(node)
		q.readsByKey = t.keyed != nil && !t.effects.Stores && !t.effects.WritesRows(t.footprint)
	}
	q.Called, q.CodeWrites = a.calledTables(), a.writtenWithCalls()
	q.Access.Named, q.Seized, q.Freed = a.namedKeys()
	q.Parents, q.Advisory = a.namedParents(), a.transactionLock()
	q.Rereads, q.StoresEarly, q.Unread = a.reach.Rereads && a.effect == shardwire.Reads, a.reach.StoresEarly, a.reach.Unread
	q.textUse, q.TakesCursor, q.Signals = textUse(a.reach.Effects), a.reach.TakesCursor, a.reach.Signals
	if q.Calls {
		q.Preludes = a.preludes()
	}
	q.AsksPosition, q.Draw, q.recallsShared = a.reach.Position, a.loneDraw(), a.recallsShared
	q.AsksSession, q.Basis, q.TimeParams = a.reach.Session, a.basis(), a.timeParams()
	if root := a.bound.Root; root != nil && root.Target != nil && root.Target.Relation != nil {
		q.Target = a.change(root)
		q.CodeFirst = a.runsCodeFirst(root)
	}
	for _, table := range a.bound.Tables {
		if q.ChangesGlobalKeys && table == table.Query.Target && table.Relation != nil {
			q.written = append(q.written, a.written(table))
		}
	}
	if q.ChangesGlobalKeys && a.bound.Root != nil {
		for _, write := range exchange.Writes(a.bound) {
			q.Targets = append(q.Targets, a.change(write))
		}
		if err := a.catalog.CheckWritesInTurn(q.Targets); err != nil {
			return nil, err
		}
	}
	q.WritesInWith = q.Command == "SELECT" && slices.ContainsFunc(a.bound.Queries, func(q *scope.Query) bool { return q.Target != nil })
	if q.ObjectParams, err = a.objectParams(); err != nil {
		return nil, err
	}
	if a.foreign {
		if q.Describe, err = a.describable(); err != nil {
			return nil, err
		}
	}
	route := a.route(a.bound)
	q.Whole = &physical.Step{SQL: s.sql, Verbatim: true}
	if a.joinCommit(node) || a.rewritten {
		if q.Whole, err = a.print(node); err != nil {
			return nil, err
		}
	}
	if q.Spreads, err = a.mustSpread(); err != nil {
		return nil, err
	}
	q.Merges = slices.ContainsFunc(a.bound.Queries, func(q *scope.Query) bool { return q.Write.GetMergeStmt() != nil })
	q.Whole.Route, q.Whole.Effect, q.Whole.Blind = route, a.effect, q.Access.Blind()
	if q.arbitrates = a.arbitrated != nil; route.All && !q.Spreads && len(a.catalog.TableKeys()) > 0 {
		q.Lookup = a.lookup()
	}
	q.Turn, q.Split, q.writesIdentity = a.turn(), a.split(q.Whole), a.writesIdentity()
	if q.Split != nil && (q.Spreads || a.leavesNumbers || a.needsRowOrder(a.bound.Root) || a.seesAllRows(a.bound.Root) || q.Split.Skips && a.catalog.ActsOnce(q.Reached)) {
		q.Split = nil
	}
	if !a.modifies && locksRows(a.bound.Root) {
		if q.Locking = max(1, rowLimit(a.bound.Root)); q.Turn != nil {
			q.Locking = 1
		}
	} else if a.writesForEachRow() {
		q.Locking = a.writingRows(route)
	}
	q.Fetching, q.skipsRows = a.fetching(), q.Calls && tree.Any(node, func(n *pg.Node) bool { return n.GetInsertStmt().GetOnConflictClause() != nil })
	q.DrawsLate = q.Row == nil && a.drawsForEachRow()
	if q.Sets, q.SetsOnCopies = catalog.AddSettings(a.sets, a.setsOnCopies), a.setsOnCopies != nil; q.Sets != nil {
		q.Split = nil
	}
	if a.setsConstraintsMidway() || a.callsFar {
		q.Split = nil
	}
	q.SetsConstraints, q.LocksForSession = a.reach.SetsConstraints, a.callsFar && tree.Any(node, isSessionLock)
	if q.SetsConstraints && len(a.reach.footprint) == 0 {
		q.Access.Refers, q.Access.Keys.All = shardwire.AllTables, true // as for the statement itself
	}
	return q, checkSettings(q.Sets)
}

// mustSpread reports whether a statement needs a Program even if all its rows are on one shard.
func (a *analysis) mustSpread() (bool, error) {
	if everywhere, err := a.checkReferenceLocks(); everywhere || err != nil {
		return everywhere, err
	}
	return a.arbitrated != nil || a.placesRows || a.bodyCheck != "" || a.filled != nil || a.assignsParam || slices.ContainsFunc(a.bound.Tables, a.locksCopies) || a.rewritten && a.takesViewsApart(a.node), nil
}

func (a *analysis) roams() bool {
	return a.traits(a.node).keyed != nil || slices.ContainsFunc(a.bound.Tables, func(t *scope.Source) bool {
		return t.Relation != nil && (t.Relation.ReadsRoam || t.Relation.WritesRoam && t == t.Query.Target)
	})
}

func (a *analysis) locks() (tables shardwire.Tables) {
	if a.effect != shardwire.Reads && a.roams() {
		return shardwire.AllTables
	}
	for _, t := range a.bound.Tables {
		if t.Key() != nil && (t.Locked || t == t.Query.Target && t.Query.Write.GetInsertStmt() == nil) {
			tables.Add(shardwire.Table(a.root(t.Relation).OID))
		}
	}
	return tables
}

// storesLiterals reports whether a table is the target of a write that may tell a quoted literal from a parameter.
func (s source) storesLiterals(table *scope.Source) bool {
	if table != table.Query.Target {
		return false
	}
	if table.Relation == nil {
		return true
	}
	write := table.Query.Write
	sets := assignments(write)
	return slices.ContainsFunc(table.Relation.Columns, func(c catalog.Column) bool {
		if c.Base.OID == pgtype.IntervalOID && c.Base.Modifier >= 0 {
			return true
		}
		if c.Type < catalog.FirstUserOID && c.Type != pgtype.IntervalArrayOID {
			return false
		}
		// A part of such a column may be an interval or a domain. A domain checks a parameter even if no row gets it.
		return slices.ContainsFunc(write.GetInsertStmt().GetCols(), func(n *pg.Node) bool { return n.GetResTarget().Name == c.Name && n.GetResTarget().Indirection != nil }) ||
			slices.ContainsFunc(sets, func(set assignment) bool {
				return set.column == c.Name && (set.value == nil || c.Type != c.Base.OID && set.value.GetParamRef() != nil)
			})
	})
}

func command(node *pg.Node) string {
	switch node.Node.(type) {
	case *pg.Node_InsertStmt:
		return "INSERT"
	case *pg.Node_UpdateStmt:
		return "UPDATE"
	case *pg.Node_DeleteStmt:
		return "DELETE"
	case *pg.Node_MergeStmt:
		return "MERGE"
	case *pg.Node_CallStmt:
		return "CALL"
	}
	return "SELECT"
}

func (a *analysis) relations() []uint32 {
	var oids []uint32
	for _, t := range a.bound.Tables {
		if t.Relation != nil && t.Relation != catalog.Sizes {
			oids = append(oids, t.Relation.OID)
		}
		if t.Relation != nil && t.Relation.Through != nil {
			oids = append(oids, t.Relation.Through.OID)
		}
	}
	for _, v := range a.views {
		oids = append(oids, v.Relation.OID)
	}
	slices.Sort(oids)
	return slices.Compact(oids)
}

// joinCommit makes a query that needs it take a transaction id, so that its shard takes
// part in the commit. It reports whether it changed the query.
func (a *analysis) joinCommit(node *pg.Node) bool {
	s := node.GetSelectStmt()
	if s == nil || !a.traits(node).joinsCommit {
		return false
	}
	if tree.IsSetOperation(s) || s.ValuesLists != nil {
		tree.Replace(s, tree.Query([]*pg.Node{tree.Target("", tree.Star("sluice_all"))}, tree.Subquery(s, "sluice_all")))
	}
	s.WhereClause = tree.And(s.WhereClause, tree.Expr("pg_catalog.pg_current_xact_id() IS NOT NULL"))
	return true
}

// describable returns the statement with NULL in place of each value that the gateway supplies.
func (a *analysis) describable() (string, error) {
	node := tree.Clone(a.node)
	tree.Walk(node, func(n *pg.Node) bool {
		if int(n.GetParamRef().GetNumber()) > a.params {
			n.Node = tree.Expr("NULL").Node
		}
		return true
	})
	a.restoreViews(node)
	sql, err := tree.Print(node)
	return a.unabridge(sql), err
}

// print turns a tree into a step with its own parameters.
func (a *analysis) print(node *pg.Node) (*physical.Step, error) {
	node = tree.Clone(node)
	a.restoreViews(node)
	return a.step(node)
}

// step is print for a tree whose views have been dealt with.
func (a *analysis) step(node *pg.Node) (_ *physical.Step, err error) {
	if err := a.checkTemporaryTypes(node); err != nil {
		return nil, err
	}
	if a.callsFar {
		if node, err = a.withFarCalls(node); err != nil {
			return nil, err
		}
	}
	sql, err := tree.Print(node)
	if err != nil {
		return nil, err
	}
	if strings.Contains(sql, catalog.HiddenKey) {
		return nil, sqlerr.Unsupported("Write to the table itself.", "across shards, this write needs the shard key that its view leaves out")
	}
	t := newTemplate(a.unabridge(sql), a.arg)
	var b statementBuilder
	if token := (physical.Arg{Source: physical.Token}); slices.Contains(t.params, token) {
		for _, arg := range t.params {
			if arg != token {
				b.number(arg)
			}
		}
	}
	b.add(t)
	return &physical.Step{SQL: string(b.sql), Args: b.args}, nil
}
