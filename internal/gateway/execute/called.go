package execute

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/calls"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// MaxCallDepth is how deep calls may nest.
const MaxCallDepth = 32

// serve runs a statement that part i has called for, as a client's would be, and returns the answer.
func (c *calling) serve(i int) (answer string, err error) {
	r, call := c.run, &c.stops[i].Call
	if r.env.depth == MaxCallDepth {
		return "", sqlerr.New(sqlerr.CodeLimit, "stored code may go at most %d statements deep across shards", MaxCallDepth)
	}
	env := r.env.forCaller(call)
	s, q, err := r.x.calledStatement(env, call)
	if err == nil {
		err = cmp.Or(c.check(call, q), c.handOverNotes(i, q))
	}
	if err == nil {
		env.caller.Triggers, env.caller.Foreign = call.Triggers, env.caller.Foreign || call.Triggers > 0 && c.asksDepth(call.SQL, q)
		env.deferring = r.session.deferring
		answer, err = c.runCalled(env, call, s, q)
		r.session.deferring = env.deferring
	}
	if errors.Is(err, txn.ErrStaleSchema) {
		return "", txn.RestartOutdated()
	}
	return answer, withoutPosition(err)
}

func (x *Executor) calledStatement(env *Env, call *shardwire.Call) (s Statement, q *plan.Query, err error) {
	path := env.Catalog.Path(call.Role, env.caller.Caller.Get("search_path"))
	sql := routine.ExpandRows(call.SQL, len(call.Types), func(n int) []string {
		return cmp.Or(env.Catalog.TypeByOID(env.Catalog.BaseType(call.Types[n])), &catalog.Type{}).FieldNames
	})
	if s.Plan, err = x.called.Plan(env.Context, env.Catalog, path, sql); err != nil {
		return s, nil, err
	}
	q, ok := s.Plan.Statement.(*plan.Query)
	if !ok || q.Sets != nil || q.SetsConstraints || q.Command == "SET CONSTRAINTS" || q.Command == "COPY" {
		return s, nil, sqlerr.Unsupported("Send it from the client.", "stored code that uses other shards cannot run this statement: %.80s", call.SQL)
	}
	values := make([][]byte, len(call.Values))
	for n, oid := range call.Types {
		if oid == pgtype.UnknownOID {
			oid = pgtype.TextOID
		}
		if oid == pgtype.RecordOID || oid == pgtype.RecordArrayOID {
			return s, nil, calls.ErrAnonymous
		}
		// A domain would check its value again, even a NULL.
		if s.ParamTypes = append(s.ParamTypes, oid); call.Values[n] != nil {
			values[n] = append([]byte{}, *call.Values[n]...)
		} else {
			s.ParamTypes[n] = env.Catalog.BaseType(oid)
		}
		if table, id, ok := routine.OwnTable(call.SQL, n, values[n]); ok {
			// A table that the catalog lacks is temporary, and so on shard 0.
			if r := env.Catalog.Relation(path, table.Schema, table.Name); r != nil {
				id = strconv.FormatUint(uint64(r.OID), 10)
			}
			s.ParamTypes[n], values[n] = pgtype.OIDOID, []byte(id)
		}
	}
	s.Bind = pgwire.AppendFormats(pgwire.AppendValues(pgwire.AppendFormats(nil, nil), values), nil)
	return s, q, nil
}

// check refuses what would not see, or do, what it would on one PostgreSQL.
func (c *calling) check(call *shardwire.Call, q *plan.Query) error {
	switch want := routine.Want(call.Want); {
	case call.Steady && (q.Command != "SELECT" || q.WritesInWith):
		return sqlerr.New(sqlerr.CodeUnsupported, "%s is not allowed in a non-volatile function", q.Command)
	case call.Steady && q.Access.NoCode() && q.Access.Locks != "":
		return sqlerr.New(sqlerr.CodeUnsupported, "SELECT FOR UPDATE is not allowed in a non-volatile function")
	case call.Steady && c.mayHaveWritten(q, true):
		return sqlerr.Unsupported("Declare the function VOLATILE, or call it in a statement of its own.",
			"across shards, a STABLE function cannot read a table that its statement writes")
	case want == routine.WantCursor && q.Fetching > plan.RunsAtOnce, want == routine.WantLoop && q.Fetching == plan.RunsForEachRow:
		return sqlerr.Unsupported("Call the function in the loop's body, or after FETCH. If it only reads, declare it STABLE.",
			"across shards, the query of this loop or cursor would run its volatile function too early")
	}
	return nil
}

