package ddl

import (
	"slices"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// ALTER COLUMN TYPE makes a column's foreign keys anew, and each shard would check those that were valid against its own rows.

// childKey is a foreign key, by its table's OID and its name.
type childKey struct {
	child uint32
	name  string
}

// retypedKeys returns the valid keys across shards that have a column, at either end, whose type the statement sets.
func (c *change) retypedKeys() (keys []childKey) {
	retyped, table := c.commands(pg.AlterTableType_AT_AlterColumnType), c.relation(c.Tree.GetAlterTableStmt().GetRelation())
	if retyped == nil || table == nil {
		return nil
	}
	among := func(cmds []*pg.AlterTableCmd, names ...string) bool {
		return slices.ContainsFunc(cmds, func(cmd *pg.AlterTableCmd) bool { return slices.Contains(names, cmd.Name) })
	}
	for _, r := range c.before.Relations() {
		for _, k := range r.ForeignKeys {
			concerned := r.OID == table.OID && among(retyped, k.Columns...) || k.Parent == table.OID && among(retyped, k.ParentColumns...)
			dropped := r.OID == table.OID && among(c.commands(pg.AlterTableType_AT_DropConstraint), k.Name)
			if concerned && !dropped && !k.NotValid && !k.Inherited && !r.Partitioned && r.CrossingOf(k.Name) != nil {
				keys = append(keys, childKey{r.OID, k.Name})
			}
		}
	}
	return keys
}

// distrustKeys has shards take keys for NOT VALID, which they then stay.
func (c *change) distrustKeys(keys []childKey) error {
	var statements []shardwire.Statement
	for _, k := range keys {
		statements = append(statements, privileged("distrust_key", c.before.RelationByOID(k.child).QualifiedName(), k.name))
	}
	return c.do(c.all(), statements...)
}

// keepsValues reports whether the statement has changed a table's types in no other way than between integers, or between strings that it has not rewritten.
func (c *change) keepsValues(r *catalog.Relation) bool {
	old, altered := c.before.RelationByOID(r.OID), c.relation(c.Tree.GetAlterTableStmt().GetRelation())
	if old == nil || altered != old {
		return false
	}
	changes := func(n *pg.Node) bool {
		cmd := n.GetAlterTableCmd()
		if cmd.Subtype != pg.AlterTableType_AT_AlterColumnType {
			return true
		}
		def, was, is := cmd.Def.GetColumnDef(), old.Columns[old.ColumnIndex(cmd.Name)], r.Columns[r.ColumnIndex(cmd.Name)]
		both := func(oids ...uint32) bool {
			return slices.Contains(oids, was.Base.OID) && slices.Contains(oids, is.Base.OID)
		}
		using := def.RawDefault
		if cast := using.GetTypeCast(); cast != nil && slices.Equal(tree.Strings(cast.TypeName.Names), tree.Strings(def.TypeName.Names)) && cast.TypeName.Typmods == nil {
			using = cast.Arg
		}
		return using != nil && !tree.Equal(using, tree.Ref(cmd.Name), nil) || is.Generated || is.Nondeterministic ||
			!both(pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID) && (!both(pgtype.TextOID, pgtype.VarcharOID) || old.Storage != r.Storage)
	}
	return !slices.ContainsFunc(c.Tree.GetAlterTableStmt().Cmds, changes)
}

// passEntriesOn gives the entries of a widened table's global keys to the keys that have taken their places, since equal integers
// are spelled alike. It returns the IDs of the keys whose entries are then right, which saves reading every row.
func (c *change) passEntriesOn() (kept []string, err error) {
	old := c.relation(c.Tree.GetAlterTableStmt().GetRelation())
	if old == nil || c.after.RelationByOID(old.OID) == nil || !c.keepsValues(c.after.RelationByOID(old.OID)) {
		return nil, nil
	}
	var statements []shardwire.Statement
	var given []string
	for _, key := range c.after.RelationByOID(old.OID).GlobalKeys {
		k, was := c.after.TableKeys()[key.ID], old.GlobalKey(key.Name)
		if k.GlobalKey == nil || was == nil || !c.before.Locates(was) || slices.Contains(kept, k.ID) || slices.Contains(given, was.ID) {
			continue
		}
		computed := k.Predicate != "" || slices.ContainsFunc(k.Parts, func(p catalog.KeyPart) bool { return p.Column == 0 })
		if _, stays := c.after.TableKeys()[was.ID]; was.ID == k.ID && k.Built {
			kept = append(kept, k.ID)
		} else if !stays && !computed {
			watch, err := globalkey.Watch(k)
			if err != nil {
				return nil, err
			}
			statements = append(statements, watch, privileged("pass_entries", was.ID, k.ID))
			kept, given = append(kept, k.ID), append(given, was.ID)
		}
	}
	return kept, c.do(c.all(), statements...)
}
