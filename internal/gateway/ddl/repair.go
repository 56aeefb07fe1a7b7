package ddl

import (
	"fmt"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/loan"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// repair does what running the same statement on every shard leaves undone.
func (c *change) repair() error {
	var steps, tables []func() error
	if bodies := newBodies(c.after); bodies != nil {
		steps = append(steps, func() error { return c.do(c.all(), bodies...) })
	}
	for _, r := range c.after.Relations() {
		if old := c.before.RelationByOID(r.OID); old != nil && old.Fingerprint != r.Fingerprint && r.Spread() && !r.Partitioned {
			tables = append(tables, c.tableRepairs(old, r)...)
		}
	}
	if len(steps)+len(tables) == 0 {
		return nil
	}
	c.narrow = false
	if len(tables) > 0 {
		steps = append(steps, func() error {
			return c.do(c.all(), privileged("begin_change", string(single), ""), privileged("begin_move"))
		})
		steps = append(append(steps, tables...), func() error { return c.do(c.all(), privileged("end_move"), privileged("end_change")) })
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	changes, err := c.ask(c.describe())
	if err != nil {
		return err
	}
	return c.learn(changes)
}

// newBodies returns what gives functions the bodies that use the transaction's time.
func newBodies(cat *catalog.Catalog) (statements []shardwire.Statement) {
	for _, f := range cat.UserFunctions() {
		if body, differs := f.Rebound(); differs {
			statements = append(statements, privileged("replace_body", f.Signature(), body))
		}
	}
	return statements
}

func (c *change) tableRepairs(old, r *catalog.Relation) (steps []func() error) {
	inBlock := c.Tree.GetDoStmt() != nil || c.scope != ""
	retyped := old.Storage != r.Storage && (inBlock || len(c.commands(pg.AlterTableType_AT_AlterColumnType)) > 0)
	added := c.added(old, r)
	if !old.Spread() {
		return append(steps, func() error { return c.move(r, first) })
	}
	if r.Kind == catalog.Reference {
		// Each shard computed the new values by itself, so shard 0's replace the others'.
		varies := func(column catalog.Column) bool { return inBlock || c.after.Analyze(column.Default).Varies }
		if retyped || slices.ContainsFunc(added, varies) {
			steps = append(steps, func() error { return c.move(r, c.all()) })
		}
		return steps
	}
	for _, column := range added {
		if sequence := c.after.RelationByOID(column.Sequence); sequence != nil {
			steps = append(steps, func() error { return c.renumber(r, column, sequence) })
		} else if u := c.after.Analyze(column.Default); u.Varies && old.Storage == r.Storage {
			steps = append(steps, func() error { return c.shareDefault(r, column) })
		} else if u.Varies && !u.Volatile {
			steps = append(steps, func() error { return c.refill(r, column) })
		}
	}
	if retyped || old.KeyColumn().Base.Caseless != r.KeyColumn().Base.Caseless { // text becomes citext without a rewrite
		steps = append(steps, func() error { return c.verifyPlacement(r) })
	}
	return steps
}

// renumber replaces the dummies that the shards other than 0 have put into a new column.
func (c *change) renumber(r *catalog.Relation, column catalog.Column, sequence *catalog.Relation) error {
	if c.after.Shards == 1 {
		return nil
	}
	lent, err := loan.PastDummies(c.Txn, c.after.Shards, sequence.QualifiedName())
	if err != nil {
		return err
	}
	if err := c.do(c.others(), sql(fmt.Sprintf("UPDATE ONLY %s SET %s = DEFAULT", r.QualifiedName(), sqltext.Quote(column.Name)))); err != nil {
		return err
	}
	return lent.Return()
}

// shareDefault gives all shards' rows one value for a new column.
func (c *change) shareDefault(r *catalog.Relation, column catalog.Column) error {
	if column.Type >= catalog.FirstUserOID {
		return sqlerr.Unsupported("Add the column without a default, fill it with UPDATE, and then set the default.",
			"the shards of %s would compute different values for %s", r.Name, column.Name)
	}
	missing, err := c.ask(sql(fmt.Sprintf("SELECT ARRAY[(%s)::%s::pg_catalog.text]", catalog.Rebind(column.Default, "sql"), column.TypeName)))
	if err != nil {
		return err
	}
	return c.do(c.all(), privileged("set_missing_value", r.QualifiedName(), column.Name, missing.value()))
}

// refill is shareDefault for a table that the statement rewrote, so that each row holds its own shard's value.
func (c *change) refill(r *catalog.Relation, column catalog.Column) error {
	value, err := c.ask(sql(fmt.Sprintf("SELECT pg_catalog.quote_nullable((%s)::%s)", catalog.Rebind(column.Default, "sql"), column.TypeName)))
	if err != nil {
		return err
	}
	return c.do(c.all(), sql(fmt.Sprintf("UPDATE ONLY %s SET %s = %s", r.QualifiedName(), sqltext.Quote(column.Name), value.value())))
}

// verifyPlacement refuses a change of type that gave a row a key of another shard.
func (c *change) verifyPlacement(r *catalog.Relation) error {
	replies, err := c.send(c.all(), sql(fmt.Sprintf("SELECT pg_catalog.array_agg(DISTINCT %s) FROM ONLY %s", shardOf(r), r.QualifiedName())))
	if err != nil {
		return err
	}
	for shard, found := range replies[0] {
		if shards := found.value(); shards != "" && shards != "{"+strconv.Itoa(shard)+"}" {
			return sqlerr.Unsupported("Create a new table and copy the rows.", "the change would move rows of %s to other shards", r.Name)
		}
	}
	return nil
}
