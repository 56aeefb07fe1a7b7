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
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// MaxCallDepth is how deep calls may nest.
const MaxCallDepth = 32

// serve runs what part i has called for, and returns the answer. The text of EXECUTE may have any number of statements, and the last answers.
func (c *calling) serve(i int) (answer string, err error) {
	call := c.stops[i].Call
	if err := checkStrings(&call); err != nil {
		return "", err
	}
	script, want := sqltext.Split(call.SQL), routine.Want(call.Want)
	if want == routine.WantSpelling {
		return calls.SpellingSQL(c.run.env.Catalog, call.Types)
	}
	if script.Empty() {
		return (&calls.Answer{Want: want}).SQL(c.run.env.Catalog, 0)
	}
	if script.Rest().Empty() {
		return c.serveOne(i, &call)
	}
	if err := calls.CheckScript(want, call.SQL); err != nil {
		return "", withoutPosition(err)
	}
	for ; err == nil && !script.Empty(); script = script.Rest() {
		if call.SQL, call.Want = script.First.Text, string(routine.WantCount); script.Rest().Empty() {
			call.Want = string(want)
		}
		answer, err = c.serveOne(i, &call)
	}
	return answer, err
}

// checkStrings refuses a text that the shards would not read as the gateway does. They would run SQL that it has never seen.
func checkStrings(call *shardwire.Call) error {
	for list := call.Settings; len(list) > 1; list = list[2:] {
		if list[0] == "standard_conforming_strings" && list[1] != "on" && sqltext.HasPlainBackslash(call.SQL) {
			return sqlerr.Unsupported("Write the string as E'...'.", "across shards, a string cannot have a backslash while standard_conforming_strings is off")
		}
	}
	return nil
}

