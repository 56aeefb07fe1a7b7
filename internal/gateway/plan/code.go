package plan

import (
	"context"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// callingBlock returns a DO block as a Query if it needs the gateway while or after it runs, and else nil.
func (s source) callingBlock(ctx context.Context, code string, u catalog.Usage) (*Query, error) {
	changesKeys := !u.Dynamic && s.catalog.ChangesGlobalKeys(u.Footprint)
	if u.DDL || u.Reach != catalog.Unknown && !u.Calls && !u.Defers && !u.Turns && !changesKeys {
		return nil, nil
	}
	f, body, err := s.catalog.Block(ctx, code)
	if err != nil || f.Reach > catalog.ShardZero {
		return nil, err
	}
	q := s.codeQuery("DO", "DO "+sqltext.Literal(body), f)
	var t traits
	s.addFunction(&t, f)
	q.Whole.Route = physical.Route{First: t.shardZero || t.oids || s.catalog.HiddenOnZero, RatherFirst: true}
	q.Modifies, q.Sets = true, f.Sets
	return q, nil
}

// codeQuery returns a statement that does nothing but run some functions.
func (s source) codeQuery(command, sql string, functions ...*catalog.Function) *Query {
	a := &analysis{source: s}
	var t traits
	for _, f := range functions {
		s.addFunction(&t, f)
	}
	a.reach.addTraits(t)
	a.noteHidden()
	r := &a.reach
	q := &Query{
		Describe: sql, Command: command, Effect: shardwire.RunsCode, Access: a.tablesAccess(), Reached: a.reached(nil), Locks: shardwire.AllTables,
		Stores: r.Stores || r.WritesRows(r.footprint), Notifies: r.Notifies, AsksTime: true, AsksSession: true, textUse: textUse(r.Effects),
		SetsConstraints: r.SetsConstraints, ChangesGlobalKeys: a.leavesChecks(), Calls: r.Calls, Called: a.calledTables(), CodeWrites: a.writtenWithCalls(),
		Unread: r.Unread,
	}
	q.Access.Keys.All = true
	q.Whole = &physical.Step{SQL: sql, Verbatim: true, Conduct: physical.Conduct{Effect: q.Effect}}
	return q
}

// Sequel describes what the gateway does for a statement's writes besides running them.
func (q *Query) Sequel() (lines []string) {
	for _, w := range q.written {
		for _, line := range q.spread.source.catalog.Sequel(w, q.posts) {
			if !slices.Contains(lines, line) {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

// Posts reports whether a statement's code need not wait for its calls.
func (p *Plan) Posts() bool {
	switch s := p.Statement.(type) {
	case *Query:
		return s.posts
	case *CopyIn:
		return s.posts
	case *Explain:
		return s.Plan.Posts()
	}
	return false
}

// Calls reports whether a statement's code may call back to the gateway.
func (p *Plan) Calls() bool {
	switch s := p.Statement.(type) {
	case *Query:
		return s.Calls
	case *CopyIn:
		return s.Calls
	case *Explain:
		return s.Analyze && s.Plan.Calls()
	}
	return false
}

// IsProcedural reports whether a statement is CALL or DO.
func (p *Plan) IsProcedural() bool {
	switch s := p.Statement.(type) {
	case *Query:
		return s.Command == "CALL" || s.Command == "DO"
	case *DDL:
		return s.Tree.GetCallStmt() != nil || s.Tree.GetDoStmt() != nil
	}
	return false
}

// SkipsRows reports whether a statement that calls may leave out some of the rows that it is given, or update others in their place.
func (p *Plan) SkipsRows() bool {
	switch s := p.Statement.(type) {
	case *Query:
		return s.skipsRows
	case *CopyIn:
		return s.Counted != ""
	case *Explain:
		return s.Plan.SkipsRows()
	}
	return false
}

// countingRows returns CopyIn.Counted.
func (s source) countingRows() string {
	where := s.find(s.first(), "where")
	return s.sql[:where.End] + " sluice.admit_row(" + s.rest(s.next(where)) + "\n)"
}

func (a *analysis) calledTables() shardwire.Tables {
	return a.catalog.Tables(a.reach.footprint, catalog.CallReads|catalog.CallWrites)
}

func (a *analysis) writtenWithCalls() shardwire.Tables {
	if a.reach.AnyTable {
		return shardwire.AllTables
	}
	return a.catalog.Tables(a.reach.footprint, catalog.Writes|catalog.CallWrites)
}

// leavesChecks reports whether the gateway may have anything to check when the statement ends, or before the commit.
func (a *analysis) leavesChecks() bool {
	return a.reach.Calls || a.reach.Defers || a.reach.Turns || a.catalog.ChangesGlobalKeys(a.reach.footprint)
}

// ErrSeesOwnWrites is for a step that would see what the statement's code has written in an earlier one.
// PostgreSQL hides that by the command's number, and to a shard each step is a new command.
var ErrSeesOwnWrites = sqlerr.Unsupported("Call the function in a statement of its own.", "across shards, a statement cannot go on to read a table that its function writes")

// seenAsAtStart returns physical.Conduct.Sees.
func (a *analysis) seenAsAtStart() shardwire.Tables {
	tables, policies := a.catalog.Tables(a.traits(a.node).kept, catalog.Reads), a.newFootprint()
	for _, t := range a.bound.Tables {
		if t.Relation == nil {
			continue
		}
		if policies.addPolicies(t.Relation); t != t.Query.Target || t.Query.Write.GetInsertStmt() == nil {
			tables.Add(a.catalog.Roots(t.Relation.OID))
		}
	}
	for oid := range policies.used {
		tables.Add(a.catalog.Roots(oid))
	}
	return tables
}

// Fetching says when PostgreSQL runs those of a query's volatile functions that use tables or notify.
type Fetching byte

// They run whether or not rows are fetched, or when the first is, or for each as it is.
const (
	RunsAtOnce Fetching = iota
	RunsAtFirstRow
	RunsForEachRow
)

func (a *analysis) fetching() Fetching {
	s, root := a.node.GetSelectStmt(), a.bound.Root
	if s == nil || !a.reach.Code && !a.reach.Stores && !a.timesDraws || !tree.Any(a.node, a.isTimed) {
		return RunsAtOnce
	}
	forRows := false
	tree.Walk(a.node, func(n *pg.Node) bool {
		forRows = forRows || a.isTimed(n)
		// A function in FROM that takes no column runs to its end at once.
		return n.GetRangeFunction() == nil || tree.Any(n, func(arg *pg.Node) bool { return arg.GetColumnRef() != nil })
	})
	oneRow := s.FromClause == nil && s.ValuesLists == nil && !tree.IsSetOperation(s) || root.Aggregated() && s.GroupClause == nil
	// Only ORDER BY makes PostgreSQL leave functions until DISTINCT ON has sorted the rows.
	sortsAll := s.SortClause == nil && len(s.DistinctClause) > 0 && s.DistinctClause[0].GetNode() != nil
	if !forRows || sortsAll || rowLimit(root) <= 1 || oneRow && !a.returnsSets(s.TargetList) {
		return RunsAtFirstRow
	}
	return RunsForEachRow
}

// drawsForEachRow reports whether a query draws from a sequence as its rows are fetched, and does not ask for what it has drawn.
func (a *analysis) drawsForEachRow() bool {
	if !a.reach.Draws || a.reach.Recalls || a.modifies {
		return false
	}
	timed := *a
	timed.timesDraws = true
	return timed.fetching() == RunsForEachRow
}

// isTimedCall reports whether other statements can tell when a node is evaluated.
func (s source) isTimedCall(n *pg.Node) bool {
	call := n.GetFuncCall()
	if call == nil {
		return false
	}
	schema, name := tree.Name(call.Funcname)
	return slices.ContainsFunc(s.catalog.Candidates(s.path, schema, name, len(call.Args)), func(f *catalog.Function) bool {
		return f.Volatility == catalog.Volatile && (f.Stores || s.timesDraws && f.Draws || s.catalog.UsesTables(f.Footprint))
	})
}

// isTimed also finds the writing functions that a view or an operator hides.
func (s source) isTimed(n *pg.Node) bool {
	if name := n.GetRangeVar(); name != nil {
		r := s.catalog.Relation(s.path, name.Schemaname, name.Relname)
		if r == nil || r.Kind != catalog.View {
			return false
		}
		u := s.catalog.AnalyzeQuery(r)
		return u.Code && (u.Stores || u.WritesRows(u.SetOff))
	}
	return s.isTimedCall(n) || slices.ContainsFunc(routine.Operators(n), func(o routine.Name) bool {
		return slices.ContainsFunc(s.catalog.OperatorFunctions(s.path, o.Schema, o.Name), func(f *catalog.Function) bool { return f.Stores || f.WritesRows(f.Footprint) })
	})
}

// firingTriggers returns SET CONSTRAINTS as a statement that may fire any deferrable trigger, or nil if there is none.
func (s source) firingTriggers() *Query {
	var functions []*catalog.Function
	for _, r := range s.catalog.Relations() {
		for _, t := range r.Triggers {
			if f := s.catalog.FunctionByOID(t.Function); f != nil && t.Deferrable {
				functions = append(functions, f)
			}
		}
	}
	if functions == nil {
		return nil
	}
	q := s.codeQuery("SET CONSTRAINTS", s.sql, functions...)
	q.Access.Waits |= shardwire.Settles
	q.TriggersCall, q.Calls = q.Calls, q.Calls || s.catalog.Shards > 1
	q.Access.Refers, q.ChangesGlobalKeys = shardwire.AllTables, true
	if q.Access.Proved() && q.Access.Reads == "" {
		q.Access.Sight = shardwire.Blind
	}
	return q
}

// showOwnText has a query of functions' bodies give them without their calls. It reports whether that changed the query.
func showOwnText(node *pg.Node) (changed bool) {
	columns := map[string]bool{}
	tree.Each(node, func(v *pg.RangeVar) {
		columns[map[string]string{"pg_proc": "prosrc", "routines": "routine_definition"}[v.Relname]] = true
	})
	if delete(columns, ""); len(columns) == 0 {
		return false
	}
	tree.Each(node, func(q *pg.SelectStmt) {
		// ORDER BY must then have the very expressions of the list.
		if q.DistinctClause != nil && q.SortClause != nil {
			return
		}
		for _, item := range q.TargetList {
			target := item.GetResTarget()
			label := tree.ColumnName(target)
			tree.Walk(target, func(n *pg.Node) bool {
				if columns[columnName(n)] {
					n.Node, target.Name, changed = tree.Expr("sluice.own_text($1)", tree.Detach(n)).Node, label, true
					return false
				}
				return n.GetSelectStmt() == nil
			})
		}
	})
	return changed
}
