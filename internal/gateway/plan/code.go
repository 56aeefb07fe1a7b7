package plan

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// callingBlock returns a DO block as a Query if it needs the gateway while or after it runs, and else nil.
func (s source) callingBlock(code string, u catalog.Usage) *Query {
	if u.DDL || u.Reach != catalog.Unknown && !u.Calls && !u.Defers {
		return nil
	}
	f, body := s.catalog.Block(code)
	if f.Reach > catalog.ShardZero {
		return nil
	}
	q := s.codeQuery("DO", "DO "+sqltext.Literal(body), f)
	q.Whole.Route.First, q.Modifies, q.Sets = true, true, f.Sets
	return q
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
		SetsConstraints: r.SetsConstraints, ChangesGlobalKeys: a.leavesChecks(), Calls: r.Calls,
	}
	q.Access.Keys.All = true
	q.Whole = &physical.Step{SQL: sql, Verbatim: true, Conduct: physical.Conduct{Effect: q.Effect}}
	return q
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

// leavesChecks reports whether the gateway may have anything to check when the statement ends, or before the commit.
func (a *analysis) leavesChecks() bool {
	return a.reach.Calls || a.reach.Defers || a.catalog.ChangesGlobalKeys(a.reach.footprint)
}

// readsWhatItsCallsWrite reports whether a later step could see the writes of a function in WITH, which PostgreSQL's snapshot hides.
func (a *analysis) readsWhatItsCallsWrite() bool {
	return a.reach.Calls && tree.Any(a.node, func(n *pg.Node) bool {
		if n.GetCommonTableExpr() == nil {
			return false
		}
		used := a.traits(n).footprint
		return slices.ContainsFunc(a.bound.Tables, func(t *scope.Source) bool { return t.Relation != nil && used[t.Relation.OID]&catalog.CallWrites != 0 })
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
