package ddl

import (
	"cmp"
	"fmt"
	"maps"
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
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A materialized view's rows are on shard 0. They are replaced like a table's, by DELETE and INSERT. That is no
// change of schema, readers go on meanwhile, and older snapshots keep the rows that they had.
//
// The query runs under SET ROLE, which code can undo to get the rights of the role that logged in. No proof that code does not do
// so has held. So if any can run, the backends must be logged in as the owner; see Delegate.
// Migrations create views within larger transactions, so a new view's code is confined instead.

// Delegate returns the role as which a refresh's backends should log in, or nil if the session's will do.
// That takes a transaction of its own, and a caller that has the role's rights.
func Delegate(cat *catalog.Catalog, view *catalog.Relation) *catalog.Role {
	if view == nil || !view.Materialized || callableCode(cat) == nil && !cat.Hidden.Code {
		return nil
	}
	// In PostgreSQL that is still the caller.
	asksLogin := func(text string) bool { return strings.Contains(strings.ToLower(text), "session_user") }
	u := cat.AnalyzeQuery(view)
	for oid := range u.Footprint {
		if r := cat.RelationByOID(oid); r != nil && (asksLogin(r.Definition) || slices.ContainsFunc(r.Policies, asksLogin)) {
			return nil
		}
	}
	if asksLogin(view.Definition) || u.Code && slices.ContainsFunc(callableCode(cat), func(f *catalog.Function) bool { return asksLogin(f.Source) }) {
		return nil
	}
	return cat.Role(view.Owner)
}

func (c *change) refresh(s *pg.RefreshMatViewStmt) error {
	if view := c.relation(s.Relation); view != nil && view.Materialized && !s.SkipData {
		if _, err := c.storedQuery(view); err == nil {
			return c.refill(s, view)
		} else if sqlerr.From(err).Code != sqlerr.CodeUnsupported {
			return err
		}
	}
	var err error
	if c.SQL, err = tree.Print(c.Tree); err != nil { // the session may have qualified the name
		return err
	}
	// Under the lock the catalog is the latest.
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
	replace := func() error {
		if _, err := c.query(view.Owner, "DELETE FROM "+view.QualifiedName()); err != nil {
			return tidy(err, false)
		}
		return c.fill(view, view.Owner, query)
	}
	if c.makesShell && view.Owner != c.Options.Role {
		err = c.confineCode(view, replace)
	} else {
		err = replace()
	}
	if err != nil {
		return err
	}
	return c.do(first, privileged("close_view", view.QualifiedName()))
}

// storedQuery returns a view's query as a statement that means the same and stays with its role, or refuses.
func (c *change) storedQuery(view *catalog.Relation) (*pg.Node, error) {
	// By a view of sluice's, an import hands over the rows that the old server has, which its query may no longer give.
	if given := c.after.Relation(c.Path, "sluice_import", fmt.Sprint("rows_of_", view.OID)); given != nil && given.Owner == "sluice" {
		parsed, err := sqltext.Parse("SELECT * FROM " + given.QualifiedName())
		if err != nil {
			return nil, err
		}
		return parsed[0].Stmt, nil
	}
	u := c.after.AnalyzeQuery(view)
	if mayLeaveRole(u.Effects, u.Sets) {
		return nil, sqlerr.Unsupported("Use a table, and fill it with INSERT ... SELECT.", "the query of %s may change a setting, and needs several shards", view.Name)
	}
	if view.Owner != c.Options.Role {
		suspect := anyCode
		if c.makesShell { // confinement puts no settings back
			suspect = mayLeaveRole
		}
		if code, err := c.codeOf(view, suspect); err != nil || code != "" {
			return nil, cmp.Or(err, error(cannotFill(view, code+" could run as another role")))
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

// callableCode returns the users' functions in SQL and PL/pgSQL, but for those of triggers.
func callableCode(cat *catalog.Catalog) (found []*catalog.Function) {
	for _, f := range cat.UserFunctions() {
		if f.Source != "" && !f.Trigger {
			found = append(found, f)
		}
	}
	return found
}

const attachedSQL = `SELECT sluice.attached_function($1::pg_catalog.oid[], $2::pg_catalog.oid[])`

func cannotFill(view *catalog.Relation, why string) *sqlerr.Error {
	return sqlerr.Unsupported("Fill it by a REFRESH that is a transaction of its own, or log in as "+view.Owner+".",
		"%s cannot be filled for its owner, because %s", view.Name, why)
}

func anyCode(catalog.Effects, []catalog.Setting) bool { return true }

// codeOf names some suspect code of a user's that filling a view can run, or returns "".
func (c *change) codeOf(view *catalog.Relation, suspect func(catalog.Effects, []catalog.Setting) bool) (string, error) {
	u := c.after.AnalyzeQuery(view)
	switch hidden := c.after.Hidden; {
	case u.Code && suspect(u.Effects, u.Sets):
		return "the code behind its query", nil
	case hidden.AnyTable || hidden.Code && suspect(hidden, nil):
		return "the check of a domain", nil
	}
	var functions []uint32
	for _, f := range callableCode(c.after) {
		if suspect(f.Effects, f.Sets) {
			functions = append(functions, f.OID)
		}
	}
	if functions == nil {
		return "", nil
	}
	relations := oidArray(slices.AppendSeq([]uint32{view.OID}, maps.Keys(u.Footprint)))
	if c.makesShell { // code that was let pass may use any other
		relations = "{NULL}"
	}
	found, err := c.ask(sql(attachedSQL, oidArray(functions), relations))
	if err != nil || found.value() == "" {
		return "", err
	}
	return "the function " + found.value(), nil
}

// confineCode fills a view so that no code can leave its owner's role, and fails if any has left work for the session's.
func (c *change) confineCode(view *catalog.Relation, fill func() error) error {
	if code, err := c.codeOf(view, anyCode); err != nil {
		return err
	} else if code == "" {
		return fill()
	}
	count := privileged("later_work")
	before, err := c.send(c.all(), count)
	if err != nil {
		return err
	}
	release := c.Confine()
	err = fill()
	if release(); err != nil {
		return err
	}
	after, err := c.send(c.all(), count)
	if err == nil && !slices.EqualFunc(before[0], after[0], func(a, b reply) bool { return a.value() == b.value() }) {
		return cannotFill(view, "its code has left a deferred check or a cursor, which would run as another role")
	}
	return err
}

func mayLeaveRole(e catalog.Effects, sets []catalog.Setting) bool {
	return e.SetsRole || e.AnyTable || sets != nil
}

func oidArray(oids []uint32) string {
	return strings.NewReplacer("[", "{", "]", "}", " ", ",").Replace(fmt.Sprint(oids))
}
