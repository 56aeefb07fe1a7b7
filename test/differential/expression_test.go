package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// generator writes one statement at a time.
type generator struct {
	// mendedSets says that PostgreSQL can be trusted to sort grouping sets and remove their duplicates.
	mendedSets bool
	// Rand draws a statement's form, and values its constants.
	*rand.Rand
	values *rand.Rand
	// form seeded the last statement's form.
	form  uint64
	types *pgtype.Map
	statement
	// budget is how many more optional parts the statement may have, and scans how many more relations.
	budget, scans int
	aliases       int
	// wraps says that some writes go inside WITH or COPY, and returns that this one must have RETURNING.
	wraps, returns bool
	// doubles is the percentage of statements that write one table twice.
	doubles int
	// with lists the WITH queries in scope.
	with []*table
}

// scope is the columns that an expression may use.
type scope []column

func (g *generator) chance(percent int) bool { return g.IntN(100) < percent }

// spend is chance for a part that makes the statement larger.
func (g *generator) spend(percent int) bool {
	if g.budget == 0 || !g.chance(percent) {
		return false
	}
	g.budget--
	return true
}

func pick[T any](g *generator, list ...T) T { return list[g.IntN(len(list))] }

func (g *generator) list(least, most int, item func() string) string {
	items := make([]string, least+g.IntN(most-least+1))
	for i := range items {
		items[i] = item()
	}
	return strings.Join(items, ", ")
}

// param adds a parameter. Its type is declared unless the statement implies it.
func (g *generator) param(oid uint32, value []byte, implied bool) string {
	format := int16(0)
	if t, ok := g.types.TypeForOID(oid); ok && value != nil && g.values.IntN(2) == 0 {
		decoded, err := t.Codec.DecodeValue(g.types, oid, 0, value)
		if binary, err2 := g.types.Encode(oid, 1, decoded, []byte{}); err == nil && err2 == nil && binary != nil && oid != pgtype.JSONBOID {
			format, value = 1, binary
		}
	}
	if implied && g.chance(60) {
		oid = 0
	}
	g.params, g.oids, g.formats = append(g.params, value), append(g.oids, oid), append(g.formats, format)
	return fmt.Sprint("$", len(g.params))
}

// constant writes a value of exactly this type. If implied, its context gives it the type.
func (g *generator) constant(k *kind, implied bool) string {
	value := []byte(k.draw(g.values))
	sql := quote(string(value))
	if g.chance(4) {
		value, sql = nil, "NULL"
	}
	switch {
	case g.extended && g.chance(70):
		if sql = g.param(k.oid, value, implied); k.oid != 0 {
			return sql
		}
	case value != nil && (k == integer || k == boolean || implied && (k == bigint || k == numeric)) && g.chance(85):
		return string(value)
	}
	if implied && k != place && g.chance(70) { // PostgreSQL would take it for an anonymous record
		return sql
	}
	return sql + "::" + k.name
}

// keyValue writes a value to compare with or store in a column, in any of the ways to spell one.
func (g *generator) keyValue(k *kind) string {
	if k == date && g.chance(20) {
		return pick(g, "'Feb 29, 2024'", "timestamp '2024-03-10 00:00'", "timestamp '2024-03-10 12:00'", "timestamptz '2024-03-10 05:00Z'", "date '2024-02-28' + 1")
	}
	if k != bigint && k != integer || g.chance(75) {
		return g.constant(k, true)
	}
	n := k.draw(g.values)
	if g.extended && g.chance(50) {
		oid := pick[uint32](g, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.Float8OID)
		if oid == pgtype.NumericOID {
			n += pick(g, "", ".0", ".5")
		}
		return g.param(oid, []byte(n), false) + pick(g, "", "", "::int", "::numeric")
	}
	return fmt.Sprintf(pick(g, "%s.0", "%s.5", "%se0", "' %s'", "'%s'::int2", "(%s)::numeric", "(%s.4)::int", "(%s)::float8", "%s + 1", "abs(%s)", "'%s'::text::bigint"), n)
}

func (g *generator) column(s scope, k *kind) (name string, ok bool) {
	var fits []string
	for _, c := range s {
		if c.kind == k {
			fits = append(fits, c.name)
		}
	}
	if len(fits) == 0 {
		return "", false
	}
	return pick(g, fits...), true
}