// checkSight does for the writes of calls what the planner does for others. Which tables they reach is known only now.
func (e *execution) checkSight(step *physical.Step) error {
	if w := e.run.keyWrites; w != nil && step.Sees != "" && w.byCode.Meets(step.Sees) {
		return plan.ErrSeesOwnWrites
	}
	return nil
}

func (c *calling) asksDepth(sql string, q *plan.Query) bool {
	if !q.Modifies || q.Access.NoCode() {
		return c.run.env.Catalog.AsksDepth(sql, nil)
	}
	return c.run.env.Catalog.AsksDepth(sql, q.Reached)
}

// mayHaveWritten reports whether q may use a table that the batch's parts write or, if asked, that their calls have written.
func (c *calling) mayHaveWritten(q *plan.Query, byCalls bool) bool {
	written := c.parts[0].Access.Writes
	if byCalls {
		written = written.With(c.run.keyWrites.byCode)
	}
	return slices.ContainsFunc(q.Reached, func(oid uint32) bool { return written.Meets(c.run.env.Catalog.Roots(oid)) })
}

func (c *calling) runCalled(env *Env, call *shardwire.Call, s Statement, q *plan.Query) (string, error) {
	unnest, err := env.nesting.Nest(call.Steady)
	if err != nil {
		return "", err
	}
	defer unnest()
	r := c.run
	defer r.release(r.gathered)
	shape, err := r.x.shape(env, s.Plan, s.ParamTypes)
	if err != nil {
		return "", err
	}
	answer := calls.Answer{Want: routine.Want(call.Want), Command: q.Command, HasRows: shape.Row != nil, Columns: shape.Columns}
	if q.Command == "CALL" {
		if err := answer.ExpectOutputs(env.Catalog, env.Catalog.Path(call.Role, env.caller.Caller.Get("search_path")), call.SQL); err != nil {
			return "", err
		}
	}
	if err := env.checkSpelling(&answer); err != nil {
		return "", err
	}
	if answer.NeedsDeclarations() {
		if answer.Declarations, err = r.x.declarations(env, s, shape); err != nil {
			return "", err
		}
	}
	run := r.x.Start(env, []Statement{s}, false)
	count, err := c.readCalled(run, &answer, q)
	if r.keyWrites.byCode.Add(q.Access.Writes); run.keyWrites != nil {
		r.keyWrites.byCode.Add(run.keyWrites.byCode)
	}
	if err = cmp.Or(err, run.Close()); err != nil {
		return "", err
	}
	return answer.SQL(env.Catalog, count)
}

// declarations returns calls.Answer.Declarations, for which a shard is asked once.
func (x *Executor) declarations(env *Env, s Statement, shape *shape) ([][]byte, error) {
	if known := shape.declarations.Load(); known != nil {
		return *known, nil
	}
	sql, err := calls.DeclarationsSQL(describedSQL(s.Plan), len(shape.Columns))
	if err != nil {
		return nil, err
	}
	_, messages, err := x.askFirstOrStandIn(env, func(shard int) shardwire.Statement {
		return shardwire.Statement{SQL: sql, ParamTypes: typesOn(env.Catalog, shard, s.ParamTypes), Bind: s.Bind, Options: shardwire.Once}
	})
	if err != nil {
		return nil, err
	}
	var row [][]byte
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() == dataRow {
			row, _, _ = pgwire.CutValues(nil, m.Body())
		}
	}
	shape.declarations.Store(&row)
	return row, nil
}

