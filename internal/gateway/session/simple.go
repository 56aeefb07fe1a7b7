package session

import (
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// script is the Query message being run.
type script struct {
	text string
	// running is the statement that is being run, if any, and rest has those not yet begun.
	running string
	rest    sqltext.Script
	several bool
}

// query handles a Query message.
func (s *session) query(body []byte) error {
	raw, err := frontend.DecodeText(body)
	if err != nil {
		return err
	}
	if s.statements.unnamed != nil {
		s.setStatement("", nil)
	}
	if err := s.closePortal(s.portal(nil)); err != nil {
		return err
	}
	text := string(raw)
	if s.replication != nil {
		if was, err := s.replicate(text); was {
			return err
		}
	}
	statements := sqltext.Split(text)
	s.script = script{text: text, rest: statements, several: !statements.Rest().Empty()}
	if statements.Empty() {
		s.reply('I')
	}
	if s.script.several {
		if err := s.checkSyntax(); err != nil {
			return err
		}
	}
	return s.runScript()
}

// checkSyntax lets no statement run unless all can be parsed.
func (s *session) checkSyntax() error {
	shape := s.work.nextShape()
	for part := range s.script.rest.All {
		s.server.shaper.Shape(part.Text, shape)
		switch _, err := s.plan(shape.SQL); {
		case err == nil:
			continue
		case errors.Is(err, plan.ErrNoRoom) || errors.Is(err, errStatementTimeout) || s.env.Context.Err() != nil:
			return why(s.env.Context, err)
		case len(part.Text) > plan.ShortText && !sqltext.Unreadable(err): // its trees would be made outside its turn
			continue
		}
		if _, err := sqltext.Parse(part.Text); err != nil && sqltext.Unreadable(err) {
			return (&statement{before: s.script.text[:part.Offset]}).locate(err)
		}
	}
	return nil
}

func (s *session) runScript() error {
	for !s.script.rest.Empty() {
		if s.work.mustRun() {
			if err := s.runQueue(); err != nil {
				return err
			}
		}
		part := s.script.rest.First
		s.script.running, s.script.rest = part.Text, s.script.rest.Rest()
		s.open()
		st, err := s.newShaped(part.Text, s.script.text[:part.Offset], nil, s.work.nextShape())
		if err != nil {
			return err
		}
		s.spent = s.spent || s.usesID(st)
		p := s.work.newPortal("", st)
		p.text = s.script.text
		s.work.retire(p)
		if st.shape != nil {
			p.bind = textBind(st.shape.Values, nil)
		} else if err := checkNoParams(st); err != nil {
			return err
		}
		if err := s.run(p, 0, true); err != nil {
			return err
		}
		s.script.running = ""
	}
	return s.sync()
}

// newShaped is newStatement for a client's text, whose IN lists stay arrays only if the plan says that they can.
func (s *session) newShaped(text, before string, types []uint32, shape *sqltext.Shape) (*statement, error) {
	st, err := s.newStatement(text, before, types, shape)
	if err != nil || st.shape == nil {
		return st, err
	}
	q, _ := st.plan.Statement.(*plan.Query)
	if slices.ContainsFunc(shape.Lists, func(l sqltext.List) bool { return q == nil || !q.Takes(l) }) {
		s.server.shaper.KeepLists(shape)
		return s.newShaped(text, before, types, shape)
	}
	return st, nil
}

// checkNoParams refuses a parameter where no value can be bound to it.
func checkNoParams(st *statement) error {
	switch st.plan.Statement.(type) {
	case *plan.Prepare, *plan.DDL: // their parameters may belong to what they define
		return nil
	}
	for t := (sqltext.Token{Kind: sqltext.Other}); st.plan.Params > 0 && t.Kind != sqltext.End; {
		if t = sqltext.Scan(st.text, t.End); t.Kind == sqltext.Param {
			e := sqlerr.New("42P02", "there is no parameter %s", st.text[t.Start:t.End])
			e.Position = int32(len([]rune(st.text[:t.Start]))) + 1
			return st.locate(e)
		}
	}
	return nil
}

// nextShape returns a Shape that no queued step uses.
func (w *workspace) nextShape() *sqltext.Shape {
	for len(w.shapes) <= len(w.queue) {
		w.shapes = append(w.shapes, new(sqltext.Shape))
	}
	return w.shapes[len(w.queue)]
}