// forms lists each type's expressions. A letter in braces stands for an expression: see formKinds.
// Numerics are cast to one scale, or equal values could print differently.
var forms = map[*kind][]string{
	bigint:  {"({b} + {i})", "({b} % 5)", "(- {b})", "abs({b})", "{i}::bigint"},
	integer: {"({i} + {i})", "({i} / 2)", "length({t})", "cardinality({a})", "({b} % 7)::int", "({a})[1]", "{p}::int", "({l}).number"},
	numeric: {"({n} + {n})", "({n} * {i})::numeric(16,2)", "{b}::numeric(16,2)"},
	float:   {"({f} + {i})", "{b}::float8"},
	text:    {"({t} || {t})", "upper({t})", "{b}::text", "{m}::text", "({j} ->> 'a')", "substr({t}, 1, 1)", "ROW({b}, {t})::text", "({s} - {s})::text", "to_char({s}, 'HH24')"},
	date:    {"({d} + {i})", "{s}::date"},
	instant: {"({s} + interval '1 day')", "date_trunc('day', {s})"},
	word:    {"{t}::word", "({w} || {w})::word", "({l}).street::word"},
	place:   {"ROW({w}, {i})::place"},
	array:   {"ARRAY[{i}, {i}]"},
	jsonb:   {"jsonb_build_object('a', {i})"},
}

var formKinds = map[byte]*kind{
	'b': bigint, 'i': integer, 'n': numeric, 'f': float, 't': text, 'p': boolean, 'd': date, 's': instant, 'm': mood, 'a': array, 'j': jsonb, 'w': word, 'l': place,
}

func (g *generator) expand(form string, s scope) (sql string) {
	for {
		before, after, found := strings.Cut(form, "{")
		if sql += before; !found {
			return sql
		}
		operand := g.expression(s, formKinds[after[0]])
		if strings.HasPrefix(after[2:], "::") {
			operand = "(" + operand + ")"
		}
		sql, form = sql+operand, after[2:]
	}
}

func (g *generator) expression(s scope, k *kind) string {
	switch {
	case k == boolean && g.spend(50):
		return "(" + g.predicate(s) + ")"
	case len(forms[k]) > 0 && g.spend(20):
		return g.expand(pick(g, forms[k]...), s)
	case g.spend(4):
		return fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", g.predicate(s), g.expression(s, k), g.expression(s, k))
	case g.spend(4):
		return fmt.Sprintf("%s(%s, %s)", pick(g, "coalesce", "nullif", "greatest"), g.expression(s, k), g.expression(s, k))
	case g.scans > 0 && g.spend(4):
		if g.chance(50) {
			return "(" + g.ordering(g.core(s, []*kind{k})) + " LIMIT 1)"
		}
		from, inner := g.from(s)
		return "(SELECT " + g.aggregate(inner, k) + " FROM " + from + g.where(slices.Concat(inner, s)) + ")"
	}
	if name, ok := g.column(s, k); ok && g.chance(90) {
		return name
	}
	return g.constant(k, false)
}

// likelyKey picks a column, and most often one that is a shard key.
func (g *generator) likelyKey(s scope) column {
	c := pick(g, s...)
	for try := 0; try < 2 && !strings.HasSuffix(c.name, ".k"); try++ {
		c = pick(g, s...)
	}
	return c
}

func (g *generator) predicate(s scope) string {
	if len(s) == 0 {
		return g.constant(boolean, false)
	}
	c, comparison := g.likelyKey(s), pick(g, " = ", " = ", " <> ", " < ", " >= ", " IS NOT DISTINCT FROM ")
	switch {
	case g.spend(25):
		return "(" + g.predicate(s) + pick(g, " AND ", " OR ") + g.predicate(s) + ")"
	case g.spend(8):
		return fmt.Sprintf(pick(g, "NOT (%s)", "NOT (%s)", "(%s) IS NOT TRUE"), g.predicate(s))
	case g.scans > 0 && g.spend(15):
		if g.chance(40) {
			from, inner := g.from(s)
			return pick(g, "", "NOT ") + "EXISTS (SELECT FROM " + from + " WHERE " + g.match(s, inner) + ")"
		}
		return c.name + pick(g, " IN ", " IN ", " NOT IN ", " > ALL ", " = ANY ") + "(" + g.query(s, []*kind{c.kind}).sql + ")"
	}
	switch g.IntN(12) {
	case 0, 1, 2:
		return c.name + " = " + g.keyValue(c.kind)
	case 3:
		return g.keyValue(c.kind) + comparison + c.name
	case 4, 5:
		return c.name + pick(g, " IN (", " IN (", " NOT IN (") + g.list(1, 4, func() string { return g.constant(c.kind, false) }) + ")"
	case 6:
		if c.kind == bigint {
			return c.name + pick(g, " = ANY (", " = ANY (", " <> ALL (", " = ALL (") + g.keyArray() + ")"
		}
	case 7:
		return c.name + pick(g, " IS NULL", " IS NOT NULL")
	case 9:
		other := pick(g, s...)
		row := func() string { return "(" + g.constant(c.kind, false) + ", " + g.constant(other.kind, false) + ")" }
		if g.chance(50) {
			return "(" + c.name + ", " + other.name + ")" + comparison + row()
		}
		return "(" + c.name + ", " + other.name + ") IN (" + g.list(1, 3, row) + ")"
	case 8:
		return c.name + " BETWEEN " + g.constant(c.kind, false) + " AND " + g.constant(c.kind, false)
	}
	return c.name + comparison + g.expression(s, c.kind)
}

