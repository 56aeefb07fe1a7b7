package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// onlyPlain reports whether all the named relations have their rows on shard 0 alone.
func (c *change) onlyPlain(names []*pg.Node) bool {
	return !slices.ContainsFunc(names, func(n *pg.Node) bool {
		r := c.relation(n.GetRangeVar())
		return r != nil && r.Kind != catalog.Plain
	})
}

// truncate counts as DDL, because a snapshot from before it would find the table empty.
func (c *change) truncate(s *pg.TruncateStmt) error {
	if err := c.lock(); err != nil {
		return err
	}
	c.fires = c.triggersRead(s)
	c.narrow = c.narrow && !c.fires
	switch alone := c.onlyPlain(s.Relations) && s.Behavior != pg.DropBehavior_DROP_CASCADE; {
	case alone && c.fires:
		return c.truncateLocked(s)
	case alone:
		return c.onFirstAlone()
	}
	if err := c.everywhere(single); err != nil {
		return err
	}
	for _, r := range c.after.Relations() {
		fires := slices.ContainsFunc(r.Triggers, func(t catalog.Trigger) bool { return t.On&catalog.Truncate != 0 })
		if old := c.before.RelationByOID(r.OID); fires && !r.Spread() && old != nil && old.Storage != r.Storage {
			return sqlerr.Unsupported("Truncate it by itself, without CASCADE.", "the TRUNCATE trigger of %s would fire once on each shard", r.Name)
		}
	}
	return nil
}

// triggersRead reports whether a TRUNCATE may fire a trigger that uses rows.
func (c *change) triggersRead(s *pg.TruncateStmt) bool {
	reads := func(t catalog.Trigger) bool {
		f := c.before.FunctionByOID(t.Function)
		return t.On&catalog.Truncate != 0 && (f == nil || f.Unbounded || len(f.Footprint) > 0)
	}
	return slices.ContainsFunc(c.before.Relations(), func(r *catalog.Relation) bool {
		return slices.ContainsFunc(r.Triggers, reads) && (s.Behavior == pg.DropBehavior_DROP_CASCADE || r.Parent != 0 ||
			slices.ContainsFunc(s.Relations, func(n *pg.Node) bool { return c.relation(n.GetRangeVar()) == r }))
	})
}

// truncateLocked waits for the tables first, so that the triggers' snapshot can follow their last writers.
func (c *change) truncateLocked(s *pg.TruncateStmt) error {
	lock, err := tree.Print(&pg.Node{Node: &pg.Node_LockStmt{LockStmt: &pg.LockStmt{Relations: s.Relations, Mode: accessExclusive}}})
	if err != nil {
		return err
	}
	c.answered = 1
	return c.apply(single, []shardwire.Statement{sql(lock), c.own()}, nil)
}

// read is routine.Read. A block is asked about many times, and reading a long one takes seconds.
func (c *change) read(source string) *routine.Code {
	if c.lastRead == nil || c.lastRead.Text() != source {
		c.lastRead = routine.Read(source)
	}
	return c.lastRead
}

// runBlock runs a DO block, which stays on shard 0 if it holds no DDL.
func (c *change) runBlock(s *pg.DoStmt) error {
	if source := tree.BlockSource(s); c.isRoleBlock(source) {
		return c.runRoleBlock(source)
	}
	source, children, err := c.postponeKeys(tree.BlockSource(s))
	if err != nil {
		return err
	} else if children != nil {
		c.SQL = "DO " + sqltext.Literal(source)
	}
	rebound := c.read(c.read(source).Rebind(source, "plpgsql"))
	u := c.before.AnalyzeCode(rebound)
	if bound := c.before.GuardBlock(rebound); bound != source {
		source, c.SQL = bound, "DO "+sqltext.Literal(bound)
	}
	if (u.Dynamic || u.Holds && u.Catches) && u.Reach <= catalog.ShardZero {
		if telling := routine.TellLocks(source); telling != source {
			source, c.SQL = telling, "DO "+sqltext.Literal(telling)
		}
	}
	if why := c.read(source).Unshared; why != "" && u.DDL {
		return sqlerr.Unsupported("Send that statement from the client.", "this DO block %s", why)
	}
	body := source
	if u.SetsConstraints {
		body = routine.NoteConstraints(body)
	}
	if rebound.HasLoops() {
		body = c.before.PaceBlock(body)
	}
	if body != source {
		c.SQL = "DO " + sqltext.Literal(body)
	}
	if u.DDL || u.Dynamic && u.Reach <= catalog.ShardZero {
		if err := c.runCode(source); err != nil {
			return err
		}
		return c.validateBlockKeys(source, children)
	}
	if u.Reach > catalog.ShardZero {
		if err := c.do(first, sql("SELECT")); err != nil { // the refusal may rest on an old catalog
			return err
		}
		return sqlerr.Unsupported("Run its statements from the client, or put them in a function declared with create_distributed_function.",
			"this DO block cannot run on one shard: it %s", u.Why)
	}
	return c.runPlain(u)
}

