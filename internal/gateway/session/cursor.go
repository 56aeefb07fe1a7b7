package session

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var allBinary = pgwire.Formats{0, 1}

// cursorQuery returns the described query of a DECLARE.
func (s *session) cursorQuery(d *plan.Declare, types []uint32) (*statement, error) {
	st, err := s.newStatement(d.SQL, "", types, nil)
	if err != nil {
		return nil, err
	}
	if q, ok := st.plan.Statement.(*plan.Query); ok && q.WritesInWith {
		return nil, sqlerr.New(sqlerr.CodeUnsupported, "DECLARE CURSOR must not contain data-modifying statements in WITH")
	} else if ok && q.Modifies && q.Locking == 0 {
		return nil, sqlerr.Unsupported("Call the function in a plain SELECT.", "this cursor would call a writing function before its rows are fetched")
	}
	if err := s.describeFirst(st); err != nil {
		return nil, err
	}
	return st, nil
}

func (s *session) declare(from *portal, d *plan.Declare) error {
	if !d.Hold && !s.inBlock() {
		return s.needBlock("DECLARE CURSOR")
	}
	st, err := s.cursorQuery(d, from.statement.types)
	if err != nil {
		return err
	}
	cursor := &portal{name: d.Name, statement: st, text: from.text, bind: from.bind, hold: d.Hold}
	if q, ok := st.plan.Statement.(*plan.Query); ok {
		cursor.scrolls = d.Scroll && q.Locking == 0
	}
	var formats pgwire.Formats
	if d.Binary {
		formats = allBinary
	}
	cursor.setFormats(formats)
	if err := s.addPortal(cursor); err != nil {
		return err
	}
	if err := s.startCursor(cursor, formats); err != nil {
		return err
	}
	return s.result(pgwire.AppendTag(nil, "DECLARE CURSOR"))
}

func (p *portal) setFormats(formats pgwire.Formats) {
	args, _ := frontend.DecodeArguments(p.bind) // checked when it was bound
	p.bind, p.formats = args.WithResultFormats(formats), formats
}

// startCursor starts a portal outside the queue, for rows in the given formats.
func (s *session) startCursor(p *portal, formats pgwire.Formats) (err error) {
	defer func() {
		if err != nil && p.started {
			p.fail()
		}
	}()
	switch p.statement.plan.Statement.(type) {
	case *plan.Query, *plan.Explain:
	default:
		return sqlerr.Unsupported("Run the statement by itself.", "a cursor cannot be opened on this statement")
	}
	for tries := 0; ; tries++ {
		if err := s.revalidate(p.statement); err != nil {
			return err
		}
		if err := s.fixNow(p); err != nil { // a bound portal may get here without an Execute
			return err
		}
		err := s.watch(p.statement, func() error {
			s.join(s.level())
			return s.start(p, formats, 0, true, false)
		})
		if !errors.Is(err, txn.ErrStaleSchema) {
			return err
		}
		if err := s.catchUp(tries); err != nil {
			return err
		}
	}
}

// admitPortal is admit, and refuses a statement that may hand one of the session's cursors to code. No backend has those.
func (s *session) admitPortal(p *portal) error {
	if q, ok := p.statement.plan.Statement.(*plan.Query); ok && q.TakesCursor && slices.ContainsFunc(s.portals, p.mentions) {
		return sqlerr.Unsupported("Fetch its rows from the client, or open the cursor in the function.", "stored code cannot use a cursor that the client has opened")
	}
	s.monitor.justSignalled.Store(false)
	if err := s.admit(p.statement); err != nil {
		return err
	}
	return s.pinLocks(p.statement.plan)
}

// mentions reports whether another portal's name is among p's constants or parameters.
func (p *portal) mentions(other *portal) bool {
	value := append(binary.BigEndian.AppendUint32(nil, uint32(len(other.name))), other.name...)
	return other != p && other.name != "" && (strings.Contains(p.text, "'"+other.name+"'") || bytes.Contains(p.bind, value))
}

