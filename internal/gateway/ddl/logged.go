package ddl

import (
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// makeLogged takes UNLOGGED out of the statement. It only permits PostgreSQL
// to lose the rows in a crash, and here every failover would lose them.
func (c *change) makeLogged() error {
	logged := tree.Clone(c.Tree)
	if !dropUnlogged(logged) {
		return nil
	}
	c.Tree = logged
	c.notify("NOTICE", "00000", "Unlogged data would be lost at each failover.", "UNLOGGED is ignored")
	var err error
	c.SQL, err = tree.Print(c.Tree)
	return err
}

func dropUnlogged(statement *pg.Node) (found bool) {
	for _, name := range []*pg.RangeVar{
		statement.GetCreateStmt().GetRelation(), statement.GetCreateSeqStmt().GetSequence(), statement.GetCreateTableAsStmt().GetInto().GetRel(),
	} {
		if name.GetRelpersistence() == "u" {
			name.Relpersistence, found = "p", true
		}
	}
	for _, n := range statement.GetAlterTableStmt().GetCmds() {
		if cmd := n.GetAlterTableCmd(); cmd.GetSubtype() == pg.AlterTableType_AT_SetUnLogged {
			cmd.Subtype, found = pg.AlterTableType_AT_SetLogged, true
		}
	}
	return found
}