// runPlain runs code on shard 0, where any DDL in it is refused.
func (c *change) runPlain(u catalog.Usage) error {
	c.Txn.Record()
	part := c.part(c.claiming(u), 0, false)
	// Or the lock rule would turn its errors into restarts whenever anyone writes on shard 0.
	if !u.Excludes && !u.AnyTable {
		part.Access.Proof = shardwire.Shares
	}
	part.Access.Sequences |= shardwire.If(u.RecallsShared, shardwire.Forgets)
	run, err := c.start([]txn.Statement{part})
	if err != nil {
		return err
	}
	// It runs once, so its notices need not wait.
	err = each(run, 0, func(messages []byte) error {
		others, err := c.shelf.tell(messages, c.tellClient)
		c.messages = append(c.messages, others...)
		return err
	})
	c.tag = slices.Clone(run.Tag(0))
	return cmp.Or(err, run.Close())
}

// runSelect runs the SELECTs that are DDL: SELECT INTO, and calls of a distribution function.
func (c *change) runSelect(s *pg.SelectStmt) error {
	leftmost := func(s *pg.SelectStmt) *pg.SelectStmt {
		for s.Larg != nil {
			s = s.Larg
		}
		return s
	}
	if into := leftmost(s).IntoClause; into != nil {
		s = tree.Clone(s)
		leftmost(s).IntoClause = nil
		return c.createAs(&pg.CreateTableAsStmt{Query: &pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: s}}, Into: into, Objtype: pg.ObjectType_OBJECT_TABLE})
	}
	return c.runCode(c.SQL)
}

// createAs creates a plain table, or a materialized view, whose shells on the other shards stay empty.
func (c *change) createAs(s *pg.CreateTableAsStmt) error {
	if s.Query.GetSelectStmt() == nil {
		return sqlerr.Unsupported("Write the query itself after AS.", "CREATE TABLE AS EXECUTE is not supported")
	}
	shell := tree.Clone(s)
	shell.Into.SkipData = true
	empty := c.own()
	var err error
	if empty.SQL, err = tree.Print(&pg.Node{Node: &pg.Node_CreateTableAsStmt{CreateTableAsStmt: shell}}); err != nil {
		return err
	}
	query, err := tree.Print(s.Query)
	if err != nil {
		return err
	}
	shells := []shardwire.Statement{empty}
	if isTemporary(s.Into.Rel) {
		return c.createTemporaryAs(s, empty)
	}
	if allowed, err := c.hasRights(false); err != nil {
		return err
	} else if !allowed {
		return sqlerr.New("42501", "permission denied to create %s", s.Into.Rel.Relname)
	}
	if err := c.lock(); err != nil {
		return err
	}
	if s.Objtype == pg.ObjectType_OBJECT_MATVIEW && c.before.Analyze(query).Reach <= catalog.ShardZero {
		return c.apply(single, []shardwire.Statement{c.own()}, shells)
	}
	c.makesShell = true
	if err := c.apply(single, shells, shells); err != nil {
		return err
	}
	created := slices.IndexFunc(c.after.Relations(), func(r *catalog.Relation) bool { return c.before.RelationByOID(r.OID) == nil })
	if s.Into.SkipData || created < 0 {
		return nil
	}
	if s.Objtype == pg.ObjectType_OBJECT_MATVIEW {
		return c.materialize(c.after.Relations()[created], false)
	}
	return c.fill(c.after.Relations()[created], "", shell.Query)
}

// fill inserts a query's rows into an empty table, as role unless that is empty. It changes the query.
func (c *change) fill(table *catalog.Relation, role string, query *pg.Node) error {
	// The new table must not hide one of the same name further along the search path.
	for _, name := range tree.TablesNamed(query, table.Name) {
		if r := c.relation(name); r != nil {
			name.Schemaname = r.Schema
		}
	}
	rows := query.GetSelectStmt()
	insert := &pg.InsertStmt{
		Relation:   &pg.RangeVar{Schemaname: table.Schema, Relname: table.Name, Inh: true, Relpersistence: "p"},
		SelectStmt: query, Override: pg.OverridingKind_OVERRIDING_NOT_SET,
	}
	// A write in WITH must be at the top.
	if slices.ContainsFunc(rows.WithClause.GetCtes(), func(n *pg.Node) bool { return n.GetCommonTableExpr().Ctequery.GetSelectStmt() == nil }) {
		insert.WithClause, rows.WithClause = rows.WithClause, nil
	}
	text, err := tree.Print(&pg.Node{Node: &pg.Node_InsertStmt{InsertStmt: insert}})
	if err != nil {
		return err
	}
	messages, err := c.query(role, text)
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if count, ok := strings.CutPrefix(string(m.Body()), "INSERT 0 "); ok && m.Type() == 'C' {
			c.setTag("SELECT " + strings.TrimSuffix(count, "\x00"))
		} else if isNotice(m) {
			c.messages = append(c.messages, m...)
		}
	}
	return tidy(err, false)
}
