package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Shards find what a statement has touched by its locks, and by the catalogs that it has written (sql/0_touched.sql).
// This file adds what those do not tell.

// scope says where shards must look for a statement's changes.
type scope string

const (
	// lockedTables is for one that changes nothing but the relations that it locks, and their row types.
	lockedTables scope = "tables"
	// touchedObjects adds functions, types and all else.
	touchedObjects scope = "objects"
	// allObjects is for changes that the transaction has not made itself, or has made without locks.
	allObjects scope = "all"
	// anew trusts no description.
	anew scope = "anew"
)

func (c *change) scopeOfStatement() scope {
	switch {
	case c.scope != "":
		return c.scope
	case c.stage == rehearsing:
		return allObjects
	case c.changesOnlyTables():
		return lockedTables
	}
	return touchedObjects
}

func (c *change) changesOnlyTables() bool {
	switch n := c.Tree.GetNode().(type) {
	case *pg.Node_CreateStmt, *pg.Node_CreateSeqStmt, *pg.Node_AlterSeqStmt, *pg.Node_TruncateStmt, *pg.Node_CommentStmt, *pg.Node_IndexStmt:
		return true
	case *pg.Node_GrantStmt:
		return n.GrantStmt.Objtype == pg.ObjectType_OBJECT_TABLE
	case *pg.Node_SecLabelStmt:
		return n.SecLabelStmt.Object.GetObjectWithArgs() == nil
	case *pg.Node_AlterTableStmt:
		return !slices.ContainsFunc(n.AlterTableStmt.Cmds, func(cmd *pg.Node) bool { return cmd.GetAlterTableCmd().Behavior == pg.DropBehavior_DROP_CASCADE })
	case *pg.Node_DropStmt:
		kinds := []pg.ObjectType{pg.ObjectType_OBJECT_TABLE, pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_SEQUENCE}
		return slices.Contains(kinds, n.DropStmt.RemoveType) && n.DropStmt.Behavior != pg.DropBehavior_DROP_CASCADE && !slices.ContainsFunc(n.DropStmt.Objects, c.mayHaveCode)
	case *pg.Node_SelectStmt:
		return !tree.Any(c.Tree, func(n *pg.Node) bool {
			return n.GetFuncCall() != nil && !slices.Contains([]string{"create_distributed_table", "create_reference_table"}, tree.Builtin(n))
		})
	}
	return false
}

// mayHaveCode reports whether dropping a table may leave other tables with guards that only its triggers or rules needed.
func (c *change) mayHaveCode(name *pg.Node) bool {
	_, table := tree.Name(name.GetList().GetItems())
	return slices.ContainsFunc(c.before.Named(table), func(r *catalog.Relation) bool { return r.Triggers != nil || r.Rules || r.HasHeirs() })
}

// tableNames returns, as a JSON array, those of all relations in the statement.
func (c *change) tableNames() string {
	names := []string{}
	tree.Each(c.Tree, func(table *pg.RangeVar) { names = append(names, table.Relname) })
	return asJSON(names)
}

// holders returns the keys of the descriptions that the statement may have outdated without locking their objects,
// above all by a new name for something that they spell. It reports false if those could be any.
func (c *change) holders() (keys []string, known bool) {
	statements := []*pg.RawStmt{{Stmt: c.Tree}}
	for _, done := range c.notes.Commands {
		tells := strings.HasPrefix(done.Tag, "ALTER") || slices.Contains([]string{"GRANT", "REVOKE", "DROP OWNED", "CREATE SCHEMA"}, done.Tag)
		if !tells || c.Tree.GetAlterTableStmt() != nil {
			continue
		}
		parsed, err := sqltext.Parse(done.SQL)
		if err != nil || len(parsed) == 0 {
			return nil, false
		}
		statements = append(statements, parsed...)
	}
	keys, known = c.before.LooseHolders(), true
	for _, s := range statements {
		tree.Walk(s, func(n *pg.Node) bool {
			more, ok := c.holdersOf(n)
			keys, known = append(keys, more...), known && ok
			return n.GetCreateSchemaStmt() != nil
		})
	}
	return keys, known
}