// fetch runs FETCH or MOVE. simple says that it came in a Query message.
func (s *session) fetch(from *portal, f *plan.Fetch, limit int, simple bool) error {
	cursor, err := s.findPortal("cursor", []byte(f.Name))
	if err != nil {
		return err
	}
	if cursor.failed {
		return cursor.errCannotRun()
	}
	skip, want, forward := cursor.rows.span(f)
	if !forward && cursor.rows.back == nil {
		return sqlerr.Unsupported("Declare it SCROLL.", "this cursor can only move forward")
	}
	formats := from.formats
	if simple || f.Move {
		formats = cursor.formats
	}
	if err := s.prepareFetch(cursor, formats); err != nil {
		return err
	}
	discard := func([]byte) error { return nil }
	tag, sink := "FETCH ", s.result
	switch {
	case f.Move:
		tag, sink, limit = "MOVE ", discard, 0
	case simple:
		s.replyRow(cursor.statement.row, formats)
	case limit > 0:
		from.rows = rows{store: s.newLastingStore()}
		sink = from.rows.store.Append
	}
	s.work.sending = layout{cursor.statement, formats}
	var n int64
	err = s.read(cursor, func() (err error) {
		if !forward {
			n, err = s.scroll(cursor, f, formats, sink)
		} else if _, err = cursor.rows.take(skip, discard); err == nil {
			n, err = s.take(cursor, want, formats, sink)
		}
		return err
	})
	if err != nil {
		return err
	}
	last := pgwire.AppendTag(nil, tag+strconv.FormatInt(n, 10))
	if limit == 0 {
		return s.result(last)
	}
	if err := sink(last); err != nil {
		return err
	}
	return s.resume(from, limit)
}

// prepareFetch has the cursor running and, where that is possible, yielding the wanted formats.
func (s *session) prepareFetch(cursor *portal, formats pgwire.Formats) error {
	// A query may give other rows each time, so it starts again only if nobody has seen anything of it.
	again := cursor.started && !cursor.held && cursor.rows.untouched() && !sameFormats(cursor, cursor.carried, formats) && s.spellsExactly() &&
		s.level() == txn.RepeatableRead && cursor.writes == s.tx.writes && !mayWrite(cursor.statement.plan) &&
		s.isCurrent(cursor.statement) && cursor.settings == s.settings.Current
	switch {
	case again:
		if err := cursor.rows.close(); err != nil {
			return err
		}
		return s.startCursor(cursor, formats)
	case !cursor.started:
		if err := s.checkBound(cursor); err != nil {
			return err
		}
		return s.startCursor(cursor, formats)
	case !cursor.rows.isOpen():
		cursor.rows = rows{pending: pgwire.AppendTag(nil, "SELECT 0")}
	}
	return nil
}

// span returns how many rows a FETCH passes over, and how many it then takes, if it only moves forward.
func (r *rows) span(f *plan.Fetch) (skip, want int64, forward bool) {
	direction, count := f.Direction, f.Count
	if direction == plan.Backward {
		direction, count = plan.Forward, -count
	}
	switch {
	case count == 0 && (r.taken == 0 || r.drained && direction != plan.Absolute):
		return 0, 0, true
	case count > 0 && direction == plan.Forward:
		return 0, count, true
	case count > 0 && direction == plan.Relative:
		return count - 1, 1, true
	case count > r.taken && direction == plan.Absolute:
		return count - r.taken - 1, 1, true
	}
	return 0, 0, false
}

// closeCursor runs CLOSE. An empty name closes all but the running portal.
func (s *session) closeCursor(from *portal, name string) error {
	if name != "" {
		p, err := s.findPortal("cursor", []byte(name))
		if err != nil {
			return err
		}
		return s.closePortal(p)
	}
	for i := len(s.portals) - 1; i >= 0; i-- {
		if p := s.portals[i]; p != from {
			if err := s.closePortal(p); err != nil {
				return err
			}
		}
	}
	return nil
}
