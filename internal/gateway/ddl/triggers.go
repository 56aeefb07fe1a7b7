package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

var usersTriggers = map[pg.AlterTableType]pg.AlterTableType{
	pg.AlterTableType_AT_DisableTrigAll: pg.AlterTableType_AT_DisableTrigUser,
	pg.AlterTableType_AT_EnableTrigAll:  pg.AlterTableType_AT_EnableTrigUser,
}

// spareHiddenTriggers keeps ENABLE and DISABLE TRIGGER ALL from Sluice's own, for which PostgreSQL would deny them. It still does for those of constraints.
func (c *change) spareHiddenTriggers() (err error) {
	if c.commands(pg.AlterTableType_AT_DisableTrigAll) == nil && c.commands(pg.AlterTableType_AT_EnableTrigAll) == nil {
		return nil
	}
	name := c.Tree.GetAlterTableStmt().Relation
	r := c.Catalog.Relation(c.Path, name.Schemaname, name.Relname)
	if r != nil && (r.Deferrable || len(r.ForeignKeys)+len(r.Referrers()) > 0) {
		return nil
	}
	c.Tree = tree.Clone(c.Tree)
	for all, users := range usersTriggers {
		for _, cmd := range c.commands(all) {
			cmd.Subtype = users
		}
	}
	c.SQL, err = tree.Print(c.Tree)
	return err
}
