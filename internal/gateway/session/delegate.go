package session

import (
	"errors"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// runLoneDDL runs DDL that is a whole transaction. If it runs another role's code, the backends
// log in as that role, so that the code has no other to go back to.
func (s *session) runLoneDDL(st *step, d *plan.DDL) error {
	view, owner, err := s.delegate(st.portal.statement, d)
	if err != nil {
		return err
	}
	if owner == nil {
		return s.runDDL(st, d, true)
	}
	// "$user" in the search path is about to mean the owner.
	pinned := *d
	pinned.Tree = tree.Clone(d.Tree)
	pinned.Tree.GetRefreshMatViewStmt().Relation.Schemaname = view.Schema
	defer func(was uint32) {
		s.delegateOID = was
		s.adopt()
	}(s.delegateOID)
	s.delegateOID = owner.OID
	defer s.actAs(owner.Name)()
	if err = s.runDDL(st, &pinned, true); errors.Is(err, txn.ErrStaleSchema) { // the owner may be another, and needs other backends
		return txn.RestartOutdated()
	}
	return err
}

// mayBecome reports whether this is an import's session that restores no dump, between two transactions.
func (s *session) mayBecome(checksBodies string) bool {
	application, _ := s.settings.Current.Get("application_name")
	return s.user == operator && application == importer && !ddl.Restoring(s.user, checksBodies) && !s.inBlock() && !s.started()
}

// become has backends log in as another role for the rest of the session, so that the code which an import meets has no other to go back to.
func (s *session) become(name string) error {
	if _, err := s.refresh(); err != nil {
		return err
	}
	if _, err := s.check("role", &name, false); err != nil {
		return err
	}
	role := s.env.Catalog.Role(name)
	if role == nil {
		return sqlerr.New("42501", "permission denied to set session authorization")
	}
	s.delegateOID = role.OID
	s.adopt()
	return nil
}

// delegate returns the view to refresh and the role to log in as, or nil for the session's own.
func (s *session) delegate(st *statement, d *plan.DDL) (*catalog.Relation, *catalog.Role, error) {
	refresh := d.Tree.GetRefreshMatViewStmt()
	if refresh == nil || refresh.SkipData || s.started() {
		return nil, nil, nil
	}
	if _, err := s.refresh(); err != nil {
		return nil, nil, err
	}
	if err := s.revalidate(st); err != nil {
		return nil, nil, err
	}
	view := s.env.Catalog.Relation(s.path.schemas, refresh.Relation.Schemaname, refresh.Relation.Relname)
	owner := ddl.Delegate(s.env.Catalog, view)
	if owner == nil || owner.OID == s.userOID {
		return nil, nil, nil
	}
	allowed, err := s.askValue(0, s.settings.Current, shardwire.Reads, "SELECT pg_catalog.pg_has_role($1::pg_catalog.name, 'USAGE')", []byte(owner.Name))
	if allowed != "t" {
		return nil, nil, err
	}
	return view, owner, nil
}
