package session

import (
	"errors"
	"slices"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
)

// PostgreSQL infers a statement's types under the schema at its Parse, and keeps those of the parameters for good.
// A gateway answers a Parse from its own catalog, which may lag behind another gateway's DDL. So the statement
// is unsure until a shard has accepted that catalog, and until then revalidate infers its types anew.

func dependsOnSchema(p *plan.Plan) bool {
	switch p.Statement.(type) {
	case *plan.Query, *plan.Explain, *plan.Declare, *plan.AdvisoryLock:
		return true
	}
	return false
}

// confirmCatalog refreshes the catalog once in a batch, unless that would mean waiting for a failover.
func (s *session) confirmCatalog() {
	w := s.work
	if w.asked || s.tx.private != nil {
		return
	}
	w.asked = true
	w.confirmed = s.server.confirmCatalog(s.env.Context)
	s.adopt()
}

// fixTypes comes before values are encoded for a statement's types, which drivers keep.
func (s *session) fixTypes(st *statement) error {
	if dependsOnSchema(st.plan) {
		s.confirmCatalog()
	}
	if err := s.reuse(st); err != nil {
		return err
	}
	if err := s.awaitMigration(st); err != nil {
		return err
	}
	st.paramsKnown, st.unsure = true, st.unsure && !s.work.confirmed
	return nil
}

// awaitMigration has a shard describe a query while DDL is open. As in PostgreSQL, that waits if the DDL has locked its tables.
// The cached types would be outdated by the time that the query could run.
func (s *session) awaitMigration(st *statement) error {
	q, ok := st.plan.Statement.(*plan.Query)
	if !ok || len(q.Relations) == 0 || !s.work.confirmed || s.tx.private != nil || s.tx.failed || !s.server.config.Schema.Migrating() {
		return nil
	}
	if err := s.prepareToAsk(); err != nil {
		return err
	}
	s.startDescribing(st.text)
	if err := s.server.executor.AwaitTables(&s.env, st.plan, st.types); !errors.Is(err, txn.ErrStaleSchema) {
		return err
	}
	if err := s.catchUp(0); err != nil {
		return err
	}
	return s.reuse(st)
}

// noteParsed is called for each new prepared statement. Those past the limit just stay unsure until they run.
func (w *workspace) noteParsed(st *statement) {
	if st.unsure && len(w.parsed) < maxSteps {
		w.parsed = append(w.parsed, st)
	}
}

// confirmParsed ends a batch. Its statements that are left for later must not take their types from later DDL.
func (s *session) confirmParsed() {
	if !slices.ContainsFunc(s.work.parsed, func(st *statement) bool { return st.unsure && !st.bound }) {
		return
	}
	s.confirmCatalog()
	if s.work.confirmed {
		s.work.trust(s.env.Catalog)
	}
}

// trust notes that a catalog was current after the batch's statements were parsed.
func (w *workspace) trust(cat *catalog.Catalog) {
	for _, st := range w.parsed {
		st.unsure = st.unsure && st.catalog != cat
	}
}
