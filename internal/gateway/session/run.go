package session

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// run executes a portal for the first time. simple says that it came in a Query message.
func (s *session) run(p *portal, limit int, simple bool) error {
	if err := s.fixNow(p); err != nil {
		return err
	}
	switch st := p.statement.plan.Statement.(type) {
	case *plan.Query:
		if lent, err := s.lendLock(p, st.Advisory, limit, simple); lent || err != nil {
			return err
		}
		return s.enqueueWatched(p.statement, func() error { return s.enqueue(p, limit, simple) })
	case *plan.Explain, *plan.CopyIn:
		return s.enqueueWatched(p.statement, func() error { return s.enqueue(p, limit, simple) })
	case *plan.DDL:
		return s.enqueueWatched(p.statement, func() error { return s.enqueueDDL(p, st, simple) })
	case *plan.Execute:
		if err := s.resolve(p, st); err != nil {
			return err
		}
		return s.run(p, limit, simple)
	case *plan.Commit:
		p.started = true
		if len(s.work.queue) == 0 {
			s.startStatement(p.statement.text, s.executed)
		}
		return s.finish(true, st.Chain)
	}
	if err := s.runQueue(); err != nil {
		return err
	}
	// Held replies belong to the encoding that is in force now.
	if set, ok := p.statement.plan.Statement.(*plan.Set); s.settings.Current.Charset != nil || ok && set.Name == "client_encoding" {
		if err := s.emit(); err != nil {
			return err
		}
	}
	s.startStatement(p.statement.text, s.executed)
	s.work.speakFor(p)
	p.started = true
	switch st := p.statement.plan.Statement.(type) {
	case *plan.Fetch:
		return s.fetch(p, st, limit, simple)
	case *plan.Show, *plan.SetConfig, *plan.Call, *plan.View, *plan.AdvisoryLock:
		return s.answer(p, limit, simple)
	}
	return s.command(p)
}

// command runs a statement that the session handles and that has no rows.
func (s *session) command(p *portal) error {
	var tag string
	var err error
	switch st := p.statement.plan.Statement.(type) {
	case *plan.Begin:
		return s.begin(st)
	case *plan.Rollback:
		return s.finish(false, st.Chain)
	case *plan.Savepoint:
		return s.savepoint(st.Name)
	case *plan.Release:
		return s.release(st.Name)
	case *plan.RollbackTo:
		return s.rollbackTo(st.Name)
	case *plan.Declare:
		return s.declare(p, st)
	case *plan.Empty:
		s.reply('I')
		return nil
	case *plan.SetTransaction:
		tag, err = "SET", s.setTransaction(st)
	case *plan.Set:
		tag, err = st.Tag, s.set(st)
	case *plan.ResetAll:
		tag = "RESET"
		s.settings.ResetAll()
		s.adopt()
	case *plan.Discard:
		tag, err = "DISCARD "+st.What, s.discard(p, st.What)
	case *plan.Prepare:
		tag, err = "PREPARE", s.prepare(st, p.statement.text)
	case *plan.Deallocate:
		tag, err = orAll("DEALLOCATE", st.Name), s.deallocate(st.Name)
	case *plan.Close:
		tag, err = orAll("CLOSE CURSOR", st.Name), s.closeCursor(p, st.Name)
	case *plan.Listen:
		tag, err = "LISTEN", s.listen(st.Channel)
	case *plan.Unlisten:
		tag = "UNLISTEN"
		s.unlisten(st.Channel)
	case *plan.Notify:
		tag, err = "NOTIFY", s.notify(st)
	default:
		err = fmt.Errorf("no way to run a %T", st)
	}
	if err == nil {
		s.complete(tag)
	}
	return err
}

func orAll(tag, name string) string {
	if name == "" {
		return tag + " ALL"
	}
	return tag
}

func (s *session) discard(from *portal, what string) error {
	switch what {
	case "TEMP":
		return s.discardTemporary()
	case "SEQUENCES":
		return s.discardSequences()
	case "PLANS":
		return nil // no session has any of its own on a backend
	}
	if s.inBlock() || s.tx.queried {
		return sqlerr.New("25001", "DISCARD ALL cannot run inside a transaction block")
	}
	if err := s.reachLocks(); err != nil {
		return err
	}
	s.resetID()
	if err := s.closeCursor(from, ""); err != nil {
		return err
	}
	if err := s.discardSequences(); err != nil {
		return err
	}
	s.settings.ResetAll()
	s.unlockAll()
	s.unlisten("")
	s.tx.lapsed = nil
	s.settings.Reset("role", false)
	s.tx.before = s.settings // it commits at once
	s.adopt()
	return s.deallocate("")
}

