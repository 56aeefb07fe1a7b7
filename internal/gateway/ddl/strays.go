package ddl

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// After a split each half has the other's rows until it has deleted them, which takes hours for a large table. Those strays must not
// be validated, indexed or moved. So a statement waits for the deletion, unless it reads no table that still has any. Its text
// says which it may read, and afterwards the halves check that by PostgreSQL's counts.

// passStrays spares the statement that wait, if it can.
func (c *change) passStrays() error {
	c.siftedAt = 0
	if failed := c.runner.metStrays.Load(); len(c.before.Halves) == 0 || failed != nil && *failed == c.Options.ID {
		return nil
	}
	read, known := c.tablesRead()
	if !known {
		return nil
	}
	c.siftedAt = c.before.Shards
	replies, err := c.send(c.before.Halves, privileged("has_strays", strconv.Itoa(c.before.Shards), asJSON(read)))
	if err == nil && slices.ContainsFunc(replies[0], func(r reply) bool { return r.value() != "f" }) {
		c.siftedAt = 0
	}
	return err
}

func (c *change) isSifted() bool { return c.siftedAt != 0 }

// stillPassesStrays follows the schema's lock, which may have been taken after other changes than those that passStrays knew.
func (c *change) stillPassesStrays(known *catalog.Catalog) error {
	if c.Catalog != nil && len(c.before.Halves) > 0 && c.before.Shards != known.Shards {
		return txn.RestartOutdated() // so that passStrays knows of the split
	} else if !c.isSifted() {
		return nil
	}
	stale := *c
	stale.before = known
	before, _ := stale.tablesRead()
	if now, isKnown := c.tablesRead(); c.before.Shards == c.siftedAt && (c.Catalog == nil || isKnown && slices.Equal(now, before)) {
		return nil
	}
	c.siftedAt = 0
	return txn.Restart("the schema has changed during a split")
}

// checkStraysUnread makes the transaction's next attempt wait, if the statement has read strays after all.
func (c *change) checkStraysUnread() error {
	if !c.isSifted() || !c.locked || c.Options.Level == txn.Bare {
		return nil
	}
	replies, err := c.send(c.Catalog.Halves, privileged("has_read_strays"))
	if err != nil || !slices.ContainsFunc(replies[0], func(r reply) bool { return r.value() != "f" }) {
		return err
	}
	c.runner.metStrays.Store(&c.Options.ID)
	return txn.Restart("the statement must wait for the end of a split")
}

// forgetHalves follows a change that has waited for the deletion, and spares later scans their condition.
func (c *change) forgetHalves() error {
	if c.isSifted() || len(c.after.Halves) == 0 {
		return nil
	}
	if err := c.do(c.all(), privileged("forget_halves")); err != nil {
		return err
	}
	return c.describeAgain()
}

// tablesRead returns the sorted names of the tables whose rows the statement may read, and whether it can tell.
func (c *change) tablesRead() (names []string, known bool) {
	var named []*catalog.Relation
	tree.Each(c.Tree, func(name *pg.RangeVar) { named = append(named, c.relation(name)) })
	named = slices.DeleteFunc(named, func(r *catalog.Relation) bool { return r == nil })
	// The deletion cannot lock a materialized view.
	if slices.ContainsFunc(named, func(r *catalog.Relation) bool { return r.Materialized }) && c.Tree.GetViewStmt() == nil {
		return nil, false
	}
	if c.readsNoRows() {
		return []string{}, true
	}
	read, known := c.targets()
	if !known || slices.Contains(read, nil) {
		return nil, false
	}
	if c.Tree.GetAlterTableStmt() != nil {
		read = append(read, named...)
	}
	read = c.withRelatives(read)
	// Until the deletion's end, a global key's index passes for a deferrable one.
	if slices.ContainsFunc(append(named, read...), func(r *catalog.Relation) bool { return hasGlobalKeys(r) || r.Materialized }) {
		return nil, false
	}
	names = []string{}
	for _, r := range read {
		names = append(names, r.QualifiedName())
	}
	slices.Sort(names)
	return slices.Compact(names), true
}

func hasGlobalKeys(r *catalog.Relation) bool { return len(r.GlobalKeys) > 0 }

