package ddl

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// A temporary table is PostgreSQL's own, on the backend that the transaction has on shard 0. So it changes
// no schema and takes no lock, and the session drops it before the commit, when it gives up that backend.

// ErrLapsed refuses the use of a temporary table after its transaction.
func ErrLapsed(name string) error {
	return sqlerr.Unsupported("Create, use and drop it in one transaction.", "the temporary table %s cannot outlast its transaction, because sessions share backends", name)
}

func isTemporary(name *pg.RangeVar) bool {
	return name.GetRelpersistence() == "t" || name.GetSchemaname() == "pg_temp"
}

// runTemporary runs a statement if it concerns temporary tables alone.
func (c *change) runTemporary() (handled bool, err error) {
	var names []*pg.RangeVar
	switch n := c.Tree.Node.(type) {
	case *pg.Node_CreateStmt:
		if isTemporary(n.CreateStmt.Relation) {
			return true, c.createTemporary(n.CreateStmt.Relation, n.CreateStmt.Oncommit, c.own())
		}
	case *pg.Node_DropStmt:
		return c.dropTemporary(n.DropStmt)
	case *pg.Node_IndexStmt:
		names = append(names, n.IndexStmt.Relation)
	case *pg.Node_AlterTableStmt:
		names = append(names, n.AlterTableStmt.Relation)
	case *pg.Node_TruncateStmt:
		for _, name := range n.TruncateStmt.Relations {
			names = append(names, name.GetRangeVar())
		}
	case *pg.Node_VacuumStmt:
		for _, name := range n.VacuumStmt.Rels {
			names = append(names, name.GetVacuumRelation().Relation)
		}
	}
	if names == nil || slices.ContainsFunc(names, func(v *pg.RangeVar) bool { return !c.before.IsTemporary(v.Schemaname, v.Relname) }) {
		return false, nil
	}
	c.after = c.before.WithTemporary(c.before.Temporary) // which has statements planned again
	return true, c.defineTemporary(c.own())
}

// lockWithTemporary runs a LOCK that may name temporary tables. Those come last, since nobody else can hold them.
func (c *change) lockWithTemporary(s *pg.LockStmt) error {
	shared := slices.DeleteFunc(slices.Clone(s.Relations), c.namesTemporary)
	if len(shared) == len(s.Relations) {
		return c.lockTables(s)
	}
	narrow := func(names []*pg.Node) (err error) {
		c.Tree = &pg.Node{Node: &pg.Node_LockStmt{LockStmt: &pg.LockStmt{Relations: names, Mode: s.Mode, Nowait: s.Nowait}}}
		c.SQL, err = tree.Print(c.Tree)
		return err
	}
	if len(shared) > 0 {
		if err := narrow(shared); err != nil {
			return err
		}
		if err := c.lockTables(c.Tree.GetLockStmt()); err != nil {
			return err
		}
	}
	if err := narrow(slices.DeleteFunc(slices.Clone(s.Relations), func(n *pg.Node) bool { return !c.namesTemporary(n) })); err != nil {
		return err
	}
	return c.runOn(first)
}

func (c *change) namesTemporary(n *pg.Node) bool {
	return c.before.IsTemporary(n.GetRangeVar().Schemaname, n.GetRangeVar().Relname)
}

// Gathered rows get their collations from their table, which other shards do not have.
const refuseCollations = `SELECT sluice.refuse('a column of a temporary table cannot have a collation of its own', 'Use COLLATE in the query.')
	FROM pg_catalog.pg_class c JOIN pg_catalog.pg_attribute ON attrelid = c.oid
	WHERE c.oid >= 16384 AND relnamespace = pg_catalog.pg_my_temp_schema() AND relkind = 'r' AND attcollation NOT IN (0, 100)`

// OnTemporary is the Access of a statement that changes only temporary tables, and runs no code.
var OnTemporary = shardwire.Access{Proof: shardwire.Proved, Sight: shardwire.Blind, Sequences: shardwire.Draws, Keys: shardwire.Keys{All: true}, Writes: shardwire.UnknownTables}

