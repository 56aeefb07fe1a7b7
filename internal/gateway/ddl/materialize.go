package ddl

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	names "github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// A materialized view's rows are on shard 0. They are replaced like a table's, by DELETE and INSERT. That is no
// change of schema, readers go on meanwhile, and older snapshots keep the rows that they had.
//
// The query runs under SET ROLE, which code can undo to get the rights of the role that logged in. So it must reach no such code.

func (c *change) refresh(s *pg.RefreshMatViewStmt) error {
	if view := c.relation(s.Relation); view != nil && view.Materialized && !s.SkipData {
		if harmless, err := c.lendsNothing(view); err != nil {
			return err
		} else if harmless {
			if _, err := c.storedQuery(view); err == nil {
				return c.refill(s, view)
			}
		}
	}
	// Under the lock the catalog is the latest, and no function changes once it has been checked.
	return c.runGuarded(single, func() error {
		if err := c.lock(); err != nil {
			return err
		}
		view := c.relation(s.Relation)
		if view == nil || !view.Materialized || s.SkipData {
			return c.onFirstAlone()
		}
		// PostgreSQL's own REFRESH needs no text, and holds code to the owner's role.
		if _, err := c.storedQuery(view); err != nil {
			if sqlerr.From(err).Code != sqlerr.CodeUnsupported || c.before.AnalyzeQuery(view).Reach > catalog.ShardZero {
				return err
			}
			return c.onFirstAlone()
		}
		return c.refill(s, view)
	})
}

// lendsNothing reports whether the view's owner could gain no rights by changing a function during a refresh.
func (c *change) lendsNothing(view *catalog.Relation) (bool, error) {
	if own := view.Owner == c.Options.Role; own || c.after.AnalyzeQuery(view).Code {
		return own, nil
	}
	found, err := c.attached(func(*catalog.Function) bool { return true })
	return found == "", err
}

func (c *change) refill(s *pg.RefreshMatViewStmt, view *catalog.Relation) error {
	if s.Concurrent && !slices.ContainsFunc(view.Unique, func(u catalog.Unique) bool { return u.Exact }) {
		e := sqlerr.New("55000", "cannot refresh materialized view %q concurrently", view.Schema+"."+view.Name)
		e.Hint = "Create a unique index with no WHERE clause on one or more columns of the materialized view."
		return e
	}
	if c.Options.ReadOnly {
		return sqlerr.New("25006", "cannot execute REFRESH MATERIALIZED VIEW in a read-only transaction")
	}
	c.Txn.Record()
	err := c.materialize(view, s.Concurrent)
	c.setTag("REFRESH MATERIALIZED VIEW")
	if err != nil || s.Concurrent {
		return err
	}
	return c.announceRefresh(view)
}

// onFirstAlone runs DDL whose object has no contents on the other shards.
func (c *change) onFirstAlone() error { return c.apply(single, []shardwire.Statement{c.own()}, nil) }

// materialize gives a view the rows of its query. As in PostgreSQL, that runs as the view's owner.
func (c *change) materialize(view *catalog.Relation, concurrently bool) error {
	query, err := c.storedQuery(view)
	if err != nil {
		return err
	}
	if view.Owner != c.Options.Role && !c.after.Private {
		// A session replaces no private catalog within DDL. So DDL meanwhile, which may bring code that was not checked, restarts the statement.
		defer func(shared *catalog.Catalog) { c.after = shared }(c.after)
		c.after = c.after.WithTemporary(nil)
	}
	owner, err := c.ask(privileged("open_view", view.QualifiedName(), strconv.FormatBool(concurrently)))
	if err != nil {
		return err
	}
	if owner.value() != view.Owner {
		return txn.Restart("the materialized view got another owner")
	}
	if _, err := c.Query(c.after, owner.value(), "DELETE FROM "+view.QualifiedName()); err != nil {
		return tidy(err, false)
	}
	if err := c.fill(view, owner.value(), query); err != nil {
		return err
	}
	return c.do(first, privileged("close_view", view.QualifiedName()))
}

