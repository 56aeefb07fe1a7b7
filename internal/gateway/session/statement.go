package session

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

const (
	codeSyntax = "42601"
	// These routines are how drivers recognize that they should prepare a statement again.
	routineRevalidate, routineFetch = "RevalidateCachedQuery", "FetchPreparedStatement"
	// maxCatchUps bounds the wait, to some seconds, for all shards to show a change of schema.
	maxCatchUps = 100
)

// statement is one SQL statement with its plan: a prepared one, or one out of a Query message.
type statement struct {
	// text is what the client wrote, and before is what preceded it in its message.
	text, before string
	// sql is text with parameters in place of the constants in shape, if that is set.
	sql   string
	shape *sqltext.Shape
	// types are the declared types of sql's parameters.
	types []uint32

	plan    *plan.Plan
	catalog *catalog.Catalog
	path    catalog.Path

	// parsedUnder are the settings under which its literals count. respelled says that sql has them in a form that needs none.
	parsedUnder *settings.Values
	respelled   bool
	// hasMoney says that one is an amount of money, which has no such form. It is known once they are respelled.
	hasMoney bool

	// named says that the client has prepared it to run many times, and so accepts a plan for all values.
	named bool
	// made is when a named statement was, and source is the PREPARE that made it, if one did.
	made   time.Time
	source string

	// described says that params and row are known, and may not change. row is nil if there are no rows.
	described bool
	params    []uint32
	row       pgwire.Message
	// unsure says that they come from a catalog which may have been old already (see inferred.go).
	// paramsKnown and rowKnown say that something has been encoded or decoded by them.
	unsure, paramsKnown, rowKnown bool
	bound                         bool
	// inPassing says that it has a name, and was first bound before the Sync that followed its Parse.
	inPassing bool
	// epoch is the replay's epoch in which the statement was made.
	epoch uint64
}

// statements holds a session's prepared statements by name.
type statements struct {
	unnamed *statement
	named   map[string]*statement
	bytes   int // of the named ones' text
}

func (ss *statements) get(name string) *statement {
	if name == "" {
		return ss.unnamed
	}
	return ss.named[name]
}

func (ss *statements) put(name string, st *statement) {
	if name == "" {
		ss.unnamed = st
		return
	}
	if old := ss.named[name]; old != nil {
		ss.bytes -= len(name) + len(old.text) + len(old.source)
		delete(ss.named, name)
	}
	if st != nil {
		if ss.named == nil {
			ss.named = map[string]*statement{}
		}
		ss.named[name] = st
		ss.bytes += len(name) + len(st.text) + len(st.source)
	}
}

func (s *session) findStatement(name []byte) (*statement, error) {
	if st := s.statements.named[string(name)]; st != nil {
		return st, nil
	}
	switch {
	case len(name) > 0:
		e := sqlerr.New("26000", `prepared statement "%s" does not exist`, string(name))
		e.Routine = routineFetch
		return nil, e
	case s.statements.unnamed == nil:
		return nil, sqlerr.New("26000", "unnamed prepared statement does not exist")
	}
	return s.statements.unnamed, nil
}

// addStatement describes a planned statement and keeps it under a name.
func (s *session) addStatement(name string, st *statement) error {
	if err := s.describeFirst(st); err != nil {
		return st.locate(err)
	}
	switch ss, limits := &s.statements, &s.server.config.Limits; {
	case name == "":
	case ss.named[name] != nil:
		return sqlerr.New("42P05", `prepared statement "%s" already exists`, name)
	case len(ss.named) >= limits.Statements || ss.bytes+len(name)+len(st.text) > limits.StatementBytes:
		e := sqlerr.New(sqlerr.CodeLimit, "a session may have at most %d prepared statements, with %d bytes of text", limits.Statements, limits.StatementBytes)
		e.Hint = "Close or DEALLOCATE those that are no longer needed."
		return e
	}
	st.named, st.made = name != "", s.work.arrived
	s.setStatement(name, st)
	s.work.noteParsed(st)
	s.request.parsed = st
	return nil
}

// searchPath is a value of search_path, resolved.
type searchPath struct {
	catalog    *catalog.Catalog
	role, text string
	schemas    catalog.Path
}