func (c *change) holdersOf(statement *pg.Node) (keys []string, known bool) {
	switch n := statement.Node.(type) {
	case *pg.Node_RenameStmt:
		return c.holdersOfRenamed(n.RenameStmt), true
	case *pg.Node_AlterEnumStmt:
		// The tree does not tell the renaming of an empty label from the adding of one.
		_, name := tree.Name(n.AlterEnumStmt.TypeName)
		if old := n.AlterEnumStmt.OldVal; old != "" || slices.ContainsFunc(c.before.Types(), func(t *catalog.Type) bool { return t.Values[""] != 0 && t.Name == name }) {
			keys = c.before.Holders(old)
		}
	case *pg.Node_AlterDomainStmt: // its default is its columns'
		_, name := tree.Name(n.AlterDomainStmt.TypeName)
		keys = c.before.Holders(name)
	case *pg.Node_AlterObjectSchemaStmt, *pg.Node_AlterExtensionStmt: // these take along objects of other names
		return nil, false
	case *pg.Node_DropOwnedStmt:
		keys = c.keysOf(func(r *catalog.Relation) bool { return r.ColumnGrants })
	case *pg.Node_GrantStmt: // it locks nothing
		grant := n.GrantStmt
		onColumns := slices.ContainsFunc(grant.Privileges, func(n *pg.Node) bool { return n.GetAccessPriv().GetCols() != nil })
		if grant.Objtype == pg.ObjectType_OBJECT_TABLE && (onColumns || !grant.IsGrant) {
			keys = c.keysOf(func(r *catalog.Relation) bool {
				return (onColumns || r.ColumnGrants) && slices.ContainsFunc(grant.Objects, func(n *pg.Node) bool { return n.GetRangeVar() == nil || n.GetRangeVar().Relname == r.Name })
			})
		}
	}
	return keys, true
}

func (c *change) holdersOfRenamed(s *pg.RenameStmt) []string {
	switch s.RenameType {
	case pg.ObjectType_OBJECT_COLUMN, pg.ObjectType_OBJECT_ATTRIBUTE:
		return c.before.HoldersOfColumn(s.Relation.Relname, s.Subname)
	case pg.ObjectType_OBJECT_TRIGGER, pg.ObjectType_OBJECT_POLICY, pg.ObjectType_OBJECT_RULE:
		return nil
	}
	name := cmp.Or(s.Subname, s.Relation.GetRelname(), s.Object.GetString_().GetSval())
	if parts := slices.Concat(s.Object.GetList().GetItems(), s.Object.GetObjectWithArgs().GetObjname()); name == "" && parts != nil {
		_, name = tree.Name(parts)
	}
	return c.before.Holders(name)
}

func (c *change) keysOf(test func(*catalog.Relation) bool) (keys []string) {
	for _, r := range c.before.Relations() {
		if test(r) {
			keys = append(keys, r.ObjectKey())
		}
	}
	return keys
}

// describeAgain follows what the gateway has changed since the statement ended. Holders are described whatever their stamps.
func (c *change) describeAgain(holders ...string) error {
	changes, err := c.ask(privileged("describe_again", string(c.scopeOfStatement()), asJSON(append([]string{}, holders...)), c.since()))
	if err != nil {
		return err
	}
	return c.learn(changes.value())
}

// describeAnew is describeAgain for all objects.
func (c *change) describeAnew() error {
	defer func(usual scope) { c.scope = usual }(c.scope)
	c.scope = anew
	return c.describeAgain()
}

// learnStatement takes in the changes that shard 0 described when the statement ended, and those of its holders.
func (c *change) learnStatement(changes string) error {
	switch holders, known := c.holders(); {
	case !known:
		return c.describeAnew()
	case holders != nil:
		return c.describeAgain(holders...)
	}
	return c.learn(changes)
}

// learn reads the changes that shard 0 described.
func (c *change) learn(changes string) error {
	after, err := c.before.Apply([]byte(changes), true)
	if err == nil {
		c.after, c.uncopied = after, changes
	}
	return err
}
