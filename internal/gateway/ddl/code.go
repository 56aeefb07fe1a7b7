package ddl

import (
	"errors"
	"fmt"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// runCode runs a DO block, SELECT or CALL that changes the schema. Code that uses no rows runs on every
// shard. Other code runs on shard 0, where the plain tables are, and the DDL that it ran is relayed to the rest.
func (c *change) runCode(source string) error {
	u := c.before.AnalyzeCode(c.read(source))
	c.rowless = u.DDL && !u.Rows && !u.Dynamic
	switch allowed, err := c.hasRights(u.CallsDDL || u.Dynamic); {
	case err != nil:
		return err
	case !allowed && (u.DDL || c.Tree.GetDoStmt() == nil):
		return sqlerr.New("42501", "permission denied to change the schema")
	case !allowed:
		return c.runPlain(u)
	}
	if err := c.lock(); err != nil {
		return err
	}
	u = c.before.AnalyzeCode(c.read(source))
	c.queries, c.calls, c.resets = c.before.MayQuery(c.read(source)), u.Code || u.Dynamic, u.Resets
	for _, set := range u.Sets {
		c.settings = append(c.settings, set.Name)
	}
	if err := c.bindBuilt(source, u.CallsDDL || u.Dynamic); err != nil {
		return err
	}
	switch {
	case u.Rows || u.Dynamic:
		c.rowless, c.relayed = false, true
		if err := staysOnShardZero(u); err != nil {
			return err
		}
		if err := c.apply(block, []shardwire.Statement{c.claiming(u)}, nil); err != nil {
			return c.explainForeignKey(err)
		}
		// It may have used a partition that it made itself.
		return staysOnShardZero(c.after.AnalyzeCode(c.read(source)))
	case c.Tree.GetDoStmt() != nil || u.CallsDDL || tree.Any(c.Tree, func(n *pg.Node) bool { return n.GetRangeVar() != nil }):
		return c.explainRowTest(c.explainUnmoved(c.explainForeignKey(c.everywhere(block))))
	}
	if c.replaces = replacesPlacement(c.Tree); c.stage == rehearsing {
		return c.everywhere(rehearsal)
	}
	return c.everywhere(single)
}

func staysOnShardZero(u catalog.Usage) error {
	if u.Reach <= catalog.ShardZero {
		return nil
	}
	return sqlerr.Unsupported("Keep DDL apart from statements on distributed and reference tables. EXECUTE may run a string that starts with the DDL's first word.",
		"code that changes the schema may use the rows of plain tables only, and this %s", u.Why)
}

// followBlock has the other shards do what a block did on shard 0. They run it too, if that used no rows and gives the same schema.
// Otherwise they repeat shard 0's commands.
func (c *change) followBlock(begin shardwire.Statement, statements []shardwire.Statement) error {
	if c.before.Shards == 1 {
		return nil
	}
	if c.relayed || c.notes.UsedPlain {
		return c.repeatCommands(begin)
	}
	// PostgreSQL lets a transaction use a new enum's values only if no savepoint came between.
	if slices.ContainsFunc(c.notes.Commands, func(done command) bool { return done.Tag == "ALTER TYPE" }) {
		return c.followAlike(begin, statements)
	}
	if err := c.do(c.others(), begin); err != nil {
		return err
	}
	err := c.followAlike(savepoint, statements)
	if errors.Is(err, errSchemasDiffer) {
		err = c.repeatCommands(rollBack)
	}
	if err != nil {
		return err
	}
	return c.do(c.others(), release)
}

var errSchemasDiffer = sqlerr.Unsupported("Let the DDL depend on the system catalogs alone, or run it as plain statements.",
	"the statement would give the shards different schemas or rights")

// followAlike runs statements on the other shards, after an opening one, and checks that they changed what shard 0's block did.
func (c *change) followAlike(opening shardwire.Statement, statements []shardwire.Statement) error {
	all, err := c.follow(opening, statements)
	c.followed = statements
	if slices.ContainsFunc(all, c.notes.differ) {
		return errSchemasDiffer
	}
	return err
}

// repeatCommands runs on the other shards, each under its own settings, the commands that shard 0 noted.
func (c *change) repeatCommands(opening shardwire.Statement) error {
	if c.notes.Unrepeatable != "" {
		return sqlerr.Unsupported("Run DDL from PL/pgSQL as the role of the session, or this as a statement of its own.",
			"%s cannot be repeated on the other shards", c.notes.Unrepeatable)
	}
	var statements []shardwire.Statement
	for _, grant := range c.notes.Grants {
		statements = append(statements, sql(grant))
	}
	for _, done := range c.notes.Commands {
		if parsed, err := sqltext.Parse(done.SQL); err != nil || len(parsed) != 1 {
			return sqlerr.Unsupported("Give EXECUTE one statement at a time.", "this DDL cannot be repeated on the other shards: %s", done.SQL)
		}
		statements = append(statements, sql("DO "+sqltext.Literal(fmt.Sprintf(`
			DECLARE command pg_catalog.text := %s; usual pg_catalog.jsonb := sluice.swap_settings(%s);
			BEGIN
				EXECUTE command;
				PERFORM sluice.swap_settings(usual);
			END`, sqltext.Literal(done.SQL), sqltext.Literal(asJSON(done.Settings))))))
	}
	for _, revoke := range c.notes.Revokes {
		statements = append(statements, sql(revoke))
	}
	return c.followAlike(opening, statements)
}
