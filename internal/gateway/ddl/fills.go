package ddl

import (
	"cmp"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	names "github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// fill is one way in which a command gave values to the rows that a table had: by a new column's default, or by a change of type.
// The schema that results does not tell. By then the column may have another name or default, and its name another column.
type fill struct {
	// expression computed the values, if any did, for a column of type typeName, under these settings.
	expression, typeName string
	settings             map[string]*string
	// constant says that it surely has one value on all shards, and unknown that the command's text does not tell what it was.
	constant, unknown bool
	// converts marks a change of type. That, or a generated column, read the columns with the numbers in uses.
	converts bool
	uses     []int
	// opaque says that it called a function that is gone, and is left out of expression.
	opaque bool
	// unbound says that CURRENT_TIMESTAMP or its kin read each shard's own clock, since bindFills never saw them. expression has now() instead.
	unbound bool

	// number is that of a new column, and column what has become of it, unless it was dropped.
	number int
	column *catalog.Column
	// kept says that the expression is still its default.
	kept bool
	// shared says that all of a shard's rows got one value.
	shared bool
	// draws says that the expression takes values from a sequence.
	draws bool
}

// fills returns, in order, what the statement's commands have computed for r's rows.
func (c *change) fills(r *catalog.Relation) (fills []fill) {
	for at, done := range c.notes.Commands {
		i := slices.IndexFunc(done.Tables, func(t filledTable) bool { return t.OID == r.OID })
		if i < 0 {
			continue
		}
		table, cmds, earlier := done.Tables[i], c.subcommands(done), len(fills)
		for _, cmd := range cmds {
			if table.Rewritten && cmd.Subtype == pg.AlterTableType_AT_AlterColumnType {
				fills = append(fills, c.conversion(table, cmd))
			}
		}
		if table.Rewritten && cmds == nil {
			fills = append(fills, fill{unknown: true, converts: true})
		}
		for _, added := range table.Added {
			if table.Rewritten || added.Once { // or else the rows have NULL
				fills = append(fills, c.addition(r, done, table.Names[added.Number-1], added))
			}
		}
		if slices.ContainsFunc(c.notes.Commands[:at], leavesClockUnbound) {
			for i := earlier; i < len(fills); i++ {
				if fills[i].opaque || c.after.Analyze(fills[i].expression).Code {
					fills[i].unknown, fills[i].unbound = true, true
				}
			}
		}
	}
	return fills
}

// leavesClockUnbound reports whether a command made a function that reads each shard's own clock until the statement has ended.
func leavesClockUnbound(done command) bool {
	return done.Tag == "CREATE FUNCTION" && catalog.Rebind(done.SQL, "sql") != done.SQL
}

// subcommands returns those of each ALTER TABLE in a command's text.
func (c *change) subcommands(done command) (cmds []*pg.AlterTableCmd) {
	statements := []*pg.RawStmt{{Stmt: c.Tree}}
	if c.Tree.GetAlterTableStmt() == nil {
		statements, _ = sqltext.Parse(done.SQL) // what cannot be read is unknown
	}
	for _, s := range statements {
		for _, n := range s.Stmt.GetAlterTableStmt().GetCmds() {
			cmds = append(cmds, n.GetAlterTableCmd())
		}
	}
	return cmds
}

func (c *change) conversion(table filledTable, cmd *pg.AlterTableCmd) fill {
	f := fill{converts: true}
	using := cmd.Def.GetColumnDef().GetRawDefault()
	if using == nil {
		return f
	}
	using, f.unbound = tree.Clone(using), readsOwnClock(using)
	spellClock(using)
	tree.Walk(using, func(n *pg.Node) bool {
		// A block may make a function for this alone, and drop it. The shards check what that one uses.
		if call := n.GetFuncCall(); call != nil && table.Added == nil && c.isGone(call) {
			f.opaque, n.Node = true, &pg.Node_RowExpr{RowExpr: &pg.RowExpr{Args: call.Args, RowFormat: pg.CoercionForm_COERCE_EXPLICIT_CALL}}
		}
		return true
	})
	f.uses = table.columnsIn(using)
	f.expression, f.unknown = printed(using)
	return f
}

// columnsIn returns the numbers of the columns that an expression names.
func (t filledTable) columnsIn(expression *pg.Node) (numbers []int) {
	tree.Walk(expression, func(n *pg.Node) bool {
		for _, name := range tree.Strings(n.GetColumnRef().GetFields()) {
			numbers = append(numbers, 1+slices.Index(t.Names, name))
		}
		return true
	})
	return numbers
}

// isGone reports whether a call is of a function that the statement has dropped.
func (c *change) isGone(call *pg.FuncCall) bool {
	_, name := tree.Name(call.Funcname)
	return c.after.Functions(c.after.SchemasWith(name), "", name) == nil &&
		slices.ContainsFunc(c.notes.Commands, func(done command) bool { return done.Tag == "DROP FUNCTION" })
}

func printed(expression *pg.Node) (text string, failed bool) {
	query, err := selectOf(expression)
	return strings.TrimPrefix(query, "SELECT "), err != nil
}

// addition returns the fill of a column that a command added under this name.
func (c *change) addition(r *catalog.Relation, done command, name string, added addedColumn) fill {
	f := fill{typeName: added.TypeName, settings: done.Settings, number: added.Number, shared: added.Once}
	for _, now := range c.notes.Columns {
		if now.Table == r.OID && now.Number == added.Number {
			f.column, f.kept = &r.Columns[r.ColumnIndex(now.Name)], now.Mark == added.Mark
		}
	}
	var definitions []*pg.ColumnDef
	for _, cmd := range c.subcommands(done) {
		switch definition := cmd.Def.GetColumnDef(); cmd.Subtype {
		case pg.AlterTableType_AT_AddColumn:
			if definition.Colname == name {
				definitions = append(definitions, definition)
			}
		case pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_AddIdentity, pg.AlterTableType_AT_DropIdentity:
			f.kept = f.kept && cmd.Name != name
		}
	}
	if definitions == nil {
		f.unknown = true
		return f
	}
	given := defaultOf(definitions[0])
	f.constant = added.Sequence == 0 && isConstant(given, added)
	for _, other := range definitions[1:] {
		f.constant = f.constant && isConstant(defaultOf(other), added)
	}
	f.unbound = readsOwnClock(given)
	for _, table := range done.Tables {
		for _, n := range definitions[0].Constraints {
			if constraint := n.GetConstraint(); table.OID == r.OID && constraint.GetContype() == pg.ConstrType_CONSTR_GENERATED {
				f.uses = table.columnsIn(constraint.RawExpr)
			}
		}
	}
	switch {
	case f.kept:
		f.expression, f.draws = f.column.Default, f.column.Sequence != 0
	case slices.ContainsFunc(definitions, func(d *pg.ColumnDef) bool { return !tree.Equal(defaultOf(d), given, nil) }):
		f.unknown = true
	case given != nil:
		f.expression, f.unknown = printed(given)
		f.expression = "(" + f.expression + ")::" + f.typeName
		f.draws = tree.Any(given, func(n *pg.Node) bool { return tree.Builtin(n) == "nextval" })
	case added.Sequence != 0 && !added.Once:
		f.draws = true
	default:
		f.expression = added.TypeDefault
	}
	if spelled := spelledClock(f.expression); spelled != f.expression {
		// A domain's default is bound when the statement that set it has ended.
		f.expression, f.unbound = spelled, f.unbound || given == nil && slices.ContainsFunc(c.notes.Commands, setsDomain)
	}
	return f
}

func setsDomain(done command) bool { return done.Tag == "CREATE DOMAIN" || done.Tag == "ALTER DOMAIN" }

// defaultOf returns the expression after a column's DEFAULT, or nil.
func defaultOf(definition *pg.ColumnDef) *pg.Node {
	for _, n := range definition.Constraints {
		if constraint := n.GetConstraint(); constraint.GetContype() == pg.ConstrType_CONSTR_DEFAULT {
			return constraint.RawExpr
		}
	}
	return nil
}

// isConstant reports whether a new column with this DEFAULT, or none, gets a value that is written out.
func isConstant(given *pg.Node, added addedColumn) bool {
	if given == nil {
		return added.TypeDefault == ""
	}
	constant := cmp.Or(given.GetTypeCast().GetArg(), given).GetAConst()
	return constant != nil && !catalog.MentionsClock(constant.GetSval().GetSval())
}

// fillSources returns the reference tables from which the statement may have computed values for distributed ones.
func (c *change) fillSources() (sources []*catalog.Relation) {
	var read catalog.Footprint
	var anyTable bool
	for _, old := range c.before.Relations() {
		if r := c.after.RelationByOID(old.OID); r != nil && old.Kind == catalog.Distributed {
			for _, f := range c.fills(r) {
				u := c.after.Analyze(f.expression)
				read.Add(u.Footprint)
				anyTable = anyTable || u.AnyTable || f.opaque
			}
		}
	}
	for _, r := range c.before.Relations() {
		used := anyTable
		for above := r; above != nil; above = c.before.RelationByOID(above.Parent) {
			used = used || read[above.OID] != 0
		}
		if used && r.Kind == catalog.Reference {
			sources = append(sources, r)
		}
	}
	return sources
}

// differs reports whether the shards of a distributed table have given a new column other values than one server would.
func (c *change) differs(f fill) bool {
	u := c.after.Analyze(f.expression)
	return !f.draws && !f.converts && !f.constant && (u.Varies || f.unbound) && (f.shared || !u.Volatile)
}

// checkFills refuses values that the shards of a table cannot have computed rightly, and that no repair would mend.
func (c *change) checkFills(old, r *catalog.Relation) error {
	err := c.misfill(old, r)
	if err == nil || c.Tree.GetAlterTableStmt() != nil {
		return err
	}
	// A block may run all of a schema's migrations at once, on empty tables.
	sizes, failure := c.send(c.others(), sql(sizeSQL, old.QualifiedName()))
	if failure != nil {
		return failure
	}
	own, failure := c.ask(sql(sizeSQL, r.QualifiedName()))
	if failure != nil || !slices.ContainsFunc(append(sizes[0], own), func(size reply) bool { return size.value() != "0" }) {
		return failure
	}
	return err
}

const sizeSQL = "SELECT pg_catalog.pg_relation_size($1::pg_catalog.regclass)"

func (c *change) misfill(old, r *catalog.Relation) error {
	const hint = "Add the column without a default, and fill it with UPDATE."
	var unrepaired []int
	for _, f := range c.fills(r) {
		u := c.after.Analyze(f.expression)
		early := slices.ContainsFunc(f.uses, func(number int) bool { return slices.Contains(unrepaired, number) })
		switch {
		case !f.draws && u.Reach > catalog.ShardZero:
			return sqlerr.Unsupported(hint, "the shards of %s cannot compute %s", r.Name, f.expression)
		case old.Kind != catalog.Distributed && f.unbound:
			return sqlerr.Unsupported("Use now(), or run the ALTER TABLE as a statement of its own.", "the rows of %s would get a shard's time, and not the transaction's", r.Name)
		case old.Kind != catalog.Distributed:
		case f.unknown || f.unbound && !c.differs(f):
			return sqlerr.Unsupported("Run the ALTER TABLE as a statement of its own.", "the shards of %s might compute different values for its rows", r.Name)
		case u.Reach >= catalog.ShardZero && (!f.draws || c.after.Analyze(withoutDraws(f.expression)).Reach >= catalog.ShardZero):
			return sqlerr.Unsupported(hint, "the shards of %s cannot compute %s", r.Name, f.expression)
		case f.converts && u.Varies && !u.Volatile:
			return sqlerr.Unsupported("Use now() for the current time.", "the shards of %s would compute different values in USING", r.Name)
		case early && (f.converts || f.column != nil && !f.column.Generated):
			return sqlerr.Unsupported("Add the column in a statement of its own.", "no value can be kept from a column of %s that the same block has yet to settle", r.Name)
		case c.differs(f) && names.LosesGroups(c.after, tree.Expr(f.expression)): // the repair would compute it from this text
			return sqlerr.Unsupported("Build it with to_tsquery.", "a tsquery constant in %s could be grouped in another way", f.expression)
		case early || c.differs(f):
			unrepaired = append(unrepaired, f.number)
		}
	}
	return nil
}

// withoutDraws returns an expression with a constant for each use of a sequence, in which the shards take turns.
func withoutDraws(expression string) string {
	return rewritten(expression, func(root *pg.Node) bool {
		tree.Walk(root, func(n *pg.Node) bool {
			if _, name := tree.Name(n.GetFuncCall().GetFuncname()); name == "nextval" || name == "currval" { // an identity has sluice.nextval
				n.Node = tree.Cast(tree.Int(0), "pg_catalog", "int8").Node
			}
			return true
		})
		return true
	})
}