// adopt makes the newest catalog and the current settings the ones that statements use.
func (s *session) adopt() {
	cat := s.tx.private
	if cat == nil {
		cat = s.server.config.Schema.Current()
	}
	s.followRoles(cat)
	v := s.settings.Current
	s.env.Catalog, s.env.Settings, s.env.Patience = cat, v.Backend, max(v.RetryTimeout, time.Second)
	s.env.LockTimeout, s.env.GatherMemory = v.LockTimeout, int64(v.GatherMemory)
	s.out.SetLimit(int64(v.ResultBuffer))

	role, text := s.user, catalog.DefaultSearchPath
	if v.Role != "" {
		role = v.Role
	}
	if v.HasSearchPath {
		text = v.SearchPath
	}
	if p := &s.path; p.catalog != cat || p.role != role || p.text != text {
		*p = searchPath{cat, role, text, cat.Path(role, text)}
	}
}

// refresh adopts a catalog with all committed DDL, and reports whether that is another one.
func (s *session) refresh() (changed bool, err error) {
	err = s.fetchCatalog()
	old := s.env.Catalog
	s.adopt()
	return s.env.Catalog != old, err
}

func (s *session) fetchCatalog() error {
	ctx, cancel := context.WithTimeoutCause(s.env.Context, s.env.Patience, sqlerr.Restart("no shard is available"))
	defer cancel()
	_, err := s.server.config.Schema.Refresh(ctx)
	return why(ctx, err)
}

// catchUp is called, for the given time in a row, after a shard has refused the catalog's version.
func (s *session) catchUp(tries int) error {
	if s.monitor.justSignalled.Load() { // a shard may refuse it after the statement has run
		return txn.RestartOutdated()
	}
	refresh := s.refresh
	if s.tx.private != nil {
		refresh = s.carryTemporary
	}
	if tries >= maxCatchUps {
		return schemaChanging()
	}
	changed, err := refresh()
	if err == nil && !changed {
		time.Sleep(time.Duration(tries) * time.Millisecond)
	}
	return err
}

func schemaChanging() error { return txn.Restart("the schema is changing") }

// newStatement plans a statement. If shape is given, it is used to share the plan with statements that differ in constants.
func (s *session) newStatement(text, before string, types []uint32, shape *sqltext.Shape) (*statement, error) {
	if err := s.confirmLoginFor(text); err != nil {
		return nil, err
	}
	st := &statement{text: text, before: before, sql: text, types: types, epoch: s.replay.epoch, parsedUnder: s.settings.Current}
	if shape != nil {
		if s.server.shaper.Shape(text, shape); len(shape.Values) > 0 {
			st.sql, st.types, st.shape = shape.SQL, shape.Types, shape
		}
	}
	err := s.planStatement(st)
	if st.shape != nil && (err != nil || !takesConstants(st.plan)) {
		return s.newStatement(text, before, types, nil)
	}
	switch {
	case s.tx.failed && (err == nil && !endsFailure(st.plan) || err != nil && !sqltext.Unreadable(err)):
		return nil, errFailedBlock
	case err != nil:
		return nil, st.locate(err)
	case st.shape == nil && st.sql == text:
		st.text, st.sql = st.plan.SQL, st.plan.SQL // one copy for all sessions
	}
	return st, nil
}

func takesConstants(p *plan.Plan) bool {
	switch s := p.Statement.(type) {
	case *plan.Query:
		return !s.NeedsLiterals
	case *plan.SetConfig:
		return s.Arguments == ""
	case *plan.Call:
		return true
	}
	return false
}

// endsFailure reports whether a statement may run in a failed transaction block.
func endsFailure(p *plan.Plan) bool {
	switch p.Statement.(type) {
	case *plan.Commit, *plan.Rollback, *plan.RollbackTo, *plan.Empty:
		return true
	}
	return false
}

func (s *session) plan(sql string) (*plan.Plan, error) {
	ctx := s.env.Context
	// A long text may wait for its turn before the statement's own alarm is set.
	if timeout := s.settings.Current.StatementTimeout; timeout > 0 && len(sql) > plan.TinyText {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, timeout, errStatementTimeout)
		defer cancel()
	}
	if len(sql) > plan.ShortText {
		holdsLocks := s.tx.open && s.txn.Started() || s.locks != nil && len(s.locks.Held()) > 0
		if err := s.server.holds.Fit(ctx, &s.share, sql, holdsLocks); err != nil {
			return nil, err
		}
	}
	return s.server.plans.Plan(ctx, s.env.Catalog, s.path.schemas, sql)
}

func (s *session) planStatement(st *statement) error {
	st.sql = plan.WithoutVoids(st.sql, st.types)
	p, err := s.plan(st.sql)
	if err != nil && s.tx.private == nil && !s.tx.failed && !sqltext.Unreadable(err) {
		// The refusal may rest on an old catalog.
		if changed, _ := s.refresh(); changed {
			p, err = s.plan(st.sql)
		}
	}
	if err == nil {
		st.plan, st.catalog, st.path = p, s.env.Catalog, s.path.schemas
	}
	return err
}

