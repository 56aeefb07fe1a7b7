package session

import (
	"time"

	"github.com/sluicedb/sluice/internal/gateway/meter"
)

// measure counts a statement that has run since the given meter.Now, and returns the present one.
func (s *session) measure(st *step, since time.Duration, err error) time.Duration {
	now, p := meter.Now(), st.portal.statement.plan
	s.server.shapes.Record(&p.Timed, p.SQL, now-since, err != nil)
	if err == nil {
		s.tx.statements++
		st.portal.statement.unsure = false // a shard has accepted its catalog
	}
	return now
}