// storedQuery returns a view's query as a statement that means the same and stays with its role, or refuses.
func (c *change) storedQuery(view *catalog.Relation) (*pg.Node, error) {
	u := c.after.AnalyzeQuery(view)
	if mayLeaveRole(u.Effects, u.Sets) {
		return nil, sqlerr.Unsupported("Use a table, and fill it with INSERT ... SELECT.", "the query of %s may change a setting, and needs several shards", view.Name)
	}
	if view.Owner != c.Options.Role {
		if err := c.checkUnnamed(view, u.Footprint); err != nil {
			return nil, err
		}
	}
	if c.readsItself(view) {
		return nil, sqlerr.Unsupported("Use a table, and fill it with INSERT ... SELECT.", "the query of %s reads that view through a function, and needs several shards", view.Name)
	}
	parsed, err := sqltext.Parse(view.Definition)
	if err != nil {
		return nil, err
	}
	query := parsed[0].Stmt
	if names.LosesGroups(c.after, query) {
		return nil, sqlerr.Unsupported("Build it with to_tsquery.", "the query of %s has a tsquery constant that could be grouped in another way, and needs several shards", view.Name)
	}
	names.KeepBindings(c.after, c.Path, query)
	return query, names.CheckBindings(c.after, c.Path, view, query)
}

// readsItself reports whether a view's query calls code that reads the view, and so would find it emptied. Code is
// taken to use all tables of a name, so a namesake counts only where PostgreSQL's own REFRESH can stand in.
func (c *change) readsItself(view *catalog.Relation) bool {
	u := c.after.AnalyzeQuery(view)
	namesake := func(r *catalog.Relation) bool { return r.Name == view.Name && r.OID != view.OID }
	return u.Footprint[view.OID] != 0 && (u.Reach <= catalog.ShardZero || !slices.ContainsFunc(c.after.Relations(), namesake))
}

func mayLeaveRole(e catalog.Effects, sets []catalog.Setting) bool {
	return e.SetsRole || e.AnyTable || sets != nil
}

// attachedSQL finds, among some functions, one that PostgreSQL may call where no query names it, as for an index or a type.
const attachedSQL = `SELECT refobjid::pg_catalog.regproc FROM pg_catalog.pg_depend WHERE refobjid OPERATOR(pg_catalog.=) ANY ($1::pg_catalog.oid[])
	AND refclassid OPERATOR(pg_catalog.=) 'pg_catalog.pg_proc'::pg_catalog.regclass AND classid OPERATOR(pg_catalog.<>) ALL (
		'{pg_catalog.pg_trigger, pg_catalog.pg_rewrite, pg_catalog.pg_policy, pg_catalog.pg_attrdef}'::pg_catalog.regclass[]) LIMIT 1`

// attached returns the name of a user's function that passes a test and may run unnamed, if there is one.
func (c *change) attached(test func(*catalog.Function) bool) (string, error) {
	var suspects []string
	for _, f := range c.after.UserFunctions() {
		if f.Source != "" && !f.Trigger && test(f) {
			suspects = append(suspects, strconv.FormatUint(uint64(f.OID), 10))
		}
	}
	if suspects == nil {
		return "", nil
	}
	found, err := c.ask(sql(attachedSQL, "{"+strings.Join(suspects, ",")+"}"))
	return found.value(), err
}

// checkUnnamed refuses while code that no query names could run as another role than the view's owner.
func (c *change) checkUnnamed(view *catalog.Relation, used catalog.Footprint) error {
	refuse := func(why string) error {
		return sqlerr.Unsupported("Log in as "+view.Owner+" to do so.", "%s cannot be filled for its owner, because %s", view.Name, why)
	}
	if mayLeaveRole(c.after.Hidden, nil) || c.defers(c.after.HiddenFootprint) {
		return refuse("the check of a domain could run code as another role")
	}
	if c.defers(used) {
		return refuse("its query writes a table whose constraints may be checked at the commit")
	}
	found, err := c.attached(func(f *catalog.Function) bool { return mayLeaveRole(f.Effects, f.Sets) || c.defers(f.Footprint) })
	if err != nil || found == "" {
		return err
	}
	return refuse("the function " + found + " could run code as another role")
}

// defers reports whether a write may leave a check to the commit, which computes an index's expressions as the session's role.
func (c *change) defers(used catalog.Footprint) bool {
	for oid, touch := range used {
		if r := c.after.RelationByOID(oid); touch&catalog.Writes != 0 && r != nil && r.Deferrable {
			return true
		}
	}
	return false
}
