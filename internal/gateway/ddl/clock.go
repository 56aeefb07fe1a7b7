package ddl

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Each shard would turn DEFAULT 'now' and its like into a constant from its own clock, so they are refused.

// checkDefaults looks for a time that the statement has put into a default of r.
func (c *change) checkDefaults(old, r *catalog.Relation) error {
	if old == r {
		return nil
	}
	for _, column := range r.Columns {
		fixed := c.after.ReadsClock(column.Type) && strings.Contains(column.Default, "'") && !catalog.MentionsClock(column.Default)
		if fixed && (old == nil || !slices.ContainsFunc(old.Columns, func(was catalog.Column) bool { return was.Default == column.Default })) {
			if err := c.refuseClockWords(column.Name); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *change) checkDomainDefault() error {
	names := c.Tree.GetCreateDomainStmt().GetDomainname()
	if names == nil {
		names = c.Tree.GetAlterDomainStmt().GetTypeName()
	}
	if names == nil {
		return nil
	}
	schema, name := tree.Name(names)
	if t := c.after.Type(c.Path, schema, name); t != nil && c.after.ReadsClock(t.OID) {
		return c.refuseClockWords(name)
	}
	return nil
}

// refuseClockWords looks at the statement's constants, and at the quoted parts of a DO block.
func (c *change) refuseClockWords(owner string) error {
	found := tree.Any(c.Tree, func(n *pg.Node) bool {
		for i, part := range strings.Split(n.GetString_().GetSval(), "'") {
			if i%2 == 1 && catalog.MentionsClock(part) {
				return true
			}
		}
		return catalog.MentionsClock(n.GetAConst().GetSval().GetSval())
	})
	if !found || c.after.Shards == 1 {
		return nil
	}
	return sqlerr.Unsupported("Use now() or CURRENT_DATE, or give the time itself.", "each shard would fix another time in the definition of %s", owner)
}

var nowWord = regexp.MustCompile(`(?i)'[^']*\bnow\b[^'(]*'`)

// checkFrozenClock covers 'now' in all other stored expressions. Only PostgreSQL knows whether it took that for a time.
func (c *change) checkFrozenClock() error {
	if !nowWord.MatchString(c.SQL) {
		return nil
	}
	frozen, err := c.ask(privileged("has_frozen_clock"))
	if err != nil || frozen.value() != "t" {
		return err
	}
	return frozenClock()
}

func frozenClock() error {
	return sqlerr.Unsupported("Use now(), or give the time itself.", "each shard would fix another time for 'now' in this definition")
}

// computedBounds returns the expressions in the bounds that a statement gives partitions.
func computedBounds(statement *pg.Node) (values []*pg.Node) {
	bounds := []*pg.PartitionBoundSpec{statement.GetCreateStmt().GetPartbound()}
	for _, cmd := range statement.GetAlterTableStmt().GetCmds() {
		bounds = append(bounds, cmd.GetAlterTableCmd().GetDef().GetPartitionCmd().GetBound())
	}
	for _, bound := range bounds {
		values = slices.Concat(values, bound.GetListdatums(), bound.GetLowerdatums(), bound.GetUpperdatums())
	}
	return slices.DeleteFunc(values, func(n *pg.Node) bool { return n.GetAConst() != nil || n.GetColumnRef() != nil })
}

// bindBounds has CURRENT_DATE and its kin in those take the transaction's time. PostgreSQL stores only the result.
func (c *change) bindBounds() error {
	if !slices.ContainsFunc(computedBounds(c.Tree), readsOwnClock) {
		return nil
	}
	bound := tree.Clone(c.Tree)
	for _, value := range computedBounds(bound) {
		spellClock(value)
	}
	var err error
	c.Tree = bound
	c.SQL, err = tree.Print(bound)
	return err
}

// checkBounds refuses a partition's bound that shards would compute differently.
func (c *change) checkBounds() error {
	for _, value := range computedBounds(c.Tree) {
		query, err := selectOf(value)
		if err != nil {
			return err
		}
		if u := c.before.Analyze(query); u.Varies || u.Reach != catalog.Anywhere {
			return sqlerr.Unsupported("Give the value itself, or compute it from now().", "shards might compute different bounds for this partition")
		}
	}
	return nil
}

// unbindChecks lets a check on CURRENT_TIMESTAMP or its kin merge with the same check of a parent or child.
func (c *change) unbindChecks() error {
	var tables []*pg.RangeVar
	for _, parent := range c.Tree.GetCreateStmt().GetInhRelations() {
		tables = append(tables, parent.GetRangeVar())
	}
	if alter := c.Tree.GetAlterTableStmt(); alter != nil {
		tables = append(tables, alter.Relation)
	}
	var names []string
	keywords := strconv.FormatBool(!tree.Any(c.Tree, isWrapped)) // bindFills wraps all of a statement's, or none
	tree.Walk(c.Tree, func(n *pg.Node) bool {
		if check := n.GetConstraint(); check.GetContype() == pg.ConstrType_CONSTR_CHECK && check.Conname != "" &&
			tree.Any(check.RawExpr, c.mayBeWrapped) {
			names = append(names, check.Conname)
		}
		return tables != nil
	})
	if names == nil {
		return nil
	}
	if err := c.lock(); err != nil {
		return err
	}
	var statements []shardwire.Statement
	for _, table := range tables {
		if r := c.before.Relation(c.Path, table.Schemaname, table.Relname); r != nil {
			for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
				statements = append(statements, privileged("unbind_check", r.QualifiedName(), name, keywords))
			}
		}
	}
	return c.do(c.all(), statements...)
}

// mayBeWrapped reports whether a node is one that shards may put in a call of their own when they store it.
func (c *change) mayBeWrapped(n *pg.Node) bool {
	if cast := n.GetTypeCast(); cast != nil {
		schema, name := tree.Name(cast.TypeName.Names)
		t := c.before.Type(c.Path, schema, name)
		return t != nil && c.before.ReadsClock(t.OID) || cast.TypeName.ArrayBounds != nil && strings.HasSuffix(name, "range")
	}
	_, name := tree.Name(slices.Concat(n.GetFuncCall().GetFuncname(), n.GetAExpr().GetName()))
	return n.GetSqlvalueFunction() != nil || n.GetJsonFuncExpr() != nil || name == routine.RecordOperator || routine.RecordFunction.MatchString(name)
}
