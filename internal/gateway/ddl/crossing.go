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

// crosses reports whether a constraint that the statement adds is a foreign key across shards. A column that it adds and fills is taken to have its parent's type.
func (c *change) crosses(cmd *pg.AlterTableCmd) bool {
	child := c.relation(c.Tree.GetAlterTableStmt().Relation)
	keys := c.addedKeys(&pg.AlterTableStmt{Cmds: []*pg.Node{{Node: &pg.Node_AlterTableCmd{AlterTableCmd: cmd}}}})
	if child == nil || len(keys) != 1 {
		return false
	}
	k, parent, grown := keys[0], c.before.RelationByOID(keys[0].Parent), *child
	for _, add := range c.commands(pg.AlterTableType_AT_AddColumn) {
		name := add.Def.GetColumnDef().Colname
		if i := slices.Index(k.Columns, name); i >= 0 && fillsColumn(add) && parent.ColumnIndex(k.ParentColumns[i]) >= 0 {
			column := parent.Columns[parent.ColumnIndex(k.ParentColumns[i])]
			column.Name, column.Default = name, ""
			grown.Columns = append(slices.Clip(grown.Columns), column)
		}
	}
	return catalog.Crosses(&grown, parent, k)
}

// fillsColumn reports whether ADD COLUMN is sure to run, and may give the rows other values than NULL.
func fillsColumn(add *pg.AlterTableCmd) bool {
	return !add.MissingOk && slices.ContainsFunc(add.Def.GetColumnDef().Constraints, func(n *pg.Node) bool {
		return n.GetConstraint().Contype == pg.ConstrType_CONSTR_DEFAULT || n.GetConstraint().Contype == pg.ConstrType_CONSTR_GENERATED
	})
}

// liftKeys turns the REFERENCES of a column that the statement adds and fills into a command of its own, if that is a key across shards.
func (c *change) liftKeys() {
	alter := c.Tree.GetAlterTableStmt()
	for _, add := range c.commands(pg.AlterTableType_AT_AddColumn) {
		def := add.Def.GetColumnDef()
		var kept []*pg.Node
		var lifted *pg.Constraint
		for _, n := range def.Constraints {
			switch k := n.GetConstraint(); {
			case lifted != nil && k.Contype >= pg.ConstrType_CONSTR_ATTR_DEFERRABLE && k.Contype <= pg.ConstrType_CONSTR_ATTR_IMMEDIATE:
				lifted.Initdeferred = lifted.Initdeferred || k.Contype == pg.ConstrType_CONSTR_ATTR_DEFERRED
				lifted.Deferrable = lifted.Deferrable || lifted.Initdeferred || k.Contype == pg.ConstrType_CONSTR_ATTR_DEFERRABLE
				continue
			case k.Pktable != nil:
				own := tree.Clone(n)
				lifted, own.GetConstraint().FkAttrs = own.GetConstraint(), tree.Names(def.Colname)
				if cmd := (&pg.AlterTableCmd{Subtype: pg.AlterTableType_AT_AddConstraint, Def: own, Behavior: pg.DropBehavior_DROP_RESTRICT}); c.crosses(cmd) {
					alter.Cmds = append(alter.Cmds, &pg.Node{Node: &pg.Node_AlterTableCmd{AlterTableCmd: cmd}})
					continue
				}
			}
			kept, lifted = append(kept, n), nil
		}
		def.Constraints = kept
	}
}

// uncheckKeys makes NOT VALID the foreign keys that the statement adds, and whose rows no shard can check. It changes c.Tree, and returns them.
func (c *change) uncheckKeys() (keys []*pg.Constraint) {
	if child := c.relation(c.Tree.GetAlterTableStmt().GetRelation()); child == nil || child.Partitioned {
		return nil
	}
	c.Tree = tree.Clone(c.Tree)
	c.liftKeys()
	for _, cmd := range c.commands(pg.AlterTableType_AT_AddConstraint) {
		if key := cmd.Def.GetConstraint(); !key.SkipValidation && c.crosses(cmd) {
			key.SkipValidation, key.InitiallyValid, keys = true, false, append(keys, key)
		}
	}
	return keys
}

// concernsCrossings reports whether the statement would have shards check a key across shards.
func (c *change) concernsCrossings() bool {
	trial := &change{Statement: c.Statement, before: c.before}
	return trial.uncheckKeys() != nil || c.validatedKeys() != nil || c.retypedKeys() != nil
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
	child, added, names, retyped := c.relation(c.Tree.GetAlterTableStmt().Relation), c.uncheckKeys(), c.validatedKeys(), c.retypedKeys()
	if added == nil && names == nil && retyped == nil { // other DDL came first
		return c.everywhere(single)
	}
	c.narrow = false // the check locks the parents
	if added != nil {
		if c.SQL, err = tree.Print(c.Tree); err != nil {
			return err
		}
	}
	// A role that does not own the table must not get to run anything on it.
	if err := c.checkOwner(child); err != nil {
		return err
	}
	if err := c.trustKeys(child, names); err != nil {
		return err
	}
	if err := c.distrustKeys(retyped); err != nil {
		return err
	}
	recent := added != nil || retyped != nil || c.before.Changed
	if err := c.everywhere(single); err != nil {
		return c.explainRowTest(c.explainForeignKey(err))
	}
	now := c.after.RelationByOID(child.OID)
	for _, key := range added {
		name := c.nameOfAdded(now, key, names)
		if name == "" {
			return errKeyChanged
		}
		names = append(names, name)
	}
	var doubtful []childKey
	for _, name := range names {
		doubtful = append(doubtful, childKey{child.OID, name})
	}
	// The statement may have dropped a key's other column.
	retyped = slices.DeleteFunc(retyped, func(k childKey) bool {
		return !slices.ContainsFunc(c.after.RelationByOID(k.child).ForeignKeys, func(now catalog.ForeignKey) bool { return now.Name == k.name })
	})
	if c.keepsValues(now) {
		return c.settleKeys(doubtful, retyped, recent)
	}
	return c.settleKeys(append(doubtful, retyped...), nil, recent)
}

// settleKeys checks the rows of some keys, and marks those and others as valid.
func (c *change) settleKeys(doubtful, sound []childKey, recent bool) error {
	for _, k := range doubtful {
		if err := c.validate(c.after.RelationByOID(k.child), k.name, recent); err != nil {
			return err
		}
	}
	for _, k := range slices.Concat(doubtful, sound) {
		if err := c.trustKeys(c.after.RelationByOID(k.child), []string{k.name}); err != nil {
			return err
		}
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
