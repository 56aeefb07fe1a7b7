package session

import (
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// postponed is a role's change of its own password. It waits for the commit, so that a role without rights cannot keep the schema locked.
type postponed struct {
	sql      string
	plan     *plan.DDL
	settings *settings.Values
}

// postpone keeps only the last statement of each role.
func (s *session) postpone(sql string, d *plan.DDL) {
	now := s.settings.Current
	others := slices.DeleteFunc(slices.Clone(s.tx.postponed), func(p postponed) bool { return p.settings.Role == now.Role })
	s.tx.postponed = append(others, postponed{sql, d, now})
}

func (s *session) runPostponed() error {
	for _, p := range s.tx.postponed {
		restore := s.useSettings(p.settings)
		result, err := s.server.ddl.Run(ddl.Statement{
			Statement: shardwire.Statement{SQL: p.sql}, Tree: p.plan.Tree, Alone: true,
			Txn: s.txn, Options: s.begun, Catalog: s.env.Catalog, Path: s.path.schemas,
		})
		restore()
		if err != nil {
			return err
		}
		s.useCatalog(result.Catalog)
	}
	return nil
}