func (g *generator) keyArray() string {
	literal := "{" + g.list(0, 4, func() string { return pick(g, bigint.draw(g.values), bigint.draw(g.values), "NULL") }) + "}"
	switch {
	case g.extended:
		return g.param(pgtype.Int8ArrayOID, []byte(literal), true)
	case g.chance(50):
		return quote(literal) + pick(g, "", "::int[]")
	}
	return "ARRAY[" + g.list(1, 3, func() string { return g.constant(bigint, false) }) + "]"
}

// match writes a join condition, most often on shard keys.
func (g *generator) match(left, right scope) string {
	for range 5 {
		c := g.likelyKey(right)
		name, ok := g.column(left, c.kind)
		if key, found := g.column(left, bigint); c.kind == integer && found && g.chance(25) {
			name, ok = key, true
		}
		if ok && g.spend(25) {
			return name + " = " + c.name + " AND " + g.predicate(slices.Concat(left, right))
		} else if ok {
			return name + " = " + c.name
		}
	}
	return "true"
}

var aggregates = map[*kind][]string{
	bigint:  {"count(*)", "count(*)", "count({t})", "count(DISTINCT {b})", "count(DISTINCT {i})", "sum({i})", "max({b})", "min({b})", "sum(DISTINCT {i})"},
	integer: {"min({i})", "max({i})", "bit_or({i})", "mode() WITHIN GROUP (ORDER BY {i})"},
	numeric: {"sum({n})", "min({n})", "max({n})", "sum({b})::numeric(16,2)", "avg({n})::numeric(16,2)"},
	float:   {"sum({f})", "max({f})", "percentile_cont(0.5) WITHIN GROUP (ORDER BY {f})"},
	text: {
		"min({t})", "max({t})", "string_agg(DISTINCT {t}, '|')", "avg({i})::text", "avg({n})::text", "avg({b})::text",
		"avg({f})::text", "stddev({n})::text", "var_pop({i})::text",
	},
	boolean: {"bool_and({p})", "bool_or({p})"},
	date:    {"min({d})"},
	instant: {"max({s})"},
	mood:    {"min({m})", "max({m})"},
	array:   {"array_agg(DISTINCT {i})", "max({a})"},
	word:    {"min({w})::word", "max({w})::word"},
	place:   {"ROW(min({w}), max({i}))::place"},
	jsonb:   {"jsonb_agg(DISTINCT {t})"},
}

func (g *generator) aggregate(s scope, k *kind) string {
	if k == text && g.chance(15) {
		c, first := pick(g, s...), pick(g, s...)
		return fmt.Sprintf(pick(g, "string_agg(%s::text, ',' ORDER BY %s, %[1]s)", "jsonb_agg(%s ORDER BY %s, %[1]s)::text"), c.name, first.name+g.direction())
	}
	sql := g.expand(pick(g, aggregates[k]...), s)
	if strings.HasSuffix(sql, ")") && !strings.HasSuffix(sql, "2)") && g.spend(10) {
		sql += " FILTER (WHERE " + g.predicate(s) + ")"
	}
	return sql
}

// window writes a window function whose value does not depend on the order of ties.
func (g *generator) window(s scope, k *kind) string {
	function := pick(g, "count(*)", "rank()", "dense_rank()", "sum({i})")
	if k == numeric {
		function = pick(g, "sum({n})", "max({n})")
	}
	var over string
	if g.chance(70) {
		over = "PARTITION BY " + g.likelyKey(s).name
	}
	if g.chance(70) {
		over += " ORDER BY " + pick(g, s...).name + g.direction() + pick(g, "", "", " GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING")
	}
	return g.expand(function, s) + " OVER (" + over + ")"
}

func (g *generator) direction() string {
	return pick(g, "", "", "", " DESC", " NULLS FIRST", " DESC NULLS LAST")
}
