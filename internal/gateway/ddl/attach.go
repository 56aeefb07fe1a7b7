package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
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

// attachedIndexesSQL lists the indexes that the transaction has attached to partitioned ones.
const attachedIndexesSQL = `SELECT pg_catalog.array_agg(line ORDER BY line) FROM pg_catalog.pg_inherits i,
	pg_catalog.concat_ws(' ', inhrelid::pg_catalog.regclass, inhparent::pg_catalog.regclass) line
	WHERE sluice.is_own(i.tableoid, i.ctid, i.xmin)`

// checkAttachedIndexes refuses if the shards have attached different ones of a partition's equal unique indexes; see alignKeyIndexes.
func (c *change) checkAttachedIndexes() error {
	for _, r := range c.after.Relations() {
		if r.Parent == 0 || !slices.ContainsFunc(r.Unique, func(u catalog.Unique) bool { return hasChoice(r, u.Columns) }) {
			continue
		}
		for above := r; above != nil; above = c.after.RelationByOID(above.Parent) {
			if !c.redefined(above) {
				continue
			}
			found, err := c.send(c.all(), sql(attachedIndexesSQL))
			if err != nil || alike(found[0]) {
				return err
			}
			return sqlerr.Unsupported(spareIndexHint, "%s has several indexes that could be attached, and the shards would not choose the same", r.Name)
		}
	}
	return nil
}