// targets returns the tables on which a statement works, with nil for a name that means none.
func (c *change) targets() (tables []*catalog.Relation, known bool) {
	switch n := c.Tree.Node.(type) {
	case *pg.Node_AlterTableStmt:
		return append(tables, c.relation(n.AlterTableStmt.Relation)), n.AlterTableStmt.Objtype == pg.ObjectType_OBJECT_TABLE && !cascades(c.Tree)
	case *pg.Node_IndexStmt:
		return append(tables, c.relation(n.IndexStmt.Relation)), true
	case *pg.Node_CreateStmt:
		return c.relations(n.CreateStmt.InhRelations), true
	case *pg.Node_TruncateStmt:
		tables = c.relations(n.TruncateStmt.Relations)
		hasTriggers := slices.ContainsFunc(c.withRelatives(tables), func(r *catalog.Relation) bool { return len(r.Triggers) > 0 })
		return tables, n.TruncateStmt.Behavior != pg.DropBehavior_DROP_CASCADE && !hasTriggers
	case *pg.Node_DropStmt:
		for _, object := range n.DropStmt.Objects {
			if n.DropStmt.RemoveType != pg.ObjectType_OBJECT_TABLE {
				return nil, false
			}
			schema, name := tree.Name(object.GetList().GetItems())
			if r := c.before.Relation(c.Path, schema, name); r != nil {
				tables = append(tables, r)
			}
		}
		return tables, n.DropStmt.Behavior != pg.DropBehavior_DROP_CASCADE
	case *pg.Node_SelectStmt:
		return c.placed(n.SelectStmt)
	}
	return nil, false
}

func (c *change) relations(names []*pg.Node) (tables []*catalog.Relation) {
	for _, name := range names {
		tables = append(tables, c.relation(name.GetRangeVar()))
	}
	return tables
}

func cascades(statement *pg.Node) bool {
	return tree.Any(statement, func(n *pg.Node) bool { return n.GetAlterTableCmd().GetBehavior() == pg.DropBehavior_DROP_CASCADE })
}

// placed is targets for a query that only gives tables their first placement, by their plain names.
func (c *change) placed(q *pg.SelectStmt) (tables []*catalog.Relation, known bool) {
	for _, target := range q.TargetList {
		call := target.GetResTarget().GetVal()
		args := call.GetFuncCall().GetArgs()
		if name := tree.Builtin(call); name != "create_distributed_table" && name != "create_reference_table" ||
			len(args) == 0 || slices.ContainsFunc(args, func(n *pg.Node) bool { return n.GetAConst() == nil }) {
			return nil, false
		}
		text := args[0].GetAConst().GetSval().GetSval()
		if strings.ToLower(text) != text || strings.ContainsAny(text, `" `) {
			return nil, false
		}
		schema, name, isQualified := strings.Cut(text, ".")
		if !isQualified {
			schema, name = "", text
		}
		tables = append(tables, c.before.Relation(c.Path, schema, name))
	}
	return tables, tree.Equal(c.Tree, tree.Node(tree.Query(q.TargetList)), nil)
}

// withRelatives adds the tables' ancestors, all descendants of those, and the tables that foreign keys join to any of them.
// Only ALTER TABLE and the making of a partition look at what a key refers to.
func (c *change) withRelatives(tables []*catalog.Relation) (all []*catalog.Relation) {
	family := map[uint32]bool{}
	var add func(oid uint32)
	add = func(oid uint32) {
		if r := c.before.RelationByOID(oid); r != nil && !family[oid] {
			family[oid] = true
			for _, next := range slices.Concat(r.Heirs(), r.OtherParents, []uint32{r.Parent}) {
				add(next)
			}
		}
	}
	for _, r := range tables {
		if r != nil {
			add(r.OID)
		}
	}
	var joined []uint32
	for _, r := range c.before.Relations() {
		for _, key := range r.ForeignKeys {
			if family[key.Parent] && c.Tree.GetIndexStmt() == nil {
				joined = append(joined, r.OID)
			} else if family[r.OID] && (c.Tree.GetAlterTableStmt() != nil || c.Tree.GetCreateStmt() != nil) {
				joined = append(joined, key.Parent)
			}
		}
	}
	for _, oid := range joined {
		add(oid)
	}
	for oid := range family {
		all = append(all, c.before.RelationByOID(oid))
	}
	return all
}

