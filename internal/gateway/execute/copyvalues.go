package execute

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/copyin"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// These are the values that PostgreSQL must compute before a COPY's rows can go to their shards.

// Keys implements copyin.Target.
func (c *copyIn) Keys(fields [][]byte) (computed []copyin.Computed, err error) {
	defer c.run.release(c.run.gathered)
	format, key := &c.plan.Format, c.relation.KeyColumn().Base
	ask := c.askHarmless
	if c.run.batch != nil {
		ask = c.askOutside
	}
	if isTime(key) && !format.Binary {
		if err := c.fixClocks(ask, fields); err != nil {
			return nil, err
		}
	}
	err = evaluateKeys(ask, key, fields, format.Binary, cmp.Or(format.Encoding, "UTF8"), func(hash uint64, spelling []byte) {
		result := copyin.Computed{Hash: hash}
		// Another shard would read "now" or "today" at another time.
		if isTime(key) && !format.Binary && spelling != nil {
			result.Values = [][]byte{bytes.Clone(spelling)}
		}
		computed = append(computed, result)
	})
	return computed, err
}

// fixClocks puts the transaction's time in place of words such as "now", which a shard would read from its own clock.
func (c *copyIn) fixClocks(ask asker, fields [][]byte) error {
	var texts array
	var places []int
	for i, field := range fields {
		if catalog.MentionsClock(field) && !slices.ContainsFunc(field, func(b byte) bool { return b == 0 || b >= utf8.RuneSelf }) {
			texts.add(field)
			places = append(places, i)
		}
	}
	if places == nil {
		return nil
	}
	args := []argument{texts.argument(pgtype.TextOID), timeArgument(c.run.env.Host.TransactionTime())}
	return ask("SELECT sluice.fix_clock(input, $2::pg_catalog.timestamptz) FROM pg_catalog.unnest($1::pg_catalog.text[]) input", args, func(row [][]byte) {
		fields[places[0]], places = bytes.Clone(row[0]), places[1:]
	})
}

// askOutside is askHarmless for when the transaction's backends are copying.
func (c *copyIn) askOutside(sql string, args []argument, use func(row [][]byte)) error {
	env, s := &c.run.env, shardwire.Statement{SQL: sql, Access: shardwire.Harmless}
	s.Bind, s.ParamTypes = encodeBind(args, nil)
	request := env.outside(s)
	request.Schema = 0 // keys are read as built-in types
	rows, _, err := c.run.x.cluster.ReadWithin(env.Context, env.Patience, 0, request)
	var row [][]byte
	for m, rest := pgwire.Cut(rows); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() == dataRow {
			row, _, _ = pgwire.CutValues(row[:0], m.Body())
			use(row)
		}
	}
	return withoutPosition(err)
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
	return c.evaluate(c.defaulted, hash, rows, c.sight.defaultsSee)
}

// fixedColumns returns those whose defaults take values from the gateway, and are the same for all rows.
func (c *copyIn) fixedColumns() (columns []*catalog.Column) {
	for i := range c.relation.Columns {
		column := &c.relation.Columns[i]
		if _, supplied := c.plan.Supplied[column.Name]; supplied && !slices.Contains(c.defaulted, column) {
			columns = append(columns, column)
		}
	}
	return columns
}

// fixDefaults evaluates them.
func (c *copyIn) fixDefaults(config *copyin.Config, columns []*catalog.Column) error {
	if columns == nil {
		return nil
	}
	for _, column := range columns {
		config.Fixed = append(config.Fixed, column.Name)
	}
	computed, err := c.evaluate(columns, "0", 1, false)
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
	return supplied.Expression(func(arg physical.Arg) string {
		a, _ := c.argument(arg, nil) // only a view can fail, and a default holds no query
		return sqltext.Literal(string(a.value))
	})
}

// uncut names the types whose length a cast would enforce by cutting a value. COPY rejects such a value, as an assignment would.
// If bpchar and bit were qualified, they would be printed as types of length 1.
var uncut = map[uint32]string{
	pgtype.VarcharOID: "pg_catalog.varchar", pgtype.BPCharOID: "bpchar", pgtype.BitOID: `"bit"`, pgtype.VarbitOID: "pg_catalog.varbit",
	pgtype.VarcharArrayOID: "pg_catalog.varchar[]", pgtype.BPCharArrayOID: "bpchar[]", pgtype.BitArrayOID: `"bit"[]`, pgtype.VarbitArrayOID: "pg_catalog.varbit[]",
}

// evaluate computes the columns' defaults for so many rows, and an expression over them for each row's hash.
// By a cursor, all calls see the snapshot of the first.
func (c *copyIn) evaluate(columns []*catalog.Column, hash string, rows int, byCursor bool) (computed []copyin.Computed, err error) {
	defer c.run.release(c.run.gathered)
	isBinary := c.plan.Format.Binary
	results := pgwire.AppendFormat(nil, false)
	// One default may go by another's draw, and PostgreSQL computes them in the table's order.
	inner := make([]string, len(c.relation.Columns))
	var outer []string
	for i, column := range columns {
		name := "c" + strconv.Itoa(i)
		value := c.defaultOf(column)
		if bare, _ := c.run.env.Catalog.CutsElements(column.Type); bare != 0 { // the type's input function cuts nothing
			value = fmt.Sprintf("(%s)::%s::pg_catalog.text", value, uncut[bare])
		}
		inner[c.relation.ColumnIndex(column.Name)] = fmt.Sprintf("(%s)::%s AS %s", value, cmp.Or(uncut[column.Base.OID], column.TypeName), name)
		if !isBinary {
			name = c.run.env.Catalog.Exactly(name, column.Type)
		}
		if isTime(column.Base) && !isBinary {
			// Under some DateStyles a time zone's abbreviation reads back as another zone.
			name = "pg_catalog.to_json(" + name + ") #>> '{}'"
		} else if c.run.env.Catalog.HoldsDates(column.Type) && !isBinary {
			name = "sluice.spell(" + name + ")"
		}
		outer, results = append(outer, name), pgwire.AppendFormat(results, isBinary)
	}
	inner = slices.DeleteFunc(inner, func(item string) bool { return item == "" })
	series := "pg_catalog.generate_series(1, $1::pg_catalog.int4)"
	if byCursor { // in a select list the series is made row by row, and a subquery hides its length from the planner
		series = "(SELECT pg_catalog.generate_series(1::pg_catalog.int8, (SELECT 9223372036854775807))) series"
	}
	// With an xid, shard 0 takes part in the commit, so a failover cannot hand out a sequence's values again.
	sql := fmt.Sprintf("SELECT %s, %s FROM (SELECT %s FROM %s OFFSET 0) defaults WHERE (SELECT pg_catalog.pg_current_xact_id() IS NOT NULL)",
		hash, strings.Join(outer, ", "), strings.Join(inner, ", "), series)
	if sql, err = c.plan.KeepBindings(sql); err != nil {
		return nil, err
	}
	var table valueTable
	table.reset(rows, len(columns))
	use := func(row [][]byte) { table.add(parseHash(row[0]), row[1:]) }
	if byCursor {
		err = c.fetchDefaults(sql, rows, results, use)
	} else {
		err = c.step(shardwire.Statement{SQL: sql}, []argument{{value: strconv.AppendInt(nil, int64(rows), 10)}}, results, use)
	}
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
