package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// restoring reports whether the statement seems to come from a dump, which makes a schema in an order of its own. Its steps
// may then leave tables unwritable for a while, with a warning. No other role gets that far, since those may be anyone's tables.
func (c *change) restoring() bool {
	settings := c.Options.Settings
	return cmp.Or(settings.Get("role"), c.Options.Role) == "sluice" && slices.Contains([]string{"off", "false"}, settings.Get("check_function_bodies"))
}

// restoredPendingKey returns the foreign key that a dump adds, if that is pending, and else nil.
func (c *change) restoredPendingKey() *pg.Constraint {
	alter, added := c.Tree.GetAlterTableStmt(), c.commands(pg.AlterTableType_AT_AddConstraint)
	if len(added) != 1 || len(alter.Cmds) != 1 || !c.restoring() {
		return nil
	}
	key := added[0].Def.GetConstraint()
	child, parent := c.relation(alter.Relation), c.relation(key.GetPktable())
	if child != nil && parent != nil && (child.Spread() && parent.Kind == catalog.Plain || child.Kind == catalog.Plain && parent.Kind == catalog.Distributed) {
		return key
	}
	return nil
}

// skipPendingCheck makes such a key NOT VALID, since no shard has the rows to check it.
func (c *change) skipPendingCheck() (err error) {
	if key := c.restoredPendingKey(); key == nil || key.SkipValidation {
		return nil
	}
	c.Tree = tree.Clone(c.Tree)
	key := c.restoredPendingKey()
	key.SkipValidation, key.InitiallyValid = true, false
	c.notify("WARNING", "01000", "Place both tables, and then run ALTER TABLE ... VALIDATE CONSTRAINT.", "the pending foreign key %s is added as NOT VALID", key.Conname)
	c.SQL, err = tree.Deparse(c.Tree)
	return err
}
