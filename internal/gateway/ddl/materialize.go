package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/sqltext"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A materialized view's rows are on shard 0. If its query needs other shards, it is emptied and then filled like a table.

func (c *change) refresh(s *pg.RefreshMatViewStmt) error {
	if err := c.lock(); err != nil {
		return err
	}
	view := c.relation(s.Relation)
	if view == nil || !view.Materialized || s.SkipData || c.before.AnalyzeQuery(view).Reach <= catalog.ShardZero {
		return c.apply(single, []shardwire.Statement{c.own()}, nil)
	}
	if err := c.apply(single, []shardwire.Statement{sql("REFRESH MATERIALIZED VIEW " + view.QualifiedName() + " WITH NO DATA")}, nil); err != nil {
		return err
	}
	err := c.materialize(view)
	c.setTag("REFRESH MATERIALIZED VIEW")
	return err
}

// materialize fills an empty view.
func (c *change) materialize(view *catalog.Relation) error {
	// PostgreSQL runs the query as the view's owner. A member of that role must not lend its own rights to the owner's query.
	owns, err := c.ask(sql("SELECT pg_catalog.pg_get_userbyid(relowner) = current_user FROM pg_catalog.pg_class WHERE oid = $1::pg_catalog.regclass", view.QualifiedName()))
	if err != nil {
		return err
	}
	if owns.value() != "t" {
		return sqlerr.Unsupported("SET ROLE to its owner first.", "only its owner can fill %s from several shards", view.Name)
	}
	if err := c.do(first, privileged("open_view", view.QualifiedName(), "true")); err != nil {
		return err
	}
	query, err := sqltext.Parse(view.Definition)
	if err != nil {
		return err
	}
	if err := c.fill(view, query[0].Stmt); err != nil {
		return err
	}
	return c.do(first, privileged("open_view", view.QualifiedName(), "false"))
}