// answer runs a statement whose rows the session makes itself.
func (s *session) answer(p *portal, limit int, simple bool) error {
	st := p.statement
	if !st.described {
		if err := s.describeFirst(st); err != nil {
			return err
		}
	}
	var values [][]any
	var err error
	tag := "SELECT 1"
	switch kind := st.plan.Statement.(type) {
	case *plan.Show:
		if tag = "SHOW"; kind.Name == "all" {
			values, err = s.showAll()
			break
		}
		var value string
		value, err = s.show(kind.Name)
		values = [][]any{{value}}
	case *plan.SetConfig:
		values, err = s.setConfig(p, kind)
		tag = "SELECT " + strconv.Itoa(len(values))
	case *plan.Call:
		values = [][]any{{nil}}
		values[0][0], err = s.call(p, kind)
	case *plan.AdvisoryLock:
		values = [][]any{{nil}}
		values[0][0], err = s.advisoryLock(p, kind)
	case *plan.View:
		values, err = s.viewRows(kind.Name)
	}
	if err != nil {
		return err
	}
	return s.giveRows(p, values, tag, limit, simple)
}

// giveRows makes these values the result of a portal whose statement has been described.
func (s *session) giveRows(p *portal, values [][]any, tag string, limit int, simple bool) error {
	p.carried = p.formats
	s.spellTimes(p, values)
	messages, err := encodeRows(p.statement.row, p.carried, values)
	if err != nil {
		return err
	}
	if simple {
		s.replyRow(p.statement.row, nil)
	}
	p.rows = rows{pending: pgwire.AppendTag(messages, tag)}
	return s.resume(p, limit)
}

func encodeRows(row pgwire.Message, formats pgwire.Formats, values [][]any) (messages []byte, err error) {
	types, fields := pgtype.NewMap(), columns(row)
	encoded := make([][]byte, len(fields))
	for _, record := range values {
		for i, field := range fields {
			if field.DataTypeOID == voidOID {
				encoded[i] = []byte{}
			} else if encoded[i], err = types.Encode(field.DataTypeOID, formats.At(i), record[i], []byte{}); err != nil {
				return nil, err
			}
		}
		messages = pgwire.AppendRow(messages, encoded...)
	}
	return messages, nil
}

// description returns the types of a statement's parameters, and its RowDescription if that is fixed.
func (s *session) description(st *statement) (params []uint32, row pgwire.Message, err error) {
	params = slices.Clone(st.types)
	expect := func(v physical.Value, oid uint32) {
		for len(params) < v.Param {
			params = append(params, 0)
		}
		if v.Param > 0 && (params[v.Param-1] == 0 || params[v.Param-1] == pgtype.UnknownOID) {
			params[v.Param-1] = oid
		}
	}
	switch kind := st.plan.Statement.(type) {
	case *plan.Query, *plan.Explain:
		return s.describeOnShard(st)
	case *plan.DDL:
		if kind.Tree.GetLockStmt() == nil { // asking would take the snapshot that LOCK must precede
			return s.describeOnShard(st)
		}
	case *plan.AdvisoryLock:
		return s.describeLock(kind, st.types)
	case *plan.Declare:
		query, err := s.cursorQuery(kind, st.types)
		if err != nil {
			return nil, nil, err
		}
		params = query.params
	case *plan.Show:
		if kind.Name == "all" {
			return s.describeOnShard(st)
		}
		row = oneColumn(displayName(kind.Name), pgtype.TextOID)
	case *plan.SetConfig:
		if params, err = s.configParams(kind, params); err != nil {
			return nil, nil, err
		}
		for _, call := range kind.Calls {
			expect(call.Name, pgtype.TextOID)
			expect(call.Value, pgtype.TextOID)
			expect(call.Local, pgtype.BoolOID)
			row = appendColumn(row, call.Column, pgtype.TextOID)
		}
	case *plan.Call:
		f := functions[kind.Function]
		for _, arg := range kind.Args {
			expect(arg, f.argument)
		}
		row = oneColumn(kind.Column, f.result)
	case *plan.View:
		for _, column := range plan.Views[kind.Name] {
			row = appendColumn(row, column.Name, column.Type)
		}
	}
	if i := slices.Index(params, 0); i >= 0 {
		return nil, nil, sqlerr.New("42P18", "could not determine data type of parameter $%d", i+1)
	}
	return params, row, nil
}

// rowOf returns a statement's RowDescription, or nil.
func (s *session) rowOf(st *statement) pgwire.Message { return s.described(st).row }

// described returns the statement whose rows st gives. For FETCH and EXECUTE that depends on what they now name.
func (s *session) described(st *statement) *statement {
	switch kind := st.plan.Statement.(type) {
	case *plan.Fetch:
		if cursor := s.portal([]byte(kind.Name)); cursor != nil && !kind.Move {
			return cursor.statement
		}
	case *plan.Execute:
		if target := s.statements.named[kind.Name]; target != nil {
			return target
		}
	}
	return st
}