func (s *session) isCurrent(st *statement) bool {
	return st.catalog == s.env.Catalog && slices.Equal(st.path, s.path.schemas)
}

// describeFirst learns a new statement's parameters and columns.
func (s *session) describeFirst(st *statement) error {
	var err error
	st.params, st.row, err = s.describeCurrent(st)
	st.described, st.unsure = err == nil, !s.env.Catalog.Private && !s.work.confirmed && dependsOnSchema(st.plan)
	return err
}

// describeCurrent describes a statement, planning it again for as long as the catalog proves to be old.
func (s *session) describeCurrent(st *statement) (params []uint32, row pgwire.Message, err error) {
	for tries := 0; ; tries++ {
		if !s.isCurrent(st) {
			if err := s.planStatement(st); err != nil {
				return nil, nil, err
			}
		}
		if params, row, err = s.description(st); !errors.Is(err, txn.ErrStaleSchema) {
			return params, row, cmp.Or(err, st.plan.CheckVoids(params))
		}
		if err := s.catchUp(tries); err != nil {
			return nil, nil, err
		}
	}
}

// reuse makes a prepared statement ready to be bound or described.
func (s *session) reuse(st *statement) error {
	if err := s.keepLiterals(st); err != nil {
		return err
	}
	return s.revalidate(st)
}

// revalidate plans a statement again if the catalog or search path has changed.
func (s *session) revalidate(st *statement) error {
	switch {
	case s.isCurrent(st):
		return nil
	case !st.described:
		return s.planStatement(st)
	}
	next := *st
	if !st.unsure && st.shape == nil {
		next.types = st.params // as in PostgreSQL, a parameter keeps its type, and a literal does not
	}
	params, row, err := s.describeCurrent(&next)
	sameParams := slices.Equal(params, st.params) || st.shape != nil || !st.paramsKnown
	sameRow := slices.EqualFunc(columns(row), columns(st.row), sameType) || st.unsure && !st.rowKnown
	byOthers := s.tx.private == nil && st.catalog != next.catalog || s.onlyTemporary() && st.catalog.Version != next.catalog.Version
	switch {
	case err != nil:
		s.noteMisfit(st, err)
		return err
	case sameParams && sameRow:
		next.params, next.row = params, row
		*st = next
		return nil
	case byOthers && st.epoch == s.replay.epoch:
		// It was parsed just now, with a catalog that was already old. A replay parses it again.
		s.join(s.level())
		return txn.Restart("the schema has changed")
	case byOthers && s.madeInBlock(st): // no replay could take its description back
		return sqlerr.Restart("the schema has changed")
	}
	e := sqlerr.New(sqlerr.CodeUnsupported, "cached plan must not change result type")
	e.Routine = routineRevalidate
	return e
}

// madeInBlock reports whether a statement was prepared in the open block. PostgreSQL would keep its tables from changing.
func (s *session) madeInBlock(st *statement) bool { return s.tx.block && !st.made.Before(s.tx.began) }

func sameType(a, b pgproto3.FieldDescription) bool {
	return string(a.Name) == string(b.Name) && a.DataTypeOID == b.DataTypeOID && a.TypeModifier == b.TypeModifier
}

// locate returns an error as the client should see it, with its position counted in the client's own message.
func (st *statement) locate(err error) error {
	e, ok := errors.AsType[*sqlerr.Error](err)
	if ok && e.Code == "55000" && (e.Routine == "currval_oid" || e.Routine == "lastval") {
		// The session may well have called nextval, on a backend that it no longer has.
		return sqlerr.Unsupported("Use INSERT ... RETURNING, or call it in the same transaction as nextval.",
			"currval and lastval work only in the transaction that called nextval")
	}
	if ok && e.Code == "2D000" {
		return sqlerr.Unsupported("Commit from the client, between calls.", "a procedure or DO block cannot end its transaction")
	}
	if ok && e.Code == "P0004" && e.SchemaName == "sluice" {
		return sqlerr.Unsupported(e.Hint, "%s", e.Message) // raised so that no function can catch it
	}
	if !ok || e.Position == 0 && (st.shape == nil || !inParameter(e)) {
		return err
	}
	defer sqlerr.Clip(e) // the client gets the copy, and the failed call keeps this
	if st.shape != nil {
		e = st.shape.Restore(e)
	}
	located := *e
	if located.Position > 0 {
		located.Position += int32(utf8.RuneCountInString(st.before))
	}
	return &located
}
