package ddl

import (
	"errors"
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A shard checks a foreign key against its own rows, before the gateway has seen the key. So it may miss a row that another has.

// explainForeignKey replaces a violation that a shard reports for a key whose referenced rows may be on other shards.
func (c *change) explainForeignKey(err error) error {
	e, ok := errors.AsType[*sqlerr.Error](err)
	if !ok || e.Code != "23503" || c.before.Shards == 1 {
		return err
	}
	child := c.before.Relation(nil, e.SchemaName, e.TableName)
	if child == nil {
		return err
	}
	alter := c.failedCommand(e).GetAlterTableStmt()
	if parent := c.relation(alter.GetRelation()); parent != nil && alter.Cmds[0].GetAlterTableCmd().GetSubtype() == pg.AlterTableType_AT_AttachPartition {
		child = parent // whose keys and placement a new partition gets
	}
	added := c.addedKeys(alter)
	keys := slices.Concat(added, child.ForeignKeys)
	if i := slices.IndexFunc(keys, func(k catalog.ForeignKey) bool { return k.Name == e.ConstraintName }); i >= 0 {
		keys = keys[i : i+1]
	} else {
		keys = slices.DeleteFunc(added, func(k catalog.ForeignKey) bool { return k.Name != "" })
	}
	for _, k := range keys {
		if parent := c.before.RelationByOID(k.Parent); parent != nil && catalog.Crosses(child, parent, k) {
			return sqlerr.Unsupported("Add the key with an ALTER TABLE ... ADD CONSTRAINT of its own, which names it and the referenced columns.",
				"this statement cannot check the rows of %s against those of %s on other shards", child.Name, parent.Name)
		} else if parent != nil && !catalog.Colocated(child, parent, k) {
			return sqlerr.Unsupported("Distribute both tables by columns that the foreign key pairs, or make the referenced table a reference table.",
				"no shard can check a foreign key from the %s %s to the %s %s", child.Kind, child.Name, parent.Kind, parent.Name)
		}
	}
	return err
}

var failedInCode = regexp.MustCompile(`(?s)^SQL statement "(.*?)"\nPL/pgSQL function `)

// failedCommand returns the command that gave an error: one that code ran, or else the client's statement.
func (c *change) failedCommand(e *sqlerr.Error) *pg.Node {
	if found := failedInCode.FindStringSubmatch(e.Where); found != nil {
		if parsed, err := sqltext.Parse(found[1]); err == nil && len(parsed) == 1 {
			return parsed[0].Stmt
		}
	}
	return c.Tree
}

// addedKeys returns the foreign keys that a command adds, with only the names that it gives them.
func (c *change) addedKeys(alter *pg.AlterTableStmt) (keys []catalog.ForeignKey) {
	for _, n := range alter.GetCmds() {
		def := n.GetAlterTableCmd().GetDef()
		for _, constraint := range append([]*pg.Node{def}, def.GetColumnDef().GetConstraints()...) {
			key := constraint.GetConstraint()
			parent := c.relation(key.GetPktable())
			if parent == nil {
				continue
			}
			k := catalog.ForeignKey{Name: key.Conname, Columns: tree.Strings(key.FkAttrs), Parent: parent.OID, ParentColumns: tree.Strings(key.PkAttrs)}
			if column := def.GetColumnDef(); column != nil {
				k.Columns = []string{column.Colname}
			}
			if len(k.ParentColumns) == 0 && len(parent.Unique) > 0 && parent.Unique[0].Primary {
				k.ParentColumns = parent.Unique[0].Columns
			}
			if len(k.Columns) == len(k.ParentColumns) {
				keys = append(keys, k)
			}
		}
	}
	return keys
}

// explainUnmoved replaces a foreign key's violation in a block that places tables, whose rows move only when it has ended.
func (c *change) explainUnmoved(err error) error {
	if e, ok := errors.AsType[*sqlerr.Error](err); !ok || e.Code != "23503" || !placing.MatchString(c.SQL) {
		return err
	}
	return sqlerr.Unsupported("Distribute or attach the table in a statement of its own.", "a foreign key cannot be checked before the rows have moved to their shards")
}

var placing = regexp.MustCompile(`(?i)create_(distributed|reference)_table|\battach\s+partition\b`)

// alignKeyIndexes has each new key rest on the same index on all shards, or a DROP would reach it on some only.
// PostgreSQL takes the oldest that fits, and a REINDEX CONCURRENTLY that has not ended makes that differ.
func (c *change) alignKeyIndexes() error {
	var parent *catalog.Relation
	for _, r := range c.after.Relations() {
		if !c.redefined(r) {
			continue
		}
		for _, k := range r.ForeignKeys {
			if p := c.after.RelationByOID(k.Parent); p != nil && hasChoice(p, k.ParentColumns) {
				parent = p
			}
		}
	}
	if parent == nil {
		return nil
	}
	found, err := c.send(c.all(), privileged("key_indexes"))
	if err != nil || alike(found[0]) {
		return err
	}
	chosen := found[0][0]
	found, err = c.send(c.others(), privileged("move_keys", chosen.value()), privileged("key_indexes"))
	if err != nil || alike(append(found[1], chosen)) {
		return err
	}
	return sqlerr.Unsupported(spareIndexHint, "%s has several indexes for the foreign key, and the shards would not choose the same", parent.Name)
}

const spareIndexHint = "Drop the spare index, or rebuild it with REINDEX INDEX CONCURRENTLY."

// redefined reports whether the statement has made or changed a relation.
func (c *change) redefined(r *catalog.Relation) bool {
	old := c.before.RelationByOID(r.OID)
	return old == nil || old.Fingerprint != r.Fingerprint
}

// hasChoice reports whether several of a table's unique indexes are on these columns.
func hasChoice(table *catalog.Relation, columns []string) bool {
	fitting := 0
	for _, u := range table.Unique {
		if slices.Equal(slices.Sorted(slices.Values(u.Columns)), slices.Sorted(slices.Values(columns))) {
			fitting++
		}
	}
	return fitting > 1
}
