package execute

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/copyin"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// These are the values that PostgreSQL must compute before a COPY's rows can go to their shards.

// Keys implements copyin.Target.
func (c *copyIn) Keys(fields [][]byte) (computed []copyin.Computed, err error) {
	defer c.run.release(c.run.gathered)
	format, key := &c.plan.Format, c.relation.KeyColumn().Base
	err = c.evaluateKeys(key, fields, format.Binary, cmp.Or(format.Encoding, "UTF8"), func(hash uint64, spelling []byte) {
		result := copyin.Computed{Hash: hash}
		// Another shard would read "now" or "today" at another time.
		if isTime(key) && !format.Binary && spelling != nil {
			result.Values = [][]byte{bytes.Clone(spelling)}
		}
		computed = append(computed, result)
	})
	return computed, err
}

func isTime(t shardkey.Type) bool {
	return t.Family() == shardkey.LocalTime || t.Family() == shardkey.Instant
}

// Defaults implements copyin.Target.
func (c *copyIn) Defaults(rows int) ([]copyin.Computed, error) {
	hash := "0"
	if !c.copies && c.defaulted[0] == c.relation.KeyColumn() {
		hash = "sluice.key_hash(" + c.defaulted[0].Base.Hashable("c0::"+c.defaulted[0].TypeName) + ")"
	}
	c.numbering.allowed = true // or else this fails the COPY
	return c.evaluate(c.defaulted, hash, rows)
}

// stableColumns returns those whose defaults must be evaluated only once. Each shard and each batch
// is a statement of its own, which sees the batches before it and, at READ COMMITTED, later commits.
func (c *copyIn) stableColumns() ([]string, error) {
	stable := c.plan.Stable
	if stable == nil || c.relation.Kind != catalog.Reference && !c.run.env.Txn.ReadsCommitted() {
		return nil, nil
	}
	if c.relation.ColumnGrants {
		if granted, err := c.run.askRights(c.fillRights(stable)); !granted || err != nil {
			return nil, err
		}
	}
	return stable, nil
}

// fixDefaults evaluates, once for all rows, those defaults and the ones that depend on the transaction's time.
func (c *copyIn) fixDefaults(config *copyin.Config, stable []string) error {
	var columns []*catalog.Column
	for i := range c.relation.Columns {
		column := &c.relation.Columns[i]
		if _, supplied := c.plan.Supplied[column.Name]; supplied && !slices.Contains(c.defaulted, column) || slices.Contains(stable, column.Name) {
			columns, config.Fixed = append(columns, column), append(config.Fixed, column.Name)
		}
	}
	if columns == nil {
		return nil
	}
	computed, err := c.evaluate(columns, "0", 1)
	if err == nil {
		config.FixedValues = computed[0].Values
	}
	return err
}

func (c *copyIn) defaultOf(column *catalog.Column) string {
	supplied, ok := c.plan.Supplied[column.Name]
	if !ok {
		return cmp.Or(column.Default, "NULL")
	}
	return supplied.Expression(func(arg plan.Arg) string {
		a, _ := c.argument(arg, nil) // only a view can fail, and a default holds no query
		return sqltext.Literal(string(a.value))
	})
}

// uncut names the types whose length a cast would enforce by cutting a value. COPY rejects such a value, as an assignment would.
// If bpchar and bit were qualified, they would be printed as types of length 1.
var uncut = map[uint32]string{
	pgtype.VarcharOID: "pg_catalog.varchar", pgtype.BPCharOID: "bpchar", pgtype.BitOID: `"bit"`, pgtype.VarbitOID: "pg_catalog.varbit",
	pgtype.VarcharArrayOID: "pg_catalog.varchar[]", pgtype.BPCharArrayOID: "bpchar[]",
}

// evaluate computes the columns' defaults for so many rows, and an expression over them for each row's hash.
func (c *copyIn) evaluate(columns []*catalog.Column, hash string, rows int) (computed []copyin.Computed, err error) {
	defer c.run.release(c.run.gathered)
	isBinary := c.plan.Format.Binary
	results := pgwire.AppendFormat(nil, false)
	// One default may go by another's draw, and PostgreSQL computes them in the table's order.
	inner := make([]string, len(c.relation.Columns))
	var outer []string
	for i, column := range columns {
		name := "c" + strconv.Itoa(i)
		inner[c.relation.ColumnIndex(column.Name)] = fmt.Sprintf("(%s)::%s AS %s", c.defaultOf(column), cmp.Or(uncut[column.Base.OID], column.TypeName), name)
		if isTime(column.Base) && !isBinary {
			// Under some DateStyles a time zone's abbreviation reads back as another zone.
			name = "pg_catalog.to_json(" + name + ") #>> '{}'"
		} else if c.run.env.Catalog.HoldsDates(column.Type) && !isBinary {
			name = "sluice.spell(" + name + ")"
		}
		outer, results = append(outer, name), pgwire.AppendFormat(results, isBinary)
	}
	inner = slices.DeleteFunc(inner, func(item string) bool { return item == "" })
	// With an xid, shard 0 takes part in the commit, so a failover cannot hand out a sequence's values again.
	sql := fmt.Sprintf("SELECT %s, %s FROM (SELECT %s FROM pg_catalog.generate_series(1, $1::pg_catalog.int4) OFFSET 0) defaults"+
		" WHERE (SELECT pg_catalog.pg_current_xact_id() IS NOT NULL)",
		hash, strings.Join(outer, ", "), strings.Join(inner, ", "))
	if sql, err = c.plan.KeepBindings(sql); err != nil {
		return nil, err
	}
	var table valueTable
	table.reset(rows, len(columns))
	access := c.plan.Access
	access.Steady = 0 // the copies all get these values
	c.beginRound()
	err = c.ask(sql, []argument{{value: strconv.AppendInt(nil, int64(rows), 10)}}, results, c.plan.Effect, access, func(row [][]byte) {
		table.add(parseHash(row[0]), row[1:])
	})
	return table.rows, err
}

// valueTable holds computed rows in a few allocations.
type valueTable struct {
	rows   []copyin.Computed
	values [][]byte
	bytes  []byte
}

func (t *valueTable) reset(rows, columns int) {
	const usualSize = 8
	t.rows = slices.Grow(t.rows[:0], rows)
	t.values = slices.Grow(t.values[:0], rows*columns)
	t.bytes = slices.Grow(t.bytes[:0], rows*columns*usualSize)
}

// add copies the values.
func (t *valueTable) add(hash uint64, values [][]byte) {
	for _, value := range values {
		if value != nil {
			t.bytes = append(t.bytes, value...)
			value = t.bytes[len(t.bytes)-len(value):]
		}
		t.values = append(t.values, value)
	}
	t.rows = append(t.rows, copyin.Computed{Hash: hash, Values: t.values[len(t.values)-len(values):]})
}
