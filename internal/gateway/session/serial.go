package session

import (
	"cmp"

	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/serial"
)

func (s *session) forKeys() serial.Session {
	return serial.Session{
		Context: s.env.Context, Cluster: s.server.config.Shards, Txn: s.txn,
		Catalog: s.env.Catalog, Path: s.path.schemas, Role: cmp.Or(s.settings.Current.Role, s.user),
	}
}

// drawKey reports whether it has given its serial key to a statement that commits at once. PostgreSQL
// must have accepted the statement's text before, since an error's position would be in another.
func (s *session) drawKey(st *execute.Statement) bool {
	if q, ok := st.Plan.Statement.(*plan.Query); !ok || !q.Access.Draws() {
		return false
	}
	d := s.server.executor.Described(&s.env, st.Plan, st.ParamTypes)
	return d != nil && len(d.ParamTypes) == st.Plan.Params && s.keys.Draw(s.forKeys(), st, d.ParamTypes)
}