// serveOne runs a statement as a client's would be.
func (c *calling) serveOne(i int, call *shardwire.Call) (answer string, err error) {
	r := c.run
	if r.env.depth == MaxCallDepth {
		return "", sqlerr.New(sqlerr.CodeLimit, "stored code may go at most %d statements deep across shards", MaxCallDepth)
	}
	env := r.env.forCaller(call)
	if call, err = c.transitions.Give(env.Catalog, env.callersPath(), c.parts[i].Shard, *call); err != nil {
		return "", err
	}
	s, q, err := r.x.calledStatement(env, call)
	if s.Plan != nil && s.Plan.IsFar() { // the other locks of stored code are its backend's
		if lock, ok := s.Plan.Statement.(*plan.AdvisoryLock); ok {
			return c.serveLock(env, call, lock)
		}
	}
	if err == nil {
		err = r.x.checkNames(env, s)
	}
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

// spellOut returns a call's statement with what only the caller's search path and the types of its parameters tell.
func (e *Env) spellOut(call *shardwire.Call) string {
	return routine.ExpandRows(routine.SettleNames(call.SQL, confine.NamesOn(e.Catalog, e.callersPath())), len(call.Types), func(n int) []string {
		return cmp.Or(e.Catalog.TypeByOID(e.Catalog.BaseType(call.Types[n])), &catalog.Type{}).FieldNames
	})
}

func (x *Executor) calledStatement(env *Env, call *shardwire.Call) (s Statement, q *plan.Query, err error) {
	path := env.callersPath()
	sql := env.spellOut(call)
	if s.Plan, err = x.called.Plan(env.Context, env.Catalog, path, sql); err != nil {
		return s, nil, err
	}
	q, ok := s.Plan.Statement.(*plan.Query)
	if want := routine.Want(call.Want); ok && (want == routine.WantInto || want == routine.WantFirst) && q.Locking > 1 {
		if first := plan.FirstRow(sql, actsForEachRow(q) && q.Postpone() == nil); first != "" {
			if s.Plan, err = x.called.Plan(env.Context, env.Catalog, path, first); err != nil {
				return s, nil, err
			}
			q, ok = s.Plan.Statement.(*plan.Query)
		}
	}
	if explain, explains := s.Plan.Statement.(*plan.Explain); explains && !explain.Analyze {
		q, ok = &plan.Query{Command: "EXPLAIN"}, true
	}
	if !ok || q.Sets != nil || q.LocksForSession || q.SetsConstraints || q.Command == "SET CONSTRAINTS" || q.Command == "COPY" {
		return s, nil, errNotCallable(call)
	}
	values := make([][]byte, len(call.Values))
	for n, oid := range call.Types {
		if oid == pgtype.UnknownOID {
			oid = pgtype.TextOID
		}
		if oid == pgtype.RecordOID || oid == pgtype.RecordArrayOID {
			return s, nil, calls.ErrAnonymous
		}
		if s.ParamTypes = append(s.ParamTypes, oid); call.Values[n] != nil {
			values[n] = append([]byte{}, *call.Values[n]...)
		}
		// A domain would check its value again, even a NULL.
		if values[n] == nil || !env.Catalog.IsSettled(oid) {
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

func errNotCallable(call *shardwire.Call) error {
	return sqlerr.Unsupported("Send it from the client.", "stored code that uses other shards cannot run this statement: %.80s", call.SQL)
}

// check refuses what would not see, or do, what it would on one PostgreSQL.
func (c *calling) check(call *shardwire.Call, q *plan.Query) error {
	switch {
	case call.Steady && (q.Command != "SELECT" || q.WritesInWith):
		return sqlerr.New(sqlerr.CodeUnsupported, "%s is not allowed in a non-volatile function", q.Command)
	case call.Steady && q.Access.NoCode() && q.Access.Locks != "":
		return sqlerr.New(sqlerr.CodeUnsupported, "SELECT FOR UPDATE is not allowed in a non-volatile function")
	case call.Steady && c.mayHaveWritten(q, true):
		return sqlerr.Unsupported("Declare the function VOLATILE, or call it in a statement of its own.",
			"across shards, a STABLE function cannot read a table that its statement writes")
	}
	return nil
}

// checkSight does for the writes of calls what the planner does for others. Which tables they reach is known only now.
func (e *execution) checkSight(step *physical.Step) error {
	if w := e.run.keyWrites; w != nil && e.exchanges == nil && step.Sees != "" && w.byCode.Meets(step.Sees) {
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
	written := c.writes
	if byCalls {
		written = written.With(c.run.keyWrites.byCode)
	}
	return slices.ContainsFunc(q.Reached, func(oid uint32) bool { return written.Meets(c.run.env.Catalog.Roots(oid)) })
}

func (c *calling) runCalled(env *Env, call *shardwire.Call, s Statement, q *plan.Query) (sql string, err error) {
	unnest, err := env.nesting.Nest(call.Steady)
	if err != nil {
		return "", err
	}
	defer unnest()
	r := c.run
	defer r.release(r.gathered)
	answer, err := r.x.expectAnswer(env, call, s, q)
	if err != nil {
		return "", err
	}
	p, err := c.pace(env, call, answer, s, q)
	if err != nil {
		return "", err
	}
	rows := answer
	if p != nil {
		early := *call
		early.SQL = p.rows
		if s.Plan, err = r.x.called.Plan(env.Context, env.Catalog, env.callersPath(), early.SQL); err != nil {
			return "", err
		}
		q = s.Plan.Statement.(*plan.Query)
		if rows, err = r.x.expectAnswer(env, &early, s, q); err != nil {
			return "", err
		}
	}
	if sql, err = c.fill(env, s, q, rows); err == nil && p != nil {
		sql, err = p.answer(rows, sql)
	}
	if answer.Want == routine.WantEach {
		sql = calls.Counted(sql, rows.Kept())
	}
	return sql, err
}

// expectAnswer returns an answer that has all but its rows.
func (x *Executor) expectAnswer(env *Env, call *shardwire.Call, s Statement, q *plan.Query) (*calls.Answer, error) {
	shape, err := x.shape(env, s.Plan, s.ParamTypes)
	if err != nil {
		return nil, err
	}
	answer := &calls.Answer{Want: routine.Want(call.Want), Command: q.Command, HasRows: shape.Row != nil, Columns: shape.Columns}
	if q.Command == "CALL" {
		err = answer.ExpectOutputs(env.Catalog, env.callersPath(), call.SQL)
	} else if q.Command != "EXPLAIN" && answer.NeedsDeclarations(env.Catalog) {
		answer.Declarations, err = x.declarations(env, s, shape)
	}
	return answer, err
}

// fill runs a statement, and returns its answer's SQL.
func (c *calling) fill(env *Env, s Statement, q *plan.Query, answer *calls.Answer) (string, error) {
	r, digits := c.run, env.Settings.Get("extra_float_digits")
	formats, err := answer.ChooseFormats(env.Catalog, !writesISO(env.Settings), digits == "0" || strings.HasPrefix(digits, "-"))
	if err != nil {
		return "", err
	}
	if answer.IsInexact(env.Catalog) && q.Command != "EXPLAIN" {
		sql, err := plan.ExactRows(env.Catalog, s.Plan.SQL, answer.Columns)
		if err != nil {
			return "", err
		}
		if s.Plan, err = r.x.called.Plan(env.Context, env.Catalog, env.callersPath(), sql); err != nil {
			return "", err
		}
	}
	s.Bind = pgwire.AppendFormats(slices.Clip(s.Bind[:len(s.Bind)-len(pgwire.AppendFormats(nil, nil))]), formats)
	run := r.x.Start(env, []Statement{s}, false)
	count, err := c.readCalled(run, answer, q)
	if r.keyWrites.byCode.Add(q.Access.Writes); run.keyWrites != nil {
		r.keyWrites.byCode.Add(run.keyWrites.byCode)
	}
	if err = cmp.Or(err, run.Close()); err != nil {
		return "", err
	}
	return answer.SQL(env.Catalog, count)
}

// callersRole is empty for a client's own statement.
func (e *Env) callersRole() string {
	if e.caller == nil {
		return ""
	}
	return e.caller.Caller.Get("role")
}

func (e *Env) callersPath() catalog.Path {
	return e.Catalog.Path(e.caller.Caller.Get("role"), e.caller.Caller.Get("search_path"))
}

// declarations returns calls.Answer.Declarations, for which a shard is asked once.
func (x *Executor) declarations(env *Env, s Statement, shape *shape) ([][]byte, error) {
	role := env.caller.Caller.Get("role")
	if known, ok := shape.declarations.Load(role); ok {
		return known.([][]byte), nil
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
	shape.declarations.Store(role, row)
	return row, nil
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
				err = cmp.Or(answer.Add(row), c.run.reserve(len(m)))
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

func actsForEachRow(q *plan.Query) bool {
	return q.Fetching == plan.RunsForEachRow && q.Locking > 1 && leavesTraces(q)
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
	delete(own, routine.FiringSetting)
	defaults := map[string]string{"role": e.Role, "search_path": catalog.DefaultSearchPath}
	env.caller, env.Sent = &caller{transaction: onShards{e.nesting}, env: &env}, nil
	env.txn, env.caller.Foreign = env.caller, e.confined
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
		if s.Resumes() || isOwn(s) {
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
