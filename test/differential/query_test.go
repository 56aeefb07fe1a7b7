package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// query is a SELECT whose columns are named c1, c2 and so on.
type query struct {
	sql   string
	kinds []*kind
	// sortable is what ORDER BY may use besides the columns.
	sortable scope
	ordered  bool
}

func (g *generator) someKinds() []*kind {
	list := make([]*kind, 1+g.IntN(3))
	for i := range list {
		list[i] = pick(g, kinds...)
	}
	return list
}

func resultTable(name string, kinds []*kind) *table {
	t := &table{name: name}
	for i, k := range kinds {
		t.columns = append(t.columns, column{fmt.Sprint("c", i+1), k})
	}
	return t
}

func (g *generator) alias(t *table) (string, scope) {
	g.aliases++
	alias, s := fmt.Sprint("t", g.aliases), slices.Clone(t.columns)
	for i := range s {
		s[i].name = alias + "." + s[i].name
	}
	return t.name + " AS " + alias, s
}

// relation writes one item of FROM. A LATERAL one may use left.
func (g *generator) relation(outer, left scope) (string, scope) {
	switch {
	case len(g.with) > 0 && g.chance(50):
		g.scans--
		return g.alias(pick(g, g.with...))
	case g.scans > 0 && g.spend(20):
		lateral := ""
		if len(left) > 0 && g.chance(30) {
			lateral, outer = "LATERAL ", slices.Concat(outer, left)
		}
		q := g.query(outer, append(g.someKinds(), bigint))
		return g.alias(resultTable(lateral+"("+q.sql+")", q.kinds))
	case g.scans > 0 && g.spend(3):
		g.scans--
		return g.alias(resultTable(fmt.Sprintf("(WITH RECURSIVE r (c1) AS (SELECT %s UNION SELECT (k + 1) %% 9 FROM r JOIN %s ON k = c1) TABLE r)",
			g.constant(bigint, false), pick(g, "customers", "items", "tags")), []*kind{bigint}))
	case len(left) > 0 && g.spend(3):
		sql, s := g.alias(resultTable("unnest(ARRAY["+g.expression(left, bigint)+", 5])", []*kind{bigint}))
		return sql + " (c1)", s
	case g.chance(3):
		sql, s := g.alias(resultTable(pick(g, "generate_series(1::bigint, 6)", "(VALUES (1::bigint), (5), (NULL))", "unnest('{2,3,3}'::bigint[])"), []*kind{bigint}))
		return sql + " (c1)", s
	}
	g.scans--
	return g.alias(pick(g, relations...))
}

func (g *generator) from(outer scope) (string, scope) {
	sql, s := g.relation(outer, nil)
	for g.scans > 0 && g.spend(35) {
		join, left := pick(g, "", "", "", "LEFT ", "LEFT ", "RIGHT ", "FULL "), s
		if join != "" && join != "LEFT " {
			left = nil
		}
		right, added := g.relation(outer, left)
		sql += " " + join + "JOIN " + right + " ON " + g.match(s, added)
		s = slices.Concat(s, added)
	}
	return sql, s
}

func (g *generator) where(s scope) string {
	if g.chance(40) {
		return ""
	}
	return " WHERE " + g.predicate(s)
}

