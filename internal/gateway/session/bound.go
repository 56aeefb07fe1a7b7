package session

import (
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// PostgreSQL plans a portal at its Bind, and gives a query its snapshot there. A shard gets it only at its first Execute.
// So it is started before anything that it must not see, and is refused if that cannot be done.

var (
	errSetAfterBind   = sqlerr.Unsupported("Change it before the portal is bound.", "the role, or a setting that decides what this portal means, has changed since it was bound")
	errWriteAfterBind = sqlerr.Unsupported("Fetch from it first, or bind it after the write.", "a table that this portal reads has been written since it was bound")
)

// checkBound refuses to start a portal that would not do what it was bound to.
func (s *session) checkBound(p *portal) error {
	switch {
	case s.mayReadOtherwise(p):
		return errSetAfterBind
	case p.overtaken > 0:
		return errWriteAfterBind
	}
	return nil
}

// mayReadOtherwise reports whether a shard may find other values, names or policies in a portal than it had at Bind.
func (s *session) mayReadOtherwise(p *portal) bool {
	st, then, now := p.statement, p.boundUnder, s.settings.Current
	if _, isQuery := st.plan.Statement.(*plan.Query); !isQuery || then == nil || then == now {
		return false
	}
	hasValues := len(st.clientParams()) > 0 || openingQuote.MatchString(st.text)
	return hasValues && !s.readAlike(then, now) || !s.sameSetting("search_path", then, now) || s.roleHasChanged(then)
}

// boundQuery returns the query of a portal that has not been started, if PostgreSQL would have.
func (p *portal) boundQuery() *plan.Query {
	q, ok := p.statement.plan.Statement.(*plan.Query)
	if !ok || p.started || p.boundUnder == nil || q.Command != "SELECT" || q.WritesInWith {
		return nil
	}
	if q.Modifies && len(q.Relations) == 0 { // a bare call, whose function takes snapshots of its own
		return nil
	}
	return q
}

// startBound starts the bound queries before a writer runs. Before a savepoint that is nil, and it starts only those that may need a shard's cursor.
func (s *session) startBound(writer *portal) error {
	for _, p := range s.portals {
		q := p.boundQuery()
		if q == nil || p == writer || writer == nil && !mayWrite(p.statement.plan) || s.checkBound(p) != nil {
			continue
		}
		// Only a shard's cursor keeps a writing function from running ahead, and not every plan allows one. So that is not tried without need.
		if q.Modifies && (q.Locking == 0 || writer == nil || !q.ReadsWhatIsWritten(s.env.Catalog, writer.statement.plan)) {
			continue
		}
		if err := s.runQueue(); err != nil {
			return err
		}
		if err := s.startCursor(p, p.formats); err != nil {
			return err
		}
	}
	return nil
}

// overtake precedes a statement that may write, and marks the bound queries that would see its work. running may be nil.
func (s *session) overtake(writer *plan.Plan, running *portal) {
	for _, p := range s.portals {
		if q := p.boundQuery(); q != nil && p != running && p.overtaken == 0 && q.ReadsWhatIsWritten(s.env.Catalog, writer) {
			p.overtaken = s.tx.writes + 1
		}
	}
}

// beforeWrite keeps the bound queries from seeing what a portal is about to write.
func (s *session) beforeWrite(writer *portal) error {
	err := s.startBound(writer)
	s.overtake(writer.statement.plan, writer)
	return err
}
