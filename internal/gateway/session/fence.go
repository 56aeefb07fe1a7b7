package session

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// importer is the application_name of sluice import.
const importer = "sluice import"

// checkFence refuses what no trigger sees, such as a large object, once an import has moved the writes back to the old server.
// The import marks that by a function, as for pg_sluice.check_import_fence.
func (s *session) checkFence(p *plan.Plan) error {
	if !mayStoreUnseen(p) {
		return nil
	}
	for _, f := range s.env.Catalog.Functions(nil, "sluice_import", "refuses_ddl") {
		application, _ := s.settings.Current.Get("application_name")
		if owner := s.env.Catalog.Role(operator); owner != nil && owner.OID == f.Owner && application != importer {
			return sqlerr.New("25006", "this database has been moved, and takes no more writes")
		}
	}
	return nil
}

func mayStoreUnseen(p *plan.Plan) bool {
	switch st := p.Statement.(type) {
	case *plan.Query: // the triggers see a write of a table
		return st.Stores && !slices.Contains([]string{"INSERT", "UPDATE", "DELETE", "MERGE"}, st.Command)
	case *plan.Explain:
		return st.Analyze && mayStoreUnseen(st.Plan)
	case *plan.DDL:
		return st.Tree.GetDoStmt() != nil || st.Tree.GetCallStmt() != nil
	}
	return false
}
