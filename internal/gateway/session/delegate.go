package session

import (
	"errors"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// runLoneDDL runs DDL that is a whole transaction. If it runs another role's code, the backends
// log in as that role, so that the code has no other to go back to.
func (s *session) runLoneDDL(st *step, d *plan.DDL) error {
	owner, err := s.delegate(st.portal.statement, d)
	if err != nil {
		return err
	}
	if owner == nil {
		return s.runDDL(st, d, true)
	}
	s.delegateOID = owner.OID
	defer func() {
		s.delegateOID = 0
		s.adopt()
	}()
	defer s.actAs(owner.Name)()
	if err = s.runDDL(st, d, true); errors.Is(err, txn.ErrStaleSchema) { // the owner may be another, and needs other backends
		return txn.RestartOutdated()
	}
	return err
}

// delegate returns the role to log in as, or nil for the session's own.
func (s *session) delegate(st *statement, d *plan.DDL) (*catalog.Role, error) {
	refresh := d.Tree.GetRefreshMatViewStmt()
	if refresh == nil || s.started() {
		return nil, nil
	}
	if _, err := s.refresh(); err != nil {
		return nil, err
	}
	if err := s.revalidate(st); err != nil {
		return nil, err
	}
	owner := ddl.Delegate(s.env.Catalog, s.path.schemas, refresh)
	if owner == nil || owner.OID == s.userOID {
		return nil, nil
	}
	allowed, err := s.askValue(0, s.settings.Current, shardwire.Reads, "SELECT pg_catalog.pg_has_role($1::pg_catalog.name, 'USAGE')", []byte(owner.Name))
	if allowed != "t" {
		return nil, err
	}
	return owner, nil
}