// core writes one SELECT without ORDER BY.
func (g *generator) core(outer scope, kinds []*kind) query {
	from, own := g.from(outer)
	all := slices.Concat(own, own, outer)
	q, rest := query{kinds: kinds, sortable: own}, " FROM "+from+g.where(all)
	item := func(k *kind) string {
		if (k == bigint || k == numeric) && g.spend(8) {
			return g.window(own, k)
		}
		return g.expression(all, k)
	}
	var grouping string
	if g.chance(30) {
		grouping, q.sortable = g.grouping(own)
		rest += grouping
		item = func(k *kind) string {
			if _, ok := g.column(q.sortable, k); ok && g.chance(70) {
				return g.expression(q.sortable, k)
			}
			if k == bigint && g.spend(10) {
				return fmt.Sprintf(pick(g, "%s + 1", "coalesce(%s, 0)", "rank() OVER (ORDER BY %s)"), g.aggregate(own, k))
			}
			return g.aggregate(own, k)
		}
	}
	items := make([]string, len(kinds))
	for i, k := range kinds {
		items[i] = fmt.Sprint(item(k), " AS c", i+1)
	}
	if q.sql = "SELECT "; g.chance(12) {
		q.sql, q.sortable = "SELECT DISTINCT ", nil
	}
	body := strings.Join(items, ", ") + rest
	if !g.mendedSets && (strings.HasPrefix(grouping, " GROUP BY ROLLUP") || strings.HasPrefix(grouping, " GROUP BY CUBE")) {
		// Before version 18, PostgreSQL may forget that these make a column NULL when it sorts or removes duplicates.
		body, q.sortable = "* FROM (SELECT "+body+" OFFSET 0) sets", nil
	}
	q.sql += body
	return q
}

// grouping writes GROUP BY and HAVING, and returns the grouped columns.
func (g *generator) grouping(s scope) (sql string, grouped scope) {
	for range g.IntN(3) {
		grouped = append(grouped, g.likelyKey(s))
	}
	if len(grouped) > 0 {
		sql = " GROUP BY " + fmt.Sprintf(pick(g, "%s", "%s", "%s", "%s", "%s", "%s", "ROLLUP (%s)", "CUBE (%s)"), names(grouped))
	}
	if len(grouped) > 0 && g.spend(10) {
		sql += " HAVING " + g.predicate(grouped)
	} else if g.spend(20) {
		sql += " HAVING " + g.aggregate(s, bigint) + pick(g, " > ", " <= ") + g.constant(integer, false)
	}
	return sql, grouped
}

// ordering adds an ORDER BY that ends with every column, so that ties are equal rows.
func (g *generator) ordering(q query) string {
	var keys []string
	for len(q.sortable) > 0 && g.chance(40) {
		c := g.likelyKey(q.sortable)
		if c.kind == text && g.chance(30) {
			c.name += pick(g, ` COLLATE "C"`, ` COLLATE "und-x-icu"`)
		} else if c.kind == bigint && g.chance(30) {
			c.name += " % 3"
		}
		keys = append(keys, c.name+g.direction())
	}
	for _, i := range g.Perm(len(q.kinds)) {
		keys = append(keys, pick(g, "c", "")+strconv.Itoa(i+1)+g.direction())
	}
	return q.sql + " ORDER BY " + strings.Join(keys, ", ")
}

func (g *generator) rowCount() string {
	n := strconv.Itoa(g.values.IntN(8))
	if g.extended && g.chance(50) {
		return g.param(pgtype.Int8OID, pick(g, []byte(n), []byte(n), []byte(n), nil), true)
	}
	return pick(g, n, n, n, n, "1 + "+n)
}

func (g *generator) query(outer scope, kinds []*kind) query {
	with := ""
	if g.scans > 1 && g.spend(10) {
		g.aliases++
		name, inner := fmt.Sprint("w", g.aliases), g.query(nil, append(g.someKinds(), bigint))
		with = "WITH " + name + " AS " + pick(g, "", "", "MATERIALIZED ") + "(" + inner.sql + ") "
		g.with = append(g.with, resultTable(name, inner.kinds))
		defer func() { g.with = g.with[:len(g.with)-1] }()
	}
	q := g.core(outer, kinds)
	distinctOn := false
	if g.scans > 0 && g.spend(12) {
		q.sql += pick(g, " UNION ", " UNION ALL ", " UNION ALL ", " INTERSECT ", " EXCEPT ", " EXCEPT ALL ") + "(" + g.query(outer, kinds).sql + ")"
		q.sortable = nil
	} else if distinctOn = q.sortable != nil && g.chance(4); distinctOn {
		q.sortable = nil
	}
	if q.ordered = distinctOn || g.chance(40); q.ordered {
		q.sql = g.ordering(q)
		if distinctOn {
			first := strings.TrimPrefix(q.sql[strings.LastIndex(q.sql, "ORDER BY ")+len("ORDER BY "):], "c")[:1]
			q.sql = "SELECT DISTINCT ON (" + first + ")" + strings.TrimPrefix(q.sql, "SELECT")
		}
		// PostgreSQL itself fails on WITH TIES over a lone min or max.
		if len(q.sortable) > 0 && g.chance(12) {
			q.sql += " FETCH FIRST (" + g.rowCount() + ") ROWS WITH TIES"
		} else if g.chance(45) {
			q.sql += " LIMIT " + g.rowCount()
		}
		if g.chance(20) {
			q.sql += " OFFSET " + g.rowCount()
		}
	}
	q.sql = with + q.sql
	return q
}