// readsNoRows reports whether the statement changes only catalogs, or else what strays cannot make wrong.
// It must not rename a schema or give a table statistics, since the deletion's lock on a table keeps neither away.
func (c *change) readsNoRows() bool {
	switch n := c.Tree.Node.(type) {
	case *pg.Node_CommentStmt, *pg.Node_GrantStmt, *pg.Node_AlterDefaultPrivilegesStmt, *pg.Node_ViewStmt, *pg.Node_CreateFunctionStmt,
		*pg.Node_CreateTrigStmt, *pg.Node_CreatePolicyStmt, *pg.Node_AlterPolicyStmt, *pg.Node_CreateSeqStmt, *pg.Node_AlterSeqStmt,
		*pg.Node_CreateEnumStmt, *pg.Node_CompositeTypeStmt, *pg.Node_CreateDomainStmt,
		*pg.Node_CreateRoleStmt, *pg.Node_AlterRoleStmt, *pg.Node_AlterRoleSetStmt, *pg.Node_DropRoleStmt, *pg.Node_GrantRoleStmt:
		return true
	case *pg.Node_CreateSchemaStmt:
		return n.CreateSchemaStmt.SchemaElts == nil
	case *pg.Node_AlterEnumStmt:
		return n.AlterEnumStmt.OldVal == "" // keys are hashed by their labels
	case *pg.Node_VacuumStmt:
		return !hasOption(n.VacuumStmt.Options, "full")
	case *pg.Node_RenameStmt:
		r := c.relation(n.RenameStmt.Relation) // a global key's entries are made anew with its columns' names
		return n.RenameStmt.Relation != nil && (r == nil || !slices.ContainsFunc(c.withRelatives([]*catalog.Relation{r}), hasGlobalKeys))
	case *pg.Node_DropStmt:
		return n.DropStmt.Behavior != pg.DropBehavior_DROP_CASCADE && slices.Contains(rowlessObjects, n.DropStmt.RemoveType)
	case *pg.Node_AlterTableStmt:
		return n.AlterTableStmt.Objtype == pg.ObjectType_OBJECT_TABLE && !cascades(c.Tree) &&
			!slices.ContainsFunc(n.AlterTableStmt.Cmds, func(cmd *pg.Node) bool { return !c.altersNoRows(cmd.GetAlterTableCmd()) })
	}
	return false
}

var (
	rowlessObjects = []pg.ObjectType{
		pg.ObjectType_OBJECT_INDEX, pg.ObjectType_OBJECT_VIEW, pg.ObjectType_OBJECT_TRIGGER, pg.ObjectType_OBJECT_POLICY, pg.ObjectType_OBJECT_SEQUENCE,
		pg.ObjectType_OBJECT_FUNCTION, pg.ObjectType_OBJECT_PROCEDURE, pg.ObjectType_OBJECT_TYPE, pg.ObjectType_OBJECT_DOMAIN, pg.ObjectType_OBJECT_SCHEMA,
	}
	rowlessCommands = []pg.AlterTableType{
		pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_DropNotNull, pg.AlterTableType_AT_DropConstraint,
		pg.AlterTableType_AT_SetStatistics, pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions, pg.AlterTableType_AT_ChangeOwner,
		pg.AlterTableType_AT_EnableRowSecurity, pg.AlterTableType_AT_DisableRowSecurity, pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_DisableTrig,
	}
)

func (c *change) altersNoRows(cmd *pg.AlterTableCmd) bool {
	switch cmd.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		return c.needsNoValues(cmd.Def.GetColumnDef())
	case pg.AlterTableType_AT_AddConstraint:
		return cmd.Def.GetConstraint().GetContype() == pg.ConstrType_CONSTR_CHECK && cmd.Def.GetConstraint().GetSkipValidation()
	default:
		return slices.Contains(rowlessCommands, cmd.Subtype)
	}
}

// needsNoValues reports whether PostgreSQL adds a column without a look at the rows.
func (c *change) needsNoValues(column *pg.ColumnDef) bool {
	schema, name := tree.Name(column.GetTypeName().GetNames())
	if t := c.before.Type(c.Path, schema, name); t != nil && t.Kind == catalog.Domain || strings.Contains(name, "serial") {
		return false
	}
	var isRequired, hasValue bool
	for _, n := range column.Constraints {
		switch constraint := n.GetConstraint(); constraint.GetContype() {
		case pg.ConstrType_CONSTR_NULL:
		case pg.ConstrType_CONSTR_NOTNULL:
			isRequired = true
		case pg.ConstrType_CONSTR_DEFAULT:
			value := constraint.RawExpr
			if cast := value.GetTypeCast(); cast != nil {
				value = cast.Arg
			}
			if value.GetAConst() == nil && value.GetSqlvalueFunction() == nil && tree.Builtin(value) != "now" {
				return false
			}
			hasValue = !value.GetAConst().GetIsnull()
		default:
			return false
		}
	}
	return hasValue || !isRequired
}
