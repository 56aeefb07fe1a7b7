package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// restoring reports whether the statement seems to come from a dump, which makes a schema in an order of its own. Its steps
// may then leave tables unwritable for a while, with a warning. No other role gets that far, since those may be anyone's tables.
func (c *change) restoring() bool {
	settings, role := c.Options.Settings, c.Options.Role
	if !actsForOwners(c.before) { // an import takes other roles for its statements
		role = cmp.Or(settings.Get("role"), role)
	}
	return Restoring(role, settings.Get("check_function_bodies"))
}

// Restoring reports whether a role with that value of check_function_bodies seems to restore a dump.
func Restoring(role, checksBodies string) bool {
	return role == "sluice" && slices.Contains([]string{"off", "false"}, checksBodies)
}

// restoresCode reports whether a dump adds a trigger or policy, which may use a table that has yet to be placed.
func (c *change) restoresCode() bool {
	return (c.Tree.GetCreateTrigStmt() != nil || c.Tree.GetCreatePolicyStmt() != nil) && c.restoring()
}

// restoredPendingKey returns the foreign key that a dump adds, if that is pending, and else nil.
func (c *change) restoredPendingKey() *pg.Constraint {
	alter, added := c.Tree.GetAlterTableStmt(), c.commands(pg.AlterTableType_AT_AddConstraint)
	if len(added) != 1 || len(alter.Cmds) != 1 || !c.restoring() {
		return nil
	}
	key := added[0].Def.GetConstraint()
	child, parent := c.relation(alter.Relation), c.relation(key.GetPktable())
	if child != nil && parent != nil && !c.crosses(added[0]) && (child.Spread() && parent.Kind == catalog.Plain || child.Kind == catalog.Plain && parent.Kind == catalog.Distributed) {
		return key
	}
	return nil
}

// skipPendingCheck makes such a key NOT VALID, since no shard has the rows to check it.
func (c *change) skipPendingCheck() (err error) {
	if key := c.restoredPendingKey(); key == nil || key.SkipValidation || c.isOfPartitioned(key) {
		return nil
	}
	c.Tree = tree.Clone(c.Tree)
	key := c.restoredPendingKey()
	key.SkipValidation, key.InitiallyValid = true, false
	c.notify("WARNING", "01000", "Place both tables, and then run ALTER TABLE ... VALIDATE CONSTRAINT.", "the pending foreign key %s is added as NOT VALID", key.Conname)
	c.SQL, err = tree.Print(c.Tree)
	return err
}

// partitionedKey returns the one foreign key that the statement adds, if that is pending or spans shards.
func (c *change) partitionedKey() *pg.Constraint {
	if added := c.commands(pg.AlterTableType_AT_AddConstraint); len(added) == 1 && len(c.Tree.GetAlterTableStmt().Cmds) == 1 && c.crosses(added[0]) {
		return added[0].Def.GetConstraint()
	}
	return c.restoredPendingKey()
}

// isOfPartitioned reports whether such a key is a partitioned table's, spelled out as a dump does. Before 18, PostgreSQL has no NOT VALID for those.
func (c *change) isOfPartitioned(key *pg.Constraint) bool {
	return key != nil && !key.SkipValidation && key.Conname != "" && len(key.PkAttrs) == len(key.FkAttrs) && c.relation(c.Tree.GetAlterTableStmt().Relation).Partitioned
}

// addPartitionedPendingKey gives each partition the key unchecked, for the statement to adopt. The gateway then checks the rows itself.
func (c *change) addPartitionedPendingKey() error {
	if err := c.lock(); err != nil {
		return err
	}
	key := c.partitionedKey()
	if !c.isOfPartitioned(key) { // other DDL came first
		return c.everywhere(single)
	}
	table := c.relation(c.Tree.GetAlterTableStmt().Relation)
	var statements []shardwire.Statement
	for _, r := range c.before.Relations() {
		if r.Partitioned || !c.descends(r, table) {
			continue
		}
		own := tree.Clone(c.Tree)
		alter := own.GetAlterTableStmt()
		alter.Relation.Schemaname, alter.Relation.Relname = r.Schema, r.Name
		unchecked := alter.Cmds[0].GetAlterTableCmd().Def.GetConstraint()
		unchecked.SkipValidation, unchecked.InitiallyValid = true, false
		text, err := tree.Print(own)
		if err != nil {
			return err
		}
		statements = append(statements, sql(text), privileged("trust_key", r.QualifiedName(), key.Conname))
	}
	statements, c.answered = append(statements, c.own()), len(statements)
	if err := c.apply(single, statements, statements); err != nil {
		return err
	}
	equalities, err := c.ask(sql(equalitiesSQL, table.QualifiedName(), key.Conname))
	if err != nil {
		return err
	}
	messages, err := c.query("", violationsOf(key, equalities.value(), table, c.relation(key.Pktable)))
	if rows, _ := pgwire.Rows(messages); err != nil || len(rows) == 0 {
		return tidy(err, false)
	}
	e := sqlerr.New("23503", `insert or update on table "%s" violates foreign key constraint "%s"`, table.Name, key.Conname)
	e.SchemaName, e.TableName, e.ConstraintName = table.Schema, table.Name, key.Conname
	return e
}

func (c *change) descends(r, ancestor *catalog.Relation) bool {
	for r != nil && r != ancestor {
		r = c.before.RelationByOID(r.Parent)
	}
	return r != nil
}

// equalitiesSQL gives the test by which a key matches the parent p with the child c. It has the key's own operators, whatever the search path.
const equalitiesSQL = `SELECT pg_catalog.string_agg(pg_catalog.format('p.%I OPERATOR(%s.%s) c.%I%s', p.attname, oprnamespace::pg_catalog.regnamespace, oprname, c.attname,
		CASE WHEN p.attcollation NOT IN (0, c.attcollation) THEN ' COLLATE ' || p.attcollation::pg_catalog.regcollation END), ' AND ')
	FROM pg_catalog.pg_constraint, ROWS FROM (pg_catalog.unnest(confkey), pg_catalog.unnest(conkey), pg_catalog.unnest(conpfeqop)) k (parent, child, equality),
		pg_catalog.pg_attribute p, pg_catalog.pg_attribute c, pg_catalog.pg_operator o
	WHERE conrelid = $1::pg_catalog.regclass AND conname = $2 AND (p.attrelid, p.attnum, c.attrelid, c.attnum, o.oid) = (confrelid, parent, conrelid, child, equality)`

// violationsOf returns a query that gives a row if any of the child's breaks the key.
func violationsOf(key *pg.Constraint, equal string, child, parent *catalog.Relation) string {
	var given []string
	for _, name := range tree.Strings(key.FkAttrs) {
		given = append(given, "c."+sqltext.Quote(name))
	}
	needsParent, only := "pg_catalog.num_nulls(%s) = 0", "ONLY "
	if key.FkMatchtype == "f" {
		needsParent = "pg_catalog.num_nonnulls(%s) > 0"
	}
	if parent.Partitioned {
		only = ""
	}
	return fmt.Sprintf("SELECT 1 FROM %s c WHERE "+needsParent+" AND NOT EXISTS (SELECT FROM %s%s p WHERE %s) LIMIT 1",
		child.QualifiedName(), strings.Join(given, ", "), only, parent.QualifiedName(), equal)
}
