package session

import (
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// setsOf returns the settings that a statement's code may change, and whether it does so on every shard.
func setsOf(p *plan.Plan) (sets []catalog.Setting, everywhere bool) {
	switch st := p.Statement.(type) {
	case *plan.Query:
		return st.Sets, st.SetsOnCopies
	case *plan.CopyIn:
		return st.Sets, true
	case *plan.DDL:
		return st.Sets, false
	case *plan.Explain:
		if st.Analyze {
			return setsOf(st.Plan)
		}
	}
	return nil, false
}

func maySet(p *plan.Plan) bool {
	sets, _ := setsOf(p)
	return sets != nil
}

// takeOver follows a queued statement. If that may change settings on backends, it runs it, and makes those changes the session's.
func (s *session) takeOver(st *statement) error {
	if !maySet(st.plan) {
		return nil
	}
	if err := s.runQueue(); err != nil {
		return err
	}
	sets, everywhere := setsOf(st.plan) // it may have been planned again
	from, to := s.env.Last, s.env.Last+1
	if _, isDDL := st.plan.Statement.(*plan.DDL); isDDL {
		from, to = 0, 1
	} else if everywhere {
		from, to = 0, s.env.Catalog.Shards
	}
	ask := func(sql string) (messages []byte, err error) {
		for shard := from; shard < to && err == nil; shard++ {
			messages, err = s.env.Ask(shard, shardwire.Statement{SQL: sql, Effect: shardwire.RunsCode})
		}
		return messages, err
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
	messages, err := ask("SELECT " + strings.Join(append(reads, resets...), ", "))
	if err != nil {
		return err
	}
	rows, err := pgwire.Rows(messages)
	changed := false
	for i := 0; err == nil && i < len(sets); i++ {
		old, known := s.known(s.settings.Current, sets[i].Name)
		if value := rows[0][i]; value != nil && (!known || old != string(value) || s.makesLasting(st.sql, sets[i])) {
			changed, err = true, s.change(sets[i].Name, new(string(value)), sets[i].Local)
		}
	}
	if err == nil && changed {
		// The node must learn the backend's new values, or it would miss a change back to the old ones.
		s.join(s.level())
		_, err = ask("SELECT")
	}
	return err
}

// makesLasting reports whether a statement has given the session a value that it had for this transaction only.
// PostgreSQL shows that to nobody before the commit, so the code must tell.
func (s *session) makesLasting(sql string, set catalog.Setting) bool {
	return !set.Local && s.settings.IsLocal(set.Name) && s.env.Catalog.SurelySets(sql, set)
}
