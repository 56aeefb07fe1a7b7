package ddl

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"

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
	u := c.before.Analyze(source)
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
	if u = c.before.Analyze(source); u.CallsDDL || u.Dynamic {
		c.scope = "any"
	}
	switch {
	case u.Rows || u.Dynamic:
		c.rowless = false
		if err := staysOnShardZero(u); err != nil {
			return err
		}
		if err := c.apply(relayed, []shardwire.Statement{c.own()}, nil); err != nil {
			return err
		}
		// It may have used a partition that it made itself.
		return staysOnShardZero(c.after.Analyze(source))
	case c.Tree.GetDoStmt() != nil || u.CallsDDL || tree.Any(c.Tree, func(n *pg.Node) bool { return n.GetRangeVar() != nil }):
		return c.explainUnmoved(c.everywhere(block))
	}
	return c.everywhere(single)
}

// explainUnmoved replaces a foreign key's violation in a block that places tables, whose rows move only when it has ended.
func (c *change) explainUnmoved(err error) error {
	if e, ok := errors.AsType[*sqlerr.Error](err); !ok || e.Code != "23503" || !placing.MatchString(c.SQL) {
		return err
	}
	return sqlerr.Unsupported("Distribute or attach the table in a statement of its own.", "a foreign key cannot be checked before the rows have moved to their shards")
}

var placing = regexp.MustCompile(`(?i)create_(distributed|reference)_table|\battach\s+partition\b`)

func staysOnShardZero(u catalog.Usage) error {
	if u.Reach <= catalog.ShardZero {
		return nil
	}
	return sqlerr.Unsupported("Keep DDL apart from statements on distributed and reference tables. EXECUTE may run a string that starts with the DDL's first word.",
		"code that changes the schema may use the rows of plain tables only, and this %s", u.Why)
}

// repeats returns statements that do on another shard the DDL that shard 0 noted.
func repeats(noted reply) (statements []shardwire.Statement, err error) {
	var all []struct{ SQL, Path string }
	if err := json.Unmarshal([]byte(noted.value()), &all); err != nil {
		return nil, err
	}
	for _, ddl := range all {
		if parsed, err := sqltext.Parse(ddl.SQL); err != nil || len(parsed) != 1 {
			return nil, sqlerr.Unsupported("Give EXECUTE one statement at a time.", "this DDL cannot be repeated on the other shards: %s", ddl.SQL)
		}
		statements = append(statements, sql("DO "+sqltext.Literal(fmt.Sprintf(`
			DECLARE path pg_catalog.text := pg_catalog.current_setting('search_path');
			BEGIN
				PERFORM pg_catalog.set_config('search_path', %s, true);
				EXECUTE %s;
				PERFORM pg_catalog.set_config('search_path', path, true);
			END`, sqltext.Literal(ddl.Path), sqltext.Literal(ddl.SQL)))))
	}
	return statements, nil
}
