package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// A materialized view's rows are on shard 0. They are replaced like a table's, by DELETE and INSERT. That is no
// change of schema, readers go on meanwhile, and older snapshots keep the rows that they had.

func (c *change) refresh(s *pg.RefreshMatViewStmt) error {
	view := c.relation(s.Relation)
	if view == nil || !view.Materialized || s.SkipData {
		return c.runGuarded(single, c.onFirstAlone)
	}
	// PostgreSQL has its own ways to keep the owner's code from reaching the caller's rights.
	if u := c.before.AnalyzeQuery(view); u.Reach <= catalog.ShardZero && (u.Sets != nil || u.Dynamic) {
		return c.runGuarded(single, c.onFirstAlone)
	}
	if s.Concurrent && !slices.ContainsFunc(view.Unique, func(u catalog.Unique) bool { return u.Exact }) {
		e := sqlerr.New("55000", "cannot refresh materialized view %q concurrently", view.Schema+"."+view.Name)
		e.Hint = "Create a unique index with no WHERE clause on one or more columns of the materialized view."
		return e
	}
	if c.Options.ReadOnly {
		return sqlerr.New("25006", "cannot execute REFRESH MATERIALIZED VIEW in a read-only transaction")
	}
	c.Txn.Record()
	err := c.materialize(view)
	c.setTag("REFRESH MATERIALIZED VIEW")
	return err
}

// onFirstAlone runs DDL whose object has no contents on the other shards.
func (c *change) onFirstAlone() error { return c.apply(single, []shardwire.Statement{c.own()}, nil) }

// materialize gives a view the rows of its query. As in PostgreSQL, that runs as the view's owner.
func (c *change) materialize(view *catalog.Relation) error {
	query, err := sqltext.Parse(view.Definition)
	if err != nil {
		return err
	}
	if u := c.after.AnalyzeQuery(view); u.Sets != nil {
		return sqlerr.Unsupported("Use a table, and fill it with INSERT ... SELECT.", "the query of %s changes a setting, and needs several shards", view.Name)
	}
	owner, err := c.ask(privileged("open_view", view.QualifiedName()))
	if err != nil {
		return err
	}
	if _, err := c.Query(c.after, owner.value(), "DELETE FROM "+view.QualifiedName()); err != nil {
		return tidy(err, false)
	}
	if err := c.fill(view, owner.value(), query[0].Stmt); err != nil {
		return err
	}
	return c.do(first, privileged("close_view", view.QualifiedName()))
}
