package plan

import (
	"context"
	"log/slog"
	"math"
	"runtime/debug"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// New plans one statement. Its errors are *sqlerr.Error.
func New(cat *catalog.Catalog, path catalog.Path, sql string) (*Plan, error) {
	return source{catalog: cat, path: path, sql: sql}.plan()
}

func (s source) plan() (*Plan, error) { return s.planIn(nil) }

func (s source) planIn(turn *seat) (_ *Plan, err error) {
	defer contain(&err)
	sql := s.sql
	s.params = sqltext.Params(sql)
	if s.params > math.MaxUint16 {
		return nil, sqlerr.New("42P02", "there is no parameter $%d", s.params)
	}
	if q, names := s.abridgedQuery(turn); q != nil {
		return s.newPlan(q, names), nil
	}
	if err := turn.take(sql); err != nil {
		return nil, err
	}
	statements, err := sqltext.Parse(sql)
	if err != nil {
		return nil, err
	}
	if len(statements) == 0 {
		return &Plan{SQL: sql, Statement: &Empty{}}, nil
	}
	if len(statements) > 1 {
		return nil, sqlerr.New("42601", "cannot insert multiple commands into a prepared statement")
	}
	if statements[0].Stmt.GetDoStmt() != nil {
		return s.planBlock(turn.context(), statements[0].Stmt)
	}
	names, oversees := bareNames(statements[0].Stmt), s.oversees(statements[0].Stmt)
	statement, err := s.classify(statements[0].Stmt)
	if err != nil {
		return nil, err
	}
	switch statement.(type) {
	case *Prepare, *DDL:
		s.params = 0 // any $n in them belongs to what they define
	}
	p := s.newPlan(statement, names)
	p.Oversees = oversees
	return p, nil
}

// contain turns a panic into an error. The planner walks trees that PostgreSQL has
// not checked yet, and an odd one must cost only its own statement.
func contain(err *error) {
	if cause := recover(); cause != nil {
		slog.Error("the planner failed", "cause", cause, "stack", string(debug.Stack()))
		*err = sqlerr.New(sqlerr.CodeInternal, "the planner failed: %v", cause)
	}
}

// source is a statement's text, and all else that its plan depends on.
type source struct {
	catalog *catalog.Catalog
	path    catalog.Path
	sql     string
	params  int
	// abridged, if it has lists, is what gets parsed. Their parameters then count among params.
	abridged abridgement
	// times, once the statement is settled, has the type of each of its clockTexts, or zero for one that is no time.
	times []uint32
	// casts is known once the statement is bound.
	casts casts
	// spreads says that the statement is being planned for several shards.
	spreads bool
	// callsFar says that it hands the functions that stay with a key to the gateway.
	callsFar bool
	// timesDraws says that drawing from a sequence counts among the calls that must wait for their rows to be fetched.
	timesDraws bool
	// numbersFirst and restricted are the Caller's.
	numbersFirst, restricted bool
}

func (s source) classify(node *pg.Node) (Statement, error) {
	switch n := node.Node.(type) {
	case *pg.Node_SelectStmt:
		if statement, err := s.specialSelect(node); statement != nil || err != nil {
			return statement, err
		}
		return s.query(node)
	case *pg.Node_InsertStmt, *pg.Node_UpdateStmt, *pg.Node_DeleteStmt, *pg.Node_MergeStmt:
		return s.query(node)
	case *pg.Node_CallStmt:
		if s.holdsDDL(n.CallStmt.Funccall) {
			return s.ddlWithCode(node)
		}
		return s.query(node)
	case *pg.Node_CopyStmt:
		return s.copy(n.CopyStmt)
	case *pg.Node_ExplainStmt:
		return s.explain(n.ExplainStmt)
	case *pg.Node_ConstraintsSetStmt:
		return s.setConstraints(n.ConstraintsSetStmt), nil
	case *pg.Node_TransactionStmt:
		return transaction(n.TransactionStmt)
	case *pg.Node_VariableSetStmt:
		return set(n.VariableSetStmt)
	case *pg.Node_VariableShowStmt:
		return &Show{strings.ToLower(n.VariableShowStmt.Name)}, nil
	case *pg.Node_DiscardStmt:
		return &Discard{strings.TrimPrefix(n.DiscardStmt.Target.String(), "DISCARD_")}, nil
	case *pg.Node_PrepareStmt:
		return s.prepare(n.PrepareStmt)
	case *pg.Node_ExecuteStmt:
		return s.execute(n.ExecuteStmt)
	case *pg.Node_DeallocateStmt:
		return &Deallocate{n.DeallocateStmt.Name}, nil
	case *pg.Node_DeclareCursorStmt:
		return s.declare(n.DeclareCursorStmt), nil
	case *pg.Node_FetchStmt:
		f := n.FetchStmt
		return &Fetch{f.Portalname, Direction(f.Direction - pg.FetchDirection_FETCH_FORWARD), f.HowMany, f.Ismove}, nil
	case *pg.Node_ClosePortalStmt:
		return &Close{n.ClosePortalStmt.Portalname}, nil
	case *pg.Node_ListenStmt:
		return &Listen{n.ListenStmt.Conditionname}, nil
	case *pg.Node_UnlistenStmt:
		return &Unlisten{n.UnlistenStmt.Conditionname}, nil
	case *pg.Node_NotifyStmt:
		return &Notify{n.NotifyStmt.Conditionname, n.NotifyStmt.Payload}, nil
	case *pg.Node_AlterTableStmt, *pg.Node_CreateStmt, *pg.Node_TruncateStmt:
		return s.ddlWithCode(node)
	}
	return &DDL{Tree: node}, nil
}

// planBlock plans DO. A long one takes seconds, so it ends with ctx.
func (s source) planBlock(ctx context.Context, node *pg.Node) (*Plan, error) {
	text := tree.BlockSource(node.GetDoStmt())
	code := routine.ReadUntil(ctx.Done(), text)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	u := s.catalog.AnalyzeCode(code)
	if u.Syntax != "" && u.Reach == catalog.Unknown && sqltext.Version() <= 17 { // a later grammar may take it
		return nil, sqlerr.New("42601", "%s", u.Syntax)
	}
	q, err := s.callingBlock(ctx, text, u)
	if err != nil {
		return nil, err
	}
	var statement Statement = q
	if q != nil {
		err = checkSettings(q.Sets)
	} else {
		s.params = 0 // any $n in it belongs to what it defines
		statement, err = &DDL{Tree: node, Sets: u.Sets, SetsConstraints: u.SetsConstraints, textUse: textUse(u.Effects)}, checkSettings(u.Sets)
	}
	if err != nil {
		return nil, err
	}
	return s.newPlan(statement, bareNamesIn(code)), nil
}

func (s source) explain(e *pg.ExplainStmt) (Statement, error) {
	// The statement starts after the options, which are in parentheses or are bare words.
	t := s.next(s.first())
	if inner := s.next(t); s.is(t, "(") && len(e.Options) > 0 && !s.is(inner, "(") {
		t = s.next(s.closing(t))
	}
	for s.is(t, "analyze") || s.is(t, "analyse") || s.is(t, "verbose") {
		t = s.next(t)
	}
	inner, err := New(s.catalog, s.path, s.sql[t.Start:])
	if err != nil {
		return nil, err
	}
	if _, ok := inner.Statement.(*Query); !ok {
		return nil, sqlerr.Unsupported("Explain the query itself.", "EXPLAIN takes only SELECT, INSERT, UPDATE, DELETE and MERGE on tables")
	}
	x := &Explain{Prefix: s.sql[:t.Start] + " ", Format: "text", Plan: inner}
	for _, option := range e.Options {
		switch o := option.GetDefElem(); o.Defname {
		case "analyze":
			x.Analyze = optionIsOn(o)
		case "format":
			x.Format = optionText(o)
		}
	}
	return x, nil
}
