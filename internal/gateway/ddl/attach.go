package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// placeAttached moves a plain table's rows before it becomes a partition of a distributed
// one, since each shard then checks the parent's foreign keys against its own rows.
func (c *change) placeAttached() error {
	cmds := c.commands(pg.AlterTableType_AT_AttachPartition)
	if cmds == nil {
		return nil
	}
	if err := c.lock(); err != nil {
		return err
	}
	parent, child := c.relation(c.Tree.GetAlterTableStmt().Relation), c.relation(cmds[0].Def.GetPartitionCmd().Name)
	if parent == nil || parent.Kind != catalog.Distributed || !parent.Partitioned || parent.ForeignKeys == nil {
		return nil
	}
	// PostgreSQL will have its own error for a table that does not fit.
	if child == nil || child.Kind != catalog.Plain || child.Materialized || child.Parent != 0 || child.ColumnIndex(parent.KeyColumn().Name) < 0 {
		return nil
	}
	place := []shardwire.Statement{sql("SELECT sluice.place_table($1, $2)", child.QualifiedName(), parent.KeyColumn().Name)}
	if err := c.apply(single, place, place); err != nil {
		return err
	}
	c.before, c.messages = c.after, nil
	return nil
}
