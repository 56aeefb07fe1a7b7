package ddl

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// notes say what a statement did on one shard. They are the result of sluice.end_notes.
type notes struct {
	Commands []command
	// Columns are those that the commands added, as the statement left them.
	Columns []struct {
		Table uint32
		Name  string
		columnState
	}
	// Series has the rows of sluice.series as JSON, if there are any, and followed has them as the last shard left them.
	Series, followed string

	// The rest is for blocks. Digest sums up the changes to the schema.
	Digest    string
	UsedPlain bool
	// Unrepeatable names something that the block did, and that its commands would not do again.
	Unrepeatable string
	// Grants and Revokes are statements that make its changes to memberships in roles.
	Grants, Revokes []string
}

// command is one command of DDL.
type command struct {
	Tag string
	// SQL is the text that it came from, which may hold other statements too. It is empty for the client's own statement.
	SQL string
	// Settings has the search path, the time zone, and all others that code had changed.
	Settings map[string]*string
	Tables   []filledTable
}

// filledTable is a table that a command gave columns or rewrote.
type filledTable struct {
	OID       uint32
	Rewritten bool
	// Names are those that the columns had then, by number from 1.
	Names []string
	Added []addedColumn
}

type columnState struct {
	Number int
	// Mark differs once the column has another default.
	Mark string
	// Once says that the older rows' value is stored once, in the catalog.
	Once bool
}

// addedColumn is a new column as its command left it.
type addedColumn struct {
	columnState
	TypeName, TypeDefault string
	// Sequence is the one that a serial or identity column came with.
	Sequence uint32
}

// differ reports whether another shard did something else. A series goes by the numbers of the commands.
func (n notes) differ(theirs notes) bool {
	return n.Digest != theirs.Digest || !slices.Equal(n.fillTexts(), theirs.fillTexts()) || n.Series != "" && !slices.EqualFunc(n.Commands, theirs.Commands, func(a, b command) bool { return a.Tag == b.Tag })
}

// fillTexts returns the commands' texts in sorted order, if any gave rows values. The schema does not show a value that was built into one.
func (n notes) fillTexts() (texts []string) {
	if !slices.ContainsFunc(n.Commands, func(done command) bool { return done.Tables != nil }) {
		return nil
	}
	for _, done := range n.Commands {
		texts = append(texts, done.SQL)
	}
	slices.Sort(texts)
	return texts
}

// mayFill reports whether the statement is one that can compute values for a table's rows.
func (c *change) mayFill() bool {
	return slices.ContainsFunc(c.commands(pg.AlterTableType_AT_AddColumn), c.mayComputeColumn) || c.commands(pg.AlterTableType_AT_AlterColumnType) != nil
}

// mayComputeColumn is false if ADD COLUMN surely gives all rows NULL or a constant, of a built-in type, and checks nothing else.
func (c *change) mayComputeColumn(cmd *pg.AlterTableCmd) bool {
	column := cmd.Def.GetColumnDef()
	schema, name := tree.Name(column.TypeName.GetNames())
	builtin := schema == "pg_catalog" || schema == "" && c.before.Type(c.Path, "", name) == nil && slices.Contains(slices.Collect(maps.Values(catalog.BuiltinTypes())), name)
	return !builtin || slices.ContainsFunc(column.Constraints, func(n *pg.Node) bool {
		switch constraint := n.GetConstraint(); constraint.Contype {
		case pg.ConstrType_CONSTR_NULL, pg.ConstrType_CONSTR_NOTNULL:
			return false
		case pg.ConstrType_CONSTR_DEFAULT:
			return constraint.RawExpr.GetAConst() == nil || !isConstant(constraint.RawExpr, addedColumn{})
		}
		return true
	})
}

// keepsToNamedTables reports whether the statement is an ALTER TABLE that can use no other rows than those of its tables and their heirs,
// but for a foreign key's check, and that draws from no sequence but a new column's own.
func (c *change) keepsToNamedTables() bool {
	alter := c.Tree.GetAlterTableStmt()
	if alter.GetObjtype() != pg.ObjectType_OBJECT_TABLE || typesHideCalls(c.before) || slices.ContainsFunc(c.before.Named(alter.Relation.Relname), c.computes) {
		return false
	}
	return !tree.Any(c.Tree, func(n *pg.Node) bool {
		return c.mayLeaveTraces(n) || c.callsAny(n, func(f *catalog.Function) bool { return f.Draws })
	})
}

// computes reports whether r, or an heir of it, has a user's function in a constraint, index or generated column.
func (c *change) computes(r *catalog.Relation) bool {
	return len(r.Computes) > 0 || slices.ContainsFunc(r.Heirs(), func(oid uint32) bool { return c.computes(c.before.RelationByOID(oid)) })
}

// noting returns the statements, and last one that gives their notes. Series is that of the shard before, if any.
func (c *change) noting(statements []shardwire.Statement, series string) []shardwire.Statement {
	names := "null"
	if c.keepsToNamedTables() {
		names = c.tableNames()
	}
	begin := privileged("begin_notes", asJSON(append([]string{}, c.settings...)), strconv.FormatBool(c.queries), strconv.FormatBool(c.calls),
		cmp.Or(series, "[]"), names, c.since())
	return slices.Concat([]shardwire.Statement{begin}, statements, []shardwire.Statement{privileged("end_notes")})
}

func readNotes(r reply) (n notes, err error) {
	err = json.Unmarshal([]byte(r.value()), &n)
	return n, err
}
