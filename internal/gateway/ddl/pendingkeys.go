package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// checkPendingKeys checks a table's deferred global keys ahead of DDL that takes no table with triggers yet to fire.
// Such a key queues one for every row that is written, and PostgreSQL's own only for a row that may be a duplicate.
func (c *change) checkPendingKeys() error {
	if c.Alone || c.Options.ReadOnly || !c.before.Deferrable {
		return nil
	}
	command, names := needsTriggersFired(c.Tree)
	for _, name := range names {
		keys, err := c.pendingKeys(c.relation(name))
		if err != nil {
			return err
		} else if keys == nil {
			continue
		}
		set := "SET CONSTRAINTS " + strings.Join(keys, ", ")
		if _, err = c.query("", set+" IMMEDIATE"); err == nil {
			_, err = c.query("", set+" DEFERRED")
		} else if code := sqlerr.From(err).Code; code == "23505" || code == "23P01" {
			err = sqlerr.New("55006", `cannot %s "%s" because it has pending trigger events`, command, name.Relname)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// pendingKeys returns lists of the names of such keys, for a table with its partitions.
func (c *change) pendingKeys(table *catalog.Relation) (keys []string, _ error) {
	if table == nil || table.Kind != catalog.Distributed {
		return nil, nil
	}
	var asks []shardwire.Statement
	for _, r := range c.before.Relations() {
		if !r.Partitioned && slices.ContainsFunc(r.GlobalKeys, func(k catalog.GlobalKey) bool { return k.Deferrable }) && c.descends(r, table) {
			ask := privileged("pending_keys", r.QualifiedName())
			ask.Access = shardwire.Access{Proof: shardwire.Proved, Care: shardwire.Traceless, Code: shardwire.NoCode}
			asks = append(asks, ask)
		}
	}
	replies, err := c.send(slices.DeleteFunc(c.all(), func(shard int) bool { return !c.Txn.Reached(shard) }), asks...)
	for _, r := range slices.Concat(replies...) {
		if list := r.value(); list != "" && !slices.Contains(keys, list) {
			keys = append(keys, list)
		}
	}
	return keys, err
}

// needsTriggersFired returns the tables on which a statement needs all triggers to have fired, and what PostgreSQL's error calls it.
func needsTriggersFired(statement *pg.Node) (command string, tables []*pg.RangeVar) {
	switch n := statement.Node.(type) {
	case *pg.Node_AlterTableStmt:
		return "ALTER TABLE", []*pg.RangeVar{n.AlterTableStmt.Relation}
	case *pg.Node_IndexStmt:
		return "CREATE INDEX", []*pg.RangeVar{n.IndexStmt.Relation}
	case *pg.Node_ClusterStmt:
		return "CLUSTER", []*pg.RangeVar{n.ClusterStmt.Relation}
	case *pg.Node_RenameStmt:
		if n.RenameStmt.RenameType == pg.ObjectType_OBJECT_COLUMN { // a key's triggers are then made anew
			return "ALTER TABLE", []*pg.RangeVar{n.RenameStmt.Relation}
		}
	case *pg.Node_TruncateStmt:
		for _, table := range n.TruncateStmt.Relations {
			tables = append(tables, table.GetRangeVar())
		}
		return "TRUNCATE", tables
	case *pg.Node_DropStmt:
		if n.DropStmt.RemoveType == pg.ObjectType_OBJECT_TABLE {
			for _, table := range n.DropStmt.Objects {
				schema, name := tree.Name(table.GetList().GetItems())
				tables = append(tables, &pg.RangeVar{Schemaname: schema, Relname: name})
			}
			return "DROP TABLE", tables
		}
	}
	return "", nil
}
