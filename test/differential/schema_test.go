package differential

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// kind is the type of an expression.
type kind struct {
	name string
	oid  uint32
	// draw returns a value in text format, from few enough that many are equal.
	draw func(*rand.Rand) string
}

func oneOf(values ...string) func(*rand.Rand) string {
	return func(r *rand.Rand) string { return values[r.IntN(len(values))] }
}

var (
	bigint  = &kind{"bigint", pgtype.Int8OID, func(r *rand.Rand) string { return strconv.Itoa(r.IntN(28) - 3) }}
	integer = &kind{"int", pgtype.Int4OID, func(r *rand.Rand) string { return strconv.Itoa(r.IntN(9)) }}
	numeric = &kind{"numeric(16,2)", pgtype.NumericOID, oneOf("0.00", "1.00", "-1.50", "2.25", "5.00", "10.10", "99.99", "-20.00")}
	float   = &kind{"float8", pgtype.Float8OID, oneOf("0", "0.25", "-1.5", "3", "1024.75", "5")}
	text    = &kind{"text", pgtype.TextOID, oneOf("", "a", "a ", "A", "ab", "b", "B", "é", "o'k", "5", "x,\"y\"", "t\tb\\", "NULL")}
	boolean = &kind{"bool", pgtype.BoolOID, oneOf("true", "false")}
	date    = &kind{"date", pgtype.DateOID, oneOf("1999-12-31", "2000-01-01", "2024-02-29", "2024-03-10", "2024-11-03")}
	instant = &kind{"timestamptz", pgtype.TimestamptzOID, oneOf("1999-12-31 23:59:59.5+00", "2024-03-10 07:00:00+00", "2024-11-03 05:30:00+00", "2024-11-03 06:30:00+00")}
	mood    = &kind{"mood", 0, oneOf("sad", "ok", "glad")}
	array   = &kind{"int[]", pgtype.Int4ArrayOID, oneOf("{}", "{1}", "{1,2}", "{3,NULL}")}
	jsonb   = &kind{"jsonb", pgtype.JSONBOID, oneOf(`{"a": 1}`, `{"a": "b"}`, `[]`, `null`)}
	// word sorts otherwise than text does.
	word  = &kind{"word", 0, oneOf("a", "A", "ab", "B", "é", "_z", "5")}
	place = &kind{"place", 0, oneOf("(a,1)", "(B,1)", "(B,2)", "(,)")}
	kinds = []*kind{word, place, bigint, bigint, bigint, integer, integer, numeric, numeric, text, text, float, boolean, date, instant, mood, array, jsonb}
)

type column struct {
	name string
	kind *kind
}

type table struct {
	name    string
	columns []column
	// unique counts the leading columns of the primary key. The first column is any shard key.
	unique int
	// placement is "distributed", "reference", "plain" or "view".
	placement string
	rows      int
}

var (
	customers = &table{"customers", []column{{"k", bigint}, {"name", text}, {"region", integer}, {"balance", numeric}, {"joined", date}, {"mood", mood}, {"score", float}}, 1, "distributed", 20}
	orders    = &table{"orders", []column{{"k", bigint}, {"id", integer}, {"item", integer}, {"price", numeric}, {"at", instant}, {"paid", boolean}, {"parts", array}, {"doc", jsonb}}, 2, "distributed", 40}
	items     = &table{"items", []column{{"id", integer}, {"name", text}, {"price", numeric}, {"k", bigint}}, 1, "reference", 7}
	tables    = []*table{
		customers, orders,
		{"tags", []column{{"name", text}, {"k", bigint}, {"n", integer}}, 0, "distributed", 15},
		{"sparse", []column{{"k", integer}, {"amount", numeric}, {"name", text}}, 0, "distributed", 2},
		{"days", []column{{"day", date}, {"k", bigint}}, 0, "distributed", 6},
		{"shelves", []column{{"label", word}, {"id", integer}, {"k", bigint}, {"spot", place}, {"price", numeric}}, 2, "distributed", 20},
		{"visits", []column{{"k", bigint}, {"label", word}, {"n", integer}}, 0, "distributed", 15},
		items,
		{"memos", []column{{"id", integer}, {"k", bigint}, {"name", text}}, 1, "plain", 6},
	}
	relations = append([]*table{
		customers, orders,
		{"sales", []column{{"k", bigint}, {"name", text}, {"price", numeric}}, 0, "view", 0},
		{"totals", []column{{"item", integer}, {"k", bigint}}, 0, "view", 0},
	}, tables...)
)

// extras complete the definitions of tables. The generator knows of them only through the tables' contents.
var extras = map[string]string{
	"shelves": `, gross numeric GENERATED ALWAYS AS (price * id) STORED) PARTITION BY RANGE (id);
		CREATE TABLE low_shelves PARTITION OF shelves FOR VALUES FROM (0) TO (4); CREATE TABLE high_shelves PARTITION OF shelves DEFAULT`,
}

// visitsKey comes once both tables are distributed.
const visitsKey = "ALTER TABLE visits ADD FOREIGN KEY (k) REFERENCES customers ON DELETE CASCADE"

const views = `CREATE VIEW sales AS SELECT k, name, price FROM customers JOIN orders USING (k);
	CREATE VIEW totals AS SELECT item, count(*) AS k FROM orders GROUP BY item`

func names(columns []column) string {
	list := make([]string, len(columns))
	for i, c := range columns {
		list[i] = c.name
	}
	return strings.Join(list, ", ")
}

func (p *pair) createSchema() {
	p.both("CREATE TYPE mood AS ENUM ('sad', 'ok', 'glad')")
	p.both(`CREATE DOMAIN word AS text COLLATE "und-x-icu"; CREATE TYPE place AS (street text COLLATE "und-x-icu", number int)`)
	for _, t := range tables {
		var parts []string
		for _, c := range t.columns {
			parts = append(parts, c.name+" "+c.kind.name)
		}
		if t.unique > 0 {
			parts = append(parts, "PRIMARY KEY ("+names(t.columns[:t.unique])+")")
		}
		p.both(fmt.Sprintf("CREATE TABLE %s (%s%s", t.name, strings.Join(parts, ", "), cmp.Or(extras[t.name], ")")))
		switch t.placement {
		case "distributed":
			p.must(p.sluice, fmt.Sprintf("SELECT create_distributed_table('%s', '%s')", t.name, t.columns[0].name))
		case "reference":
			p.must(p.sluice, fmt.Sprintf("SELECT create_reference_table('%s')", t.name))
		}
	}
	p.both(views)
	p.both(visitsKey)
}

// reload replaces all rows with new random ones.
func (p *pair) reload(r *rand.Rand) {
	var customerKeys []string
	for _, t := range tables {
		rows, seen := []string{}, map[string]bool{}
		for range t.rows {
			values := make([]string, len(t.columns))
			for i, c := range t.columns {
				if values[i] = quote(c.kind.draw(r)); i >= t.unique && r.IntN(7) == 0 {
					values[i] = "NULL"
				}
			}
			if t == customers {
				customerKeys = append(customerKeys, values[0])
			} else if t.name == "visits" {
				values[0] = oneOf(customerKeys...)(r)
			}
			if key := strings.Join(values[:t.unique], ","); t.unique == 0 || !seen[key] {
				rows, seen[key] = append(rows, "("+strings.Join(values, ", ")+")"), true
			}
		}
		p.both("DELETE FROM " + t.name)
		p.both("INSERT INTO " + t.name + " (" + names(t.columns) + ") VALUES " + strings.Join(rows, ", "))
	}
}

func quote(s string) string { return "'" + strings.ReplaceAll(s, "'", "''") + "'" }
