package ddl

import (
	"maps"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// newWatches returns what gives each foreign key the triggers that it needs.
func newWatches(cat *catalog.Catalog) (statements []shardwire.Statement, err error) {
	for _, r := range cat.Relations() {
		for _, k := range r.ForeignKeys {
			switch x := r.CrossingOf(k.Name); {
			case x == nil && k.Watched != "":
				statements = append(statements, globalkey.UnwatchReference(r, k.Name))
			case x != nil && !x.IsWatched():
				statements = append(statements, globalkey.WatchReference(x))
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(cat.TableKeys())) {
		if k := cat.TableKeys()[id]; k.Built && k.Outdated {
			s, err := globalkey.Rewatch(k)
			if err != nil {
				return nil, err
			}
			statements = append(statements, s)
		}
	}
	return statements, nil
}

// crosses reports whether a constraint that the statement adds is a foreign key across shards.
func (c *change) crosses(cmd *pg.AlterTableCmd) bool {
	child := c.relation(c.Tree.GetAlterTableStmt().Relation)
	keys := c.addedKeys(&pg.AlterTableStmt{Cmds: []*pg.Node{{Node: &pg.Node_AlterTableCmd{AlterTableCmd: cmd}}}})
	return child != nil && len(keys) == 1 && catalog.Crosses(child, c.before.RelationByOID(keys[0].Parent), keys[0])
}

// uncheckedKeys returns the foreign keys that the statement adds, and whose rows no shard can check.
func (c *change) uncheckedKeys() (keys []*pg.Constraint) {
	for _, cmd := range c.commands(pg.AlterTableType_AT_AddConstraint) {
		if key := cmd.Def.GetConstraint(); !key.SkipValidation && c.crosses(cmd) && !c.relation(c.Tree.GetAlterTableStmt().Relation).Partitioned {
			keys = append(keys, key)
		}
	}
	return keys
}

// validatedKeys returns the names of the keys across shards that the statement validates.
func (c *change) validatedKeys() (names []string) {
	for _, cmd := range c.commands(pg.AlterTableType_AT_ValidateConstraint) {
		if r := c.relation(c.Tree.GetAlterTableStmt().Relation); r != nil && !r.Partitioned && r.CrossingOf(cmd.Name) != nil && r.CrossingOf(cmd.Name).NotValid {
			names = append(names, cmd.Name)
		}
	}
	return names
}

// alterCrossings runs an ALTER TABLE that has such keys. Shards are kept from checking them, and the gateway does so afterwards.
func (c *change) alterCrossings() (err error) {
	if err := c.lock(); err != nil {
		return err
	}
	c.Tree = tree.Clone(c.Tree)
	child, added, names := c.relation(c.Tree.GetAlterTableStmt().Relation), c.uncheckedKeys(), c.validatedKeys()
	if added == nil && names == nil { // other DDL came first
		return c.everywhere(single)
	}
	c.narrow = false // the check locks the parents
	for _, key := range added {
		key.SkipValidation, key.InitiallyValid = true, false
	}
	if c.SQL, err = tree.Print(c.Tree); err != nil {
		return err
	}
	// A role that does not own the table must not get to run anything on it.
	if err := c.checkOwner(child); err != nil {
		return err
	}
	if err := c.trustKeys(child, names); err != nil {
		return err
	}
	recent := added != nil || c.before.Changed
	if err := c.everywhere(single); err != nil {
		return err
	}
	now := c.after.RelationByOID(child.OID)
	for _, key := range added {
		name := c.nameOfAdded(now, key, names)
		if name == "" {
			return errKeyChanged
		}
		names = append(names, name)
	}
	for _, name := range names {
		if err := c.validate(now, name, recent); err != nil {
			return err
		}
	}
	if err := c.trustKeys(now, names); err != nil {
		return err
	}
	if err := c.describeAgain(); err != nil {
		return err
	}
	return c.do(c.others(), c.copies()...)
}

// nameOfAdded returns the name that a key of the statement has got, other than those found already, or "".
// An unnamed key may get the name of one that the statement drops, so it is the newest that fits.
func (c *change) nameOfAdded(child *catalog.Relation, key *pg.Constraint, found []string) (name string) {
	if key.Conname != "" {
		return key.Conname
	}
	parent, newest := c.relation(key.Pktable), -1
	for _, k := range child.ForeignKeys {
		named := slices.ContainsFunc(c.commands(pg.AlterTableType_AT_AddConstraint), func(cmd *pg.AlterTableCmd) bool {
			return cmd.Def.GetConstraint().GetConname() == k.Name
		})
		fits := k.NotValid && parent != nil && k.Parent == parent.OID && slices.Equal(tree.Strings(key.FkAttrs), k.Columns)
		if fits && !named && k.Place > newest && !slices.Contains(found, k.Name) {
			name, newest = k.Name, k.Place
		}
	}
	return name
}

func (c *change) trustKeys(child *catalog.Relation, names []string) error {
	var statements []shardwire.Statement
	for _, name := range names {
		statements = append(statements, privileged("trust_key", child.QualifiedName(), name))
	}
	return c.do(c.all(), statements...)
}

// validate checks all of a table's rows against a key. Recent says that rows which the transaction's snapshot lacks have not been checked.
func (c *change) validate(child *catalog.Relation, name string, recent bool) error {
	x := child.CrossingOf(name)
	if x == nil {
		return errKeyChanged
	}
	sizes, err := c.send(c.all(), sql(sizeSQL, child.QualifiedName()))
	if err != nil {
		return err
	}
	holders := slices.DeleteFunc(c.all(), func(shard int) bool { return sizes[0][shard].value() == "0" })
	if len(holders) == 0 {
		return nil
	}
	for _, r := range []*catalog.Relation{child, x.To.Table} {
		if recent && err == nil {
			err = c.seeAllRows(r, c.all())
		}
	}
	if err == nil {
		err = c.do(holders, globalkey.NoteReferences(x))
	}
	if err != nil {
		return err
	}
	checker := globalkey.Checker{Catalog: c.after, Run: c.sendParts, Building: true}
	return checker.Check(holders)
}

var errKeyChanged = sqlerr.Unsupported("Add the foreign key in a statement of its own.", "the statement both adds a foreign key across shards and changes its columns")
