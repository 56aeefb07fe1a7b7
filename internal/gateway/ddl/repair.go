package ddl

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// repair does what running the same statement on every shard leaves undone.
func (c *change) repair() error {
	if err := c.closeSeries(); err != nil {
		return err
	}
	var steps, tables []func() error
	if bodies := newBodies(c.after); bodies != nil {
		steps = append(steps, func() error { return c.do(c.all(), asStatements(bodies)...) })
	}
	for _, r := range c.after.Relations() {
		if old := c.before.RelationByOID(r.OID); old != nil && r.Spread() && !r.Partitioned && !c.replaces {
			repairs, err := c.neededRepairs(old, r)
			if err != nil {
				return err
			}
			if repairs != nil {
				copies := strconv.FormatBool(!old.Spread() || r.Kind == catalog.Reference)
				tables = append(tables, func() error { return c.do(c.all(), privileged("quiet_table", r.QualifiedName(), copies)) })
				tables = append(tables, repairs...)
			}
		}
	}
	if len(steps)+len(tables) == 0 {
		return nil
	}
	c.narrow = c.narrow && tables == nil && (c.changesOnlyCode() || !slices.ContainsFunc(c.after.UserFunctions(), func(f *catalog.Function) bool {
		_, differs := f.Rebound()
		return differs && c.before.FunctionByOID(f.OID) != nil
	}))
	if len(tables) > 0 {
		steps = append(steps, func() error {
			return c.do(c.all(), privileged("begin_change", string(single), ""), privileged("begin_move"))
		})
		steps = append(append(steps, tables...), func() error {
			return c.do(c.all(), privileged("wake_tables"), privileged("end_move"), privileged("end_change"))
		})
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return c.describeAgain()
}

// neededRepairs is tableRepairs, less the move of a table without rows.
func (c *change) neededRepairs(old, r *catalog.Relation) ([]func() error, error) {
	if !old.Spread() {
		if size, err := c.ask(sql(sizeSQL, r.QualifiedName())); err != nil || size.value() == "0" {
			return nil, err
		}
	}
	return c.tableRepairs(old, r), nil
}

func (c *change) tableRepairs(old, r *catalog.Relation) (steps []func() error) {
	if !old.Spread() {
		return append(steps, func() error { return c.move(r, first) })
	}
	fills := c.fills(r)
	if r.Kind == catalog.Reference {
		// Each shard computed the new values by itself, so shard 0's replace the others'.
		if slices.ContainsFunc(fills, func(f fill) bool { return !f.constant }) {
			steps = append(steps, func() error { return c.move(r, c.all()) })
		}
		return steps
	}
	for _, f := range fills {
		if f.column != nil && c.differs(f) {
			steps = append(steps, func() error { return c.shareValue(r, f) })
		}
	}
	// Some types become others without a rewrite, as text does citext.
	was, is := old.KeyColumn().Base, r.KeyColumn().Base
	rehashed := was.Family() != is.Family() || (was.OID == pgtype.BPCharOID) != (is.OID == pgtype.BPCharOID)
	if converted := slices.ContainsFunc(fills, func(f fill) bool { return f.converts }); converted || rehashed {
		steps = append(steps, func() error { return c.verifyPlacement(r, converted) })
	}
	return steps
}

// shareValue gives all shards' rows one value for a new column.
func (c *change) shareValue(r *catalog.Relation, f fill) error {
	replies, err := c.under(f.settings, first, sql(fmt.Sprintf(
		"SELECT sluice.spell(v), pg_catalog.quote_nullable(sluice.spell(v)) FROM (SELECT %s OFFSET 0) AS computed (v)",
		c.after.Exactly(fmt.Sprintf("(%s)::%s::%s", catalog.Rebind(f.expression, "sql"), f.typeName, f.column.TypeName), f.column.Type))))
	if err != nil {
		return err
	}
	value, literal, unset := replies[0].row()[0], replies[0].row()[1], c.all()
	if literal != "NULL" {
		set, err := c.send(unset, privileged("set_missing_value", r.QualifiedName(), f.column.Name, value))
		if err != nil {
			return err
		}
		unset = slices.DeleteFunc(unset, func(shard int) bool { return set[0][shard].value() == "t" })
	}
	if err := c.adoptRows(r, unset); err != nil {
		return err
	}
	return c.do(unset, asOwner(r, fmt.Sprintf("UPDATE ONLY %s SET %s = %s", r.QualifiedName(), sqltext.Quote(f.column.Name), literal)))
}

// adoptRows lets the transaction see the rows of r that were committed after its snapshot.
func (c *change) adoptRows(r *catalog.Relation, shards []int) error {
	if err := c.rewrite(r, shards, "sluice_moving"); err != nil {
		return err
	}
	return c.rewrite(r, shards, "heap")
}

// under runs a statement with the settings that a command had.
func (c *change) under(settings map[string]*string, shards []int, s shardwire.Statement) ([]reply, error) {
	const swap = "SELECT sluice.swap_settings($1)"
	replies, err := c.send(shards, sql(swap, asJSON(settings)), s)
	if err != nil {
		return nil, err
	}
	return replies[1], c.do(shards, sql(swap, replies[0][0].value()))
}

// verifyPlacement refuses a change of type that gave a row a key of another shard.
func (c *change) verifyPlacement(r *catalog.Relation, rewritten bool) error {
	if !rewritten {
		if err := c.adoptRows(r, c.all()); err != nil {
			return err
		}
	}
	replies, err := c.send(c.all(), privileged("as_owner", r.QualifiedName(),
		fmt.Sprintf("SELECT pg_catalog.array_agg(DISTINCT %s)::pg_catalog.text FROM ONLY %s", shardOf(r), r.QualifiedName())))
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
