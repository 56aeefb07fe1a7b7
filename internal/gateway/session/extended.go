package session

import (
	"bytes"
	"encoding/binary"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

func (s *session) parse(body []byte) error {
	m, err := frontend.DecodeParse(body)
	if err != nil {
		return err
	}
	if len(m.Name) == 0 {
		s.setStatement("", nil)
	}
	text, before := string(m.SQL), ""
	switch parts := sqltext.Split(text); {
	case parts.Empty():
		text = ""
	case parts.Rest().Empty():
		if parts.First.Offset > 0 {
			before = text[:parts.First.Offset]
		}
		text = parts.First.Text
	default:
		if _, err := s.plan(text); err != nil {
			return err
		}
		return sqlerr.New(codeSyntax, "cannot insert multiple commands into a prepared statement")
	}
	var shape *sqltext.Shape
	if len(m.Name) == 0 && len(m.Types) == 0 && bytes.IndexByte(m.SQL, '$') < 0 {
		shape = new(sqltext.Shape)
	}
	st, err := s.newShaped(text, before, m.Types, shape)
	if err == nil {
		err = s.addStatement(string(m.Name), st)
	}
	if err == nil {
		s.reply('1')
	}
	return err
}

// clientParams returns the types of the parameters that the client knows of.
func (st *statement) clientParams() []uint32 {
	if st.shape != nil {
		return nil
	}
	return st.params
}

func (s *session) bind(body []byte) error {
	portalName, statementName, raw, err := frontend.DecodeBind(body)
	if err != nil {
		return err
	}
	st, err := s.findStatement(statementName)
	if err != nil {
		return err
	}
	args, err := frontend.DecodeArguments(raw)
	switch want := len(st.clientParams()); {
	case err != nil:
		return err
	case args.Count != want:
		return sqlerr.New(sqlerr.CodeProtocol, `bind message supplies %d parameters, but prepared statement "%s" requires %d`, args.Count, string(statementName), want)
	case s.tx.failed && !endsFailure(st.plan):
		return errFailedBlock
	}
	if err := s.reuse(st); err != nil {
		s.noteRefusal(err)
		return st.locate(err)
	}
	if n, row := args.ResultFormats.Len(), s.rowOf(st); n > 1 && row != nil && n != columnCount(row) {
		return sqlerr.New(sqlerr.CodeProtocol, "bind message has %d result formats but query has %d columns", n, columnCount(row))
	}
	p := s.work.newPortal(string(portalName), st)
	if st.shape != nil {
		p.bind = textBind(st.shape.Values, args.ResultFormats)
	} else {
		p.bind = s.keepArguments(raw)
	}
	p.boundUnder = s.settings.Current
	p.formats = p.bind[len(p.bind)-len(args.ResultFormats):]
	if err := s.addPortal(p); err != nil {
		return err
	}
	st.bound = true
	s.work.lastBound, s.work.boundAt = p, len(s.work.held)
	s.reply('2')
	return nil
}

func (s *session) describe(body []byte) error {
	kind, name, err := frontend.DecodeTarget(body)
	switch {
	case err != nil:
		return err
	case kind == 'S':
		return s.describeStatement(name)
	case kind != 'P':
		return sqlerr.New(sqlerr.CodeProtocol, "invalid DESCRIBE message subtype %d", kind)
	}
	p, err := s.findPortal("portal", name)
	if err != nil {
		return err
	}
	row := s.rowOf(p.statement)
	if s.tx.failed && row != nil {
		return errFailedBlock
	}
	s.described(p.statement).rowKnown = true
	s.replyRow(row, p.formats)
	return nil
}

func (s *session) describeStatement(name []byte) error {
	st, err := s.findStatement(name)
	if err != nil {
		return err
	}
	if s.tx.failed && s.rowOf(st) != nil {
		return errFailedBlock
	}
	if err := s.fixTypes(st); err != nil {
		s.noteRefusal(err)
		return st.locate(err)
	}
	s.described(st).rowKnown = true
	s.noteDescribed(st)
	params := st.clientParams()
	b, start := pgwire.Begin(s.work.held, 't')
	b = binary.BigEndian.AppendUint16(b, uint16(len(params)))
	for _, oid := range params {
		b = binary.BigEndian.AppendUint32(b, oid)
	}
	s.work.held = pgwire.End(b, start)
	s.replyRow(s.rowOf(st), nil)
	return nil
}

func (s *session) execute(body []byte) error {
	name, limit, err := frontend.DecodeExecute(body)
	if err != nil {
		return err
	}
	p, err := s.findPortal("portal", name)
	if err != nil {
		return err
	}
	if _, empty := p.statement.plan.Statement.(*plan.Empty); empty {
		s.reply('I')
		return nil
	}
	s.open()
	s.spent = s.spent || s.usesID(p.statement)
	switch {
	case s.tx.failed && !endsFailure(p.statement.plan):
		return errFailedBlock
	case p.failed:
		return p.errCannotRun()
	case p.started:
		return s.resume(p, limit)
	}
	if err := s.checkBound(p); err != nil {
		return err
	}
	if err = s.run(p, limit, false); err != nil && p.started {
		p.fail()
		if s.portal(name) != p { // a ROLLBACK TO drops its own, and must still be counted
			remember(s.skippedNames().portals, string(name), s.statementPart(p.statement))
		}
	}
	return err
}

func (s *session) close(body []byte) error {
	kind, name, err := frontend.DecodeTarget(body)
	switch {
	case err != nil:
	case kind == 'S':
		s.setStatement(string(name), nil)
	case kind == 'P':
		err = s.closePortal(s.portal(name))
	default:
		err = sqlerr.New(sqlerr.CodeProtocol, "invalid CLOSE message subtype %d", kind)
	}
	if err == nil {
		s.reply('3')
	}
	return err
}
