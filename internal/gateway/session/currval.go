package session

import (
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// noteDraws remembers that a backend may have values for the session's currval.
func (s *session) noteDraws(p *plan.Plan) {
	s.keys.Note(s.env.Catalog, p)
	if q, ok := p.Statement.(*plan.Query); ok && q.Access.Draws() {
		s.drew = true
	}
}

// discardSequences makes currval forget those values. Only the backend on which the session last drew gives any, and this counts as a draw.
func (s *session) discardSequences() error {
	if !s.drew {
		return nil
	}
	s.keys.Forget()
	s.join(s.level())
	access := shardwire.Access{Proof: shardwire.Proved, Care: shardwire.Traceless, Code: shardwire.NoCode, Sequences: shardwire.Draws}
	_, err := s.env.Ask(0, shardwire.Statement{SQL: "DISCARD SEQUENCES", Bind: pgwire.TextBind(), Effect: shardwire.Writes, Access: access})
	s.drew = err != nil
	return err
}