// selectTemporaryCode tells whether the temporary tables depend on a user's code, and gives a query of all their expressions, and their deferrable constraints.
// pg_depend leaves out built-in objects, except the functions that Sluice has replaced. A domain may have a default.
const selectTemporaryCode = `WITH tables AS (SELECT oid FROM pg_catalog.pg_class WHERE oid >= 16384 AND relnamespace = pg_catalog.pg_my_temp_schema()),
	parts (class, oid, owner, expression) AS (
		SELECT 'pg_catalog.pg_class'::pg_catalog.regclass, oid, oid, NULL::pg_catalog.pg_node_tree FROM tables
		UNION ALL SELECT tableoid, oid, adrelid, adbin FROM pg_catalog.pg_attrdef WHERE adrelid IN (TABLE tables)
		UNION ALL SELECT tableoid, oid, conrelid, conbin FROM pg_catalog.pg_constraint WHERE conrelid IN (TABLE tables))
	SELECT EXISTS (SELECT FROM parts p JOIN pg_catalog.pg_depend d ON d.classid = p.class AND d.objid = p.oid
			WHERE d.refclassid IN ('pg_catalog.pg_operator'::pg_catalog.regclass, 'pg_catalog.pg_opclass'::pg_catalog.regclass)
			OR d.refclassid = 'pg_catalog.pg_proc'::pg_catalog.regclass AND (SELECT pronamespace <> 'pg_catalog'::pg_catalog.regnamespace FROM pg_catalog.pg_proc WHERE oid = d.refobjid)
			OR d.refclassid = 'pg_catalog.pg_type'::pg_catalog.regclass AND (SELECT typtype = 'd' FROM pg_catalog.pg_type WHERE oid = d.refobjid)),
		pg_catalog.concat('SELECT ', (SELECT pg_catalog.string_agg(pg_catalog.pg_get_expr(expression, owner), ', ') FROM parts),
			(SELECT '; SELECT nextval(NULL)' FROM pg_catalog.pg_attribute WHERE attrelid IN (TABLE tables) AND attidentity <> '' LIMIT 1)),
		(SELECT pg_catalog.string_agg(pg_catalog.format('pg_temp.%I', conname), ', ') FROM pg_catalog.pg_constraint WHERE conrelid IN (TABLE tables) AND condeferrable)`

var errTemporaryDefinition = sqlerr.Unsupported("Use now() for the time, and leave out INHERITS and functions that use distributed tables.",
	"this definition of a temporary table is not supported")

// defineTemporary runs a definition, unless it needs what only the schema's own tables are checked or rewritten for.
func (c *change) defineTemporary(s shardwire.Statement) error {
	needsOtherShards := func(sql string) bool { return c.before.Analyze(sql).Reach > catalog.ShardZero }
	create := c.Tree.GetCreateStmt()
	if create.GetInhRelations() != nil || c.Tree.GetCreateTableAsStmt() == nil && c.Tree.GetSelectStmt() == nil && tree.Any(c.Tree, func(n *pg.Node) bool {
		if like := c.relation(n.GetTableLikeClause().GetRelation()); like != nil {
			return slices.ContainsFunc(like.Columns, func(column catalog.Column) bool { return needsOtherShards(column.Default) })
		}
		_, function := tree.Name(n.GetFuncCall().GetFuncname())
		arguments := strings.TrimPrefix(strings.Repeat(", NULL", len(n.GetFuncCall().GetArgs())), ", ")
		subtype := n.GetAlterTableCmd().GetSubtype()
		return function != "" && needsOtherShards(sqltext.Quote(function)+"("+arguments+")") || subtype == pg.AlterTableType_AT_AddInherit ||
			n.GetSqlvalueFunction() != nil && n.GetSqlvalueFunction().Op <= pg.SQLValueFunctionOp_SVFOP_LOCALTIMESTAMP_N
	}) {
		return errTemporaryDefinition
	}
	collations, code := sql(refuseCollations), sql(selectTemporaryCode)
	s.Access, collations.Access, code.Access = OnTemporary, OnTemporary, OnTemporary
	if c.mayRunCodeOnRows() {
		s.Access = shardwire.Access{Writes: OnTemporary.Writes}
	}
	c.temporary = true
	replies, err := c.send(first, s, collations, code)
	if err != nil {
		return err
	}
	if needsOtherShards(replies[2][0].row()[1]) {
		return errTemporaryDefinition
	}
	c.messages, c.tag = append(c.messages, replies[0][0].messages...), replies[0][0].tag
	c.noteTemporaryCode(replies[2][0].row())
	return nil
}