// checkSpelling refuses rows that the code's settings would not let it read back as they were.
func (e *Env) checkSpelling(answer *calls.Answer) error {
	digits := e.Settings.Get("extra_float_digits")
	rounds := digits == "0" || strings.HasPrefix(digits, "-")
	for _, column := range answer.Columns {
		if answer.Wants() && (!writesISO(e.Settings) && e.Catalog.HoldsDates(column.Type) ||
			rounds && e.Catalog.Holds(column.Type, pgtype.Float4OID, pgtype.Float8OID, pgtype.Float4ArrayOID, pgtype.Float8ArrayOID)) {
			return sqlerr.Unsupported("RESET DateStyle and extra_float_digits.", "stored code cannot get these values from other shards under the present settings")
		}
	}
	return nil
}

// readCalled returns the count of the statement's tag.
func (c *calling) readCalled(run *Run, answer *calls.Answer, q *plan.Query) (count int64, err error) {
	var row [][]byte
	for answer.Reads() || q.Effect != shardwire.Reads || q.Calls {
		messages, last, err := run.Next()
		if last || err != nil {
			count, _ = tagCount(messages)
			return count, err
		}
		for m, rest := pgwire.Cut(messages); m != nil && err == nil; m, rest = pgwire.Cut(rest) {
			switch {
			case m.Type() == noticeResponse:
				err = c.kept.notices.add(m)
			case m.Type() != dataRow:
			case answer.Wants():
				row, _, _ = pgwire.CutValues(row[:0], m.Body())
				answer.Add(row)
				err = c.run.reserve(len(m))
			case !answer.Reads() && leavesTraces(q) && q.Locking > 1:
				err = sqlerr.Unsupported("Use PERFORM, or select one row.", "across shards, a query in stored code would call a writing function for rows that it does not need")
			}
		}
		if err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// leavesTraces reports whether a query's functions write, notify or take advisory locks.
func leavesTraces(q *plan.Query) bool {
	return q.Modifies || q.Stores || !q.Access.Lockless() && q.Access.Locks == ""
}

// forCaller returns the Env of a call's statement, which has the role and settings of the code.
func (e *Env) forCaller(call *shardwire.Call) *Env {
	env := *e
	if env.depth++; e.caller == nil {
		env.sessionSettings = e.Settings
	}
	own := map[string]string{}
	for list := call.Settings; len(list) > 1; list = list[2:] {
		own[list[0]] = list[1]
	}
	own["role"] = call.Role
	defaults := map[string]string{"role": e.Role, "search_path": catalog.DefaultSearchPath}
	env.caller, env.Sent = &caller{transaction: onShards{e.nesting}, env: &env}, nil
	env.txn = env.caller
	for _, name := range slices.Sorted(maps.Keys(own)) {
		env.caller.Caller += shardwire.Settings(name + "\x00" + own[name] + "\x00")
		session, known := env.sessionSettings.Lookup(name)
		if !known {
			session = defaults[name]
		}
		env.caller.Foreign = env.caller.Foreign || own[name] != session
		env.caller.traces = env.caller.traces || own[name] != session && strings.Contains(name, ".")
	}
	env.Settings = env.caller.Caller + env.sessionSettings // the first of a name counts
	return &env
}

// caller is the code that has called for a statement. It stands in for that statement's transaction.
type caller struct {
	transaction
	env *Env
	shardwire.Nesting
	// traces says that it has a custom setting of its own, whose name a backend never forgets.
	traces bool
}

// send gives a batch's statements the caller's role and settings.
func (c *caller) send(b txn.Batch) (answers, error) {
	b.Statements, b.Followed = slices.Clone(b.Statements), true
	for i := range b.Statements {
		s := &b.Statements[i].Statement
		isOwn := s.Options&(shardwire.Privileged|shardwire.Heard) == shardwire.Privileged && s.Access.NoCode()
		if s.Resumes() || isOwn {
			continue
		}
		n := renest(s)
		n.Caller, n.Foreign, n.Triggers = c.Caller, c.Foreign, c.Triggers
		s.Access.Care &^= shardwire.If(c.traces, shardwire.Traceless)
	}
	if c.Foreign && b.Times.Transaction == 0 {
		b.Times = c.env.Times(true)
	}
	return c.transaction.send(b)
}
