package session

import (
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// takeOver runs the queue, whose last step may change settings on a shard's backend, and makes those changes the session's.
func (s *session) takeOver(sql string, sets []catalog.Setting, shard *int) error {
	if err := s.runQueue(); err != nil {
		return err
	}
	var reads, resets []string
	for _, set := range sets {
		read := "pg_catalog.current_setting(" + sqltext.Literal(set.Name) + ", true)"
		if settings.IsOwn(set.Name) { // the backend has its own value until the code sets one
			ifSet := " FROM pg_catalog.pg_settings WHERE name = " + sqltext.Literal(set.Name) + " AND source = 'session')"
			read = "(SELECT " + read + ifSet
			if strings.HasSuffix(set.Name, "timeout") { // or the backend would go on enforcing it, whatever the session sets next
				resets = append(resets, "(SELECT pg_catalog.set_config(name, NULL, false)"+ifSet)
			}
		}
		reads = append(reads, read)
	}
	messages, err := s.env.Ask(*shard, shardwire.Statement{SQL: "SELECT " + strings.Join(append(reads, resets...), ", "), Effect: shardwire.RunsCode})
	if err != nil {
		return err
	}
	rows, err := pgwire.Rows(messages)
	changed := false
	for i := 0; err == nil && i < len(sets); i++ {
		old, known := s.known(s.settings.Current, sets[i].Name)
		if value := rows[0][i]; value != nil && (!known || old != string(value) || s.makesLasting(sql, sets[i])) {
			changed, err = true, s.change(sets[i].Name, new(string(value)), sets[i].Local)
		}
	}
	if err == nil && changed {
		// The node must learn the backend's new values, or it would miss a change back to the old ones.
		s.join(s.level())
		_, err = s.env.Ask(*shard, shardwire.Statement{SQL: "SELECT", Effect: shardwire.RunsCode})
	}
	return err
}

// makesLasting reports whether a statement has given the session a value that it had for this transaction only.
// PostgreSQL shows that to nobody before the commit, so the code must tell.
func (s *session) makesLasting(sql string, set catalog.Setting) bool {
	return !set.Local && s.settings.IsLocal(set.Name) && s.env.Catalog.SurelySets(sql, set)
}
