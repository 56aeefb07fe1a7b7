package session

import (
	"errors"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// A client predicts ids from what it has sent. So what fails, or is dropped after an error, is still read for the ids that it would have used.

// part is what a statement means for the numbering: it ends a transaction, and then begins a block or uses up an id.
// Or it resumes one, as ROLLBACK TO does.
type part struct{ ends, begins, uses, resumes bool }

// skipped has the parts of the statements and portals that a failed batch would have had.
type skipped struct{ statements, portals map[string]part }

// passed follows the transactions that a client has sent after one whose end did not run.
type passed struct {
	// ended says that there is such an end, and used counts the ids of the transactions since.
	ended bool
	used  uint64
	// spent and block describe the latest of them.
	spent, block bool
}

// resume follows a ROLLBACK TO, after which statements belong to the open transaction again.
func (p *passed) resume() { *p = passed{used: p.used} }

func partOf(p *plan.Plan, uses bool) part {
	switch st := p.Statement.(type) {
	case *plan.Commit:
		return part{ends: true, begins: st.Chain, uses: st.Chain}
	case *plan.Rollback:
		return part{ends: true, begins: st.Chain, uses: st.Chain}
	case *plan.Begin:
		return part{begins: true, uses: true}
	case *plan.RollbackTo:
		return part{resumes: true}
	}
	return part{uses: uses}
}

func (s *session) statementPart(st *statement) part { return partOf(st.plan, s.usesID(st)) }

// textPart is for a statement that has not been planned, and perhaps cannot be.
func (s *session) textPart(sql string) part {
	p, err := s.plan(sql)
	if err != nil {
		return part{uses: sqltext.Changes(sql)}
	}
	return partOf(p, s.planUsesID(p))
}

// pass counts a statement that has not run.
func (s *session) pass(p part) {
	later := &s.passed
	if p.resumes && s.tx.block && !later.block { // the savepoint can only be one of the open block
		later.resume()
	}
	if p.ends {
		later.ended, later.spent, later.block = true, false, false
	}
	switch {
	case !later.ended:
		s.spent = s.spent || p.uses
	case p.uses && !later.spent:
		later.spent = true
		later.used++
	}
	later.block = later.block || p.begins
}

// passScript drops the rest of a Query message, with the statement that has failed.
func (s *session) passScript() {
	if s.script.running != "" {
		s.pass(s.textPart(s.script.running))
	}
	s.passAll(s.script.rest)
	s.script = script{}
}

func (s *session) passAll(statements sqltext.Script) {
	for st := range statements.All {
		s.pass(s.textPart(st.Text))
	}
}

// noteFailure follows a message whose handling has failed, for its own sake or for that of a queued statement.
func (s *session) noteFailure(m pgwire.Message, cause error) {
	if s.handling == 'Q' && s.script.text != "" || s.copied { // the script is counted apart, and a COPY's input has taken m's place
		return
	}
	// A request that gives up keeps its id to ask later, even if it has got no further than preparing its write.
	if s.noteSkipped(m); errors.Is(cause, errCanceled) {
		s.spent = s.spent || s.preparesWrite(m)
	}
}

// preparesWrite reports whether m is a Parse, Bind or Describe of a statement that uses up an id.
func (s *session) preparesWrite(m pgwire.Message) bool {
	var name []byte
	switch body := m.Body(); m.Type() {
	case 'P':
		parse, err := frontend.DecodeParse(body)
		return err == nil && s.textUsesID(string(parse.SQL))
	case 'B':
		_, name, _, _ = frontend.DecodeBind(body)
	case 'D':
		_, name, _ = frontend.DecodeTarget(body)
	default:
		return false
	}
	st := s.statements.get(string(name))
	return st != nil && s.usesID(st)
}

// noteSkipped follows a message that is dropped.
func (s *session) noteSkipped(m pgwire.Message) {
	switch body := m.Body(); m.Type() {
	case 'P':
		s.request.cut = true
		if parse, err := frontend.DecodeParse(body); err == nil {
			p := s.textPart(string(parse.SQL))
			p.uses = p.uses || s.checksWrite(parse.Types)
			remember(s.skippedNames().statements, string(parse.Name), p)
		}
	case 'B':
		if portal, statement, _, err := frontend.DecodeBind(body); err == nil {
			p, known := s.skippedNames().statements[string(statement)]
			if st := s.statements.get(string(statement)); !known && st != nil {
				p = s.statementPart(st)
			}
			remember(s.skipped.portals, string(portal), p)
		}
	case 'E':
		if name, _, err := frontend.DecodeExecute(body); err == nil {
			p, known := s.skippedNames().portals[string(name)]
			if portal := s.portal(name); !known && portal != nil {
				p = s.statementPart(portal.statement)
			}
			s.pass(p)
		}
	case 'Q':
		if text, err := frontend.DecodeText(body); err == nil {
			s.passAll(sqltext.Split(string(text)))
		}
	case kindRefused:
		s.pass(part{uses: body[0] != 'd'}) // what is too long to read most likely carries data
	}
}

func (s *session) skippedNames() *skipped {
	if s.skipped == nil {
		s.skipped = &skipped{map[string]part{}, map[string]part{}}
	}
	return s.skipped
}

func remember(names map[string]part, name string, p part) {
	if name == "" || len(names) < maxSteps {
		names[name] = p
	}
}
