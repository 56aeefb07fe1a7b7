package session

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A portal's rows are computed ahead, where PostgreSQL computes each when it is fetched or, for a held cursor, at the commit.
// So they are refused once the transaction has changed their plan.Basis.

// lazyQuery returns the query of a started portal, unless PostgreSQL too would have computed all its rows.
func (p *portal) lazyQuery() *plan.Query {
	q, ok := p.statement.plan.Statement.(*plan.Query)
	if !ok || p.settings == nil || q.Command != "SELECT" || q.WritesInWith || p.whole {
		return nil
	}
	return q
}

// checkBasis refuses to take rows from a portal if they are outdated.
func (s *session) checkBasis(p *portal, want int64) error {
	if want == 0 || p.rows.drained {
		return nil
	}
	if p.held {
		return p.heldOutdated
	}
	return s.outdated(p, want)
}

// computesAtFetch reports whether a shard will compute the portal's next rows only now, as it does those that it locks.
func (p *portal) computesAtFetch(want int64) bool { return p.busy() && p.rows.run.Want(want) }

// outdated returns the refusal of a portal's next rows, if PostgreSQL would now compute others.
// Rows that are yet to be computed get the present settings.
func (s *session) outdated(p *portal, want int64) error {
	q := p.lazyQuery()
	if q == nil {
		return nil
	}
	if p.computesAtFetch(want) {
		s.join(s.level())
		p.settings = s.settings.Current
		return s.settings.Check()
	}
	if q.Basis.Role && s.roleHasChanged(p.settings) {
		return sqlerr.Unsupported("Declare the cursor, fetch from it and commit under one role.", "this cursor's rows were computed as another role, and may depend on it")
	}
	if name := s.changedSetting(q, p.settings); name != "" {
		return sqlerr.Unsupported("Set it back before each fetch, or declare the cursor again.", "this cursor's rows were computed before %q was changed, and may depend on it", name)
	}
	if p.overwritten > 0 {
		return sqlerr.Unsupported("Declare the function STABLE, so that it reads by the cursor's snapshot, or call it in a statement of its own.",
			"this cursor's rows were computed before a write to a table that its volatile function reads")
	}
	return nil
}

// changedSetting returns a setting in a query's basis that is not as it was then, or "". What the query sets itself does not count.
func (s *session) changedSetting(q *plan.Query, then *settings.Values) string {
	now := s.settings.Current
	if then == now || q.Basis.Settings == "" {
		return ""
	}
	for _, values := range []*settings.Values{then, now} {
		for name := range values.All() {
			isOwn := slices.ContainsFunc(q.Sets, func(set catalog.Setting) bool { return set.Name == name })
			if q.Basis.Settings.Has(name) && !isOwn && !s.sameSetting(name, then, now) {
				return name
			}
		}
	}
	return ""
}

// noteWrite counts a statement that may write, and marks the portals whose rows it outdates.
func (s *session) noteWrite(writer *plan.Plan) {
	s.tx.writes++
	s.tx.notifies = s.tx.notifies || mayNotify(writer)
	for _, p := range s.portals {
		if q := p.lazyQuery(); q != nil && !p.held && p.overwritten == 0 && q.Basis.WrittenBy(s.env.Catalog, writer) {
			p.overwritten = s.tx.writes
		}
	}
}

// forgetWrites follows a rollback to a savepoint that came after so many writes.
func (s *session) forgetWrites(kept int) {
	for _, p := range s.portals {
		if p.overwritten > kept {
			p.overwritten = 0
		}
		if p.overtaken > kept {
			p.overtaken = 0
		}
	}
}
