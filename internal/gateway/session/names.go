package session

import (
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/ddl"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// checkNames refuses a statement in which the gateway or a shard would take a name for another table than PostgreSQL.
func (s *session) checkNames(p *plan.Plan) error {
	for _, name := range s.tx.lapsed {
		names := slices.Contains(p.Names, name) && s.env.Catalog.Relation(s.path.schemas, "", name) != nil && !makesOrDrops(p)
		if names || s.codeMayUse(p, name, func(*catalog.Relation) bool { return true }) {
			return ddl.ErrLapsed(name)
		}
	}
	for _, table := range s.env.Catalog.Temporary {
		// Other shards do not have it, and only a path that names pg_temp can put it second.
		before := s.path.schemas[:max(0, slices.Index(s.path.schemas, "pg_temp"))]
		hidden := slices.ContainsFunc(s.env.Catalog.Named(table.Name), func(r *catalog.Relation) bool { return slices.Contains(before, r.Schema) })
		if hidden && slices.Contains(p.Names, table.Name) || s.codeMayUse(p, table.Name, (*catalog.Relation).Spread) {
			return sqlerr.Unsupported("Give the temporary table another name.", "the name %s stands for both a temporary table and another", table.Name)
		}
	}
	for _, name := range p.Unfound {
		if err := s.checkUnfound(name); err != nil {
			return err
		}
	}
	return nil
}

func makesOrDrops(p *plan.Plan) bool {
	d, ok := p.Statement.(*plan.DDL)
	return ok && (d.Tree.GetCreateStmt() != nil || d.Tree.GetDropStmt() != nil)
}

// codeMayUse reports whether a statement sets off code that may use a relation by a name alone, and the relation passes a test.
func (s *session) codeMayUse(p *plan.Plan, name string, test func(*catalog.Relation) bool) bool {
	var reached []uint32
	switch st := p.Statement.(type) {
	case *plan.Query:
		if !st.Access.NoCode() {
			reached = st.Reached
		}
	case *plan.CopyIn:
		if !st.Access.NoCode() {
			reached = st.Reached
		}
	case *plan.Explain:
		return s.codeMayUse(st.Plan, name, test)
	}
	reaches := func(r *catalog.Relation) bool { return slices.Contains(reached, r.OID) && test(r) }
	return slices.ContainsFunc(s.env.Catalog.Named(name), reaches) && s.env.Catalog.CodeMayName(name)
}

// checkUnfound makes sure that PostgreSQL does not find a table where the gateway found none. Shard 0 would use its own part alone.
func (s *session) checkUnfound(name string) error {
	found, err := s.askValue(0, s.settings.Current, shardwire.Reads, "SELECT pg_catalog.to_regclass(pg_catalog.quote_ident($1))::pg_catalog.oid", []byte(name))
	oid, _ := strconv.ParseUint(found, 10, 32) // NULL gives zero, which no relation has
	if err != nil || s.env.Catalog.RelationByOID(uint32(oid)) == nil {
		return err
	}
	if changed, _ := s.refresh(); changed {
		return txn.ErrStaleSchema
	}
	return sqlerr.Unsupported("Name its schema.", "the gateway cannot tell which table %s is under this search path", name)
}