// mayRunCodeOnRows reports whether a statement on temporary tables may call a user's function.
func (c *change) mayRunCodeOnRows() bool {
	switch c.Tree.Node.(type) {
	case *pg.Node_VacuumStmt:
		return c.before.TemporaryRunsCode()
	case *pg.Node_AlterTableStmt, *pg.Node_IndexStmt:
		return c.before.TemporaryRunsCode() || !c.mayKeepToTables() || tree.Any(c.Tree, func(n *pg.Node) bool {
			schema, name := tree.Name(slices.Concat(n.GetColumnDef().GetTypeName().GetNames(), n.GetTypeCast().GetTypeName().GetNames()))
			return c.before.Type(c.Path, schema, name) != nil
		})
	}
	return false
}

// looksUpForTemporary reports whether that function may read other tables.
func (c *change) looksUpForTemporary() bool {
	return c.mayRunCodeOnRows() && slices.ContainsFunc(c.before.UserFunctions(), func(f *catalog.Function) bool {
		return !f.Trigger && (f.AnyTable || len(f.Footprint) > 0)
	})
}

// noteTemporaryCode takes in the row of selectTemporaryCode.
func (c *change) noteTemporaryCode(row []string) {
	u := c.before.Analyze(row[1])
	plain := row[0] == "f" && !u.Code && !u.Unbounded && !u.Holds && !u.Stores && !u.Recalls && !u.Resets && !u.Query && u.Sets == nil
	tables := slices.Clone(c.after.Temporary)
	for i := range tables {
		tables[i].Plain, tables[i].Draws, tables[i].Deferrable = plain, u.Draws, row[2]
	}
	if c.after != c.before {
		c.after = c.after.WithTemporary(tables)
	}
}

func (c *change) createTemporary(name *pg.RangeVar, onCommit pg.OnCommitAction, s shardwire.Statement) error {
	table := catalog.TemporaryTable{Name: name.Relname, Lasting: onCommit != pg.OnCommitAction_ONCOMMIT_DROP}
	switch {
	case table.Lasting && c.Alone || slices.Contains(c.Lapsed, table.Name):
		return ErrLapsed(table.Name)
	case c.before.Relation(c.Path, "", table.Name) != nil:
		return sqlerr.Unsupported("Give it another name.", "a temporary table cannot hide the table %s", table.Name)
	case !c.before.IsTemporary("", table.Name):
		c.after = c.before.WithTemporary(append(slices.Clip(c.before.Temporary), table))
	}
	return c.defineTemporary(s)
}

// createTemporaryAs runs CREATE TABLE AS, given the same statement without data.
func (c *change) createTemporaryAs(s *pg.CreateTableAsStmt, shell shardwire.Statement) error {
	if err := c.createTemporary(s.Into.Rel, s.Into.OnCommit, shell); err != nil || s.Into.SkipData || c.after == c.before {
		return err
	}
	return c.fill(&catalog.Relation{Schema: "pg_temp", Name: s.Into.Rel.Relname}, "", tree.Clone(s.Query))
}

func (c *change) dropTemporary(s *pg.DropStmt) (handled bool, err error) {
	if s.RemoveType != pg.ObjectType_OBJECT_TABLE {
		return false, nil
	}
	var present, lapsed []string
	for _, object := range s.Objects {
		switch schema, name := tree.Name(object.GetList().GetItems()); {
		case c.before.IsTemporary(schema, name):
			present = append(present, name)
		case (schema == "" || schema == "pg_temp") && slices.Contains(c.Lapsed, name):
			lapsed = append(lapsed, name)
		}
	}
	switch len(s.Objects) {
	case len(lapsed):
		c.dropped = lapsed
		c.setTag("DROP TABLE")
		return true, nil
	case len(present):
		c.after = c.before.WithTemporary(slices.DeleteFunc(slices.Clone(c.before.Temporary), func(t catalog.TemporaryTable) bool { return slices.Contains(present, t.Name) }))
		return true, c.defineTemporary(c.own())
	}
	if lapsed != nil {
		return true, ErrLapsed(lapsed[0])
	}
	return false, nil
}