// next returns a statement, and the table that it writes, if any.
func (g *generator) next() (_ statement, writes *table) {
	// A form that recurs with other constants meets a cached plan.
	if g.values.IntN(100) >= 40 {
		g.form = g.values.Uint64()
	}
	g.Rand = rand.New(rand.NewPCG(g.form, 0))
	defer func() { g.Rand = g.values }()
	g.statement = statement{extended: g.chance(50)}
	g.budget, g.scans, g.aliases = pick(g, 0, 1, 2, 3, 5, 8), 3, 0
	switch {
	case g.doubles > 0 && g.chance(g.doubles):
		writes = pick(g, tables...)
		g.sql = g.twoWrites(writes)
	case g.chance(20):
		writes = pick(g, tables...)
		if g.wraps && g.chance(25) {
			g.sql = g.wrappedWrite(writes)
		} else {
			g.sql = pick(g, g.insert, g.insert, g.update, g.update, g.delete, g.merge)(writes)
		}
	case !g.extended && g.chance(8):
		g.copyOut()
	case g.chance(3):
		from, s := g.alias(pick(g, tables...))
		g.sql = "SELECT * FROM " + from + g.where(s) + pick(g, " FOR UPDATE", " FOR SHARE", " FOR UPDATE SKIP LOCKED")
	case g.chance(8):
		g.sql = g.wholeRows()
	default:
		q := g.query(nil, g.someKinds())
		g.sql, g.ordered = q.sql, q.ordered
	}
	if g.extended && g.chance(50) {
		g.results = []int16{1}
	}
	return g.statement, writes
}

// wholeRows writes a join by USING, with unqualified names, stars and whole rows.
func (g *generator) wholeRows() string {
	left, right := pick(g, relations...), pick(g, relations...)
	join := pick(g, "", "LEFT ", "RIGHT ", "FULL ")
	from := fmt.Sprintf(pick(g, " FROM %s a %sJOIN %s b USING (k)", " FROM %s a NATURAL %sJOIN %s b"), left.name, join, right.name)
	from += g.where(scope{{"k", bigint}})
	return fmt.Sprintf(pick(g, "SELECT *%s", "SELECT k, b.*%s", "SELECT a::text, to_jsonb(b)%s", "SELECT DISTINCT k, b IS NULL%s",
		"SELECT k %% 3 AS m, count(a), count(DISTINCT b)%s GROUP BY m", "SELECT k, grouping(k), count(*)%s GROUP BY GROUPING SETS (1, ())",
		"SELECT k, generate_series(1, k %% 3)%s", "SELECT k, row_number() OVER w, lag(k) OVER w%s WINDOW w AS (ORDER BY k)", "SELECT%s"), from)
}

func (g *generator) copyOut() {
	source := pick(g, tables...).name
	if g.chance(70) {
		q := g.query(nil, g.someKinds())
		source, g.ordered = "("+q.sql+")", q.ordered
	}
	options := pick(g, "", " (HEADER)", " (FORMAT csv)", " (FORMAT csv, HEADER, FORCE_QUOTE *, ESCAPE '\\')", " (DELIMITER '|', NULL '')", " (FORMAT csv, NULL 'a')")
	// The first message of binary output holds the header, so its row matters.
	if g.ordered && g.chance(25) {
		options = " (FORMAT binary)"
	}
	g.sql = "COPY " + source + " TO STDOUT" + options
}
