package differential

import (
	"fmt"
	"slices"
	"strings"
)

func (g *generator) returning(s scope) string {
	if !g.returns && g.chance(50) {
		return ""
	}
	// A subquery here would add nothing that WHERE does not test.
	g.scans = 0
	return " RETURNING " + g.list(1, 3, func() string { return g.expression(s, pick(g, s...).kind) })
}

func (g *generator) insert(t *table) string {
	target, s := g.alias(t)
	var columns []column
	var kinds []*kind
	for _, i := range g.Perm(len(t.columns)) {
		if i < max(t.unique, 1) || g.chance(60) {
			columns, kinds = append(columns, t.columns[i]), append(kinds, t.columns[i].kind)
		}
	}
	sql := "INSERT INTO " + target + " (" + names(columns) + ") "
	if g.chance(30) {
		q, ordered := g.core(nil, kinds), g.chance(50)
		if ordered {
			q.sql = g.ordering(q) + " LIMIT 5"
		}
		return sql + "(" + q.sql + ")" + g.onConflict(t, s, ordered) + g.returning(s)
	}
	sql += "VALUES " + g.list(1, 5, func() string {
		values := make([]string, len(columns))
		for i, c := range columns {
			if g.chance(3) {
				values[i] = "DEFAULT"
			} else if g.spend(10) {
				values[i] = g.expression(nil, c.kind)
			} else {
				values[i] = g.keyValue(c.kind)
			}
		}
		return "(" + strings.Join(values, ", ") + ")"
	})
	conflict := g.onConflict(t, s, true)
	g.ordered = !strings.Contains(conflict, "NOTHING") && !strings.Contains(conflict, "WHERE")
	return sql + conflict + g.returning(s)
}

// onConflict may write an ON CONFLICT clause. DO NOTHING needs ordered input, since the first of two equal keys wins.
func (g *generator) onConflict(t *table, s scope, ordered bool) string {
	switch {
	case t.unique == 0 || g.chance(20):
		return ""
	case ordered && g.chance(40):
		return " ON CONFLICT DO NOTHING"
	}
	c := pick(g, t.columns[t.unique:]...)
	g.scans = 0
	return fmt.Sprintf(" ON CONFLICT (%s) DO UPDATE SET %s = %s", names(t.columns[:t.unique]), c.name,
		g.expression(slices.Concat(s, scope{{"excluded." + c.name, c.kind}}), c.kind))
}

// joined may write FROM or USING, and writes WHERE. Only WHERE may use the other table, of which several rows can match.
func (g *generator) joined(keyword string, s scope) string {
	if !g.spend(25) {
		return " WHERE " + g.predicate(s)
	}
	from, other := g.from(nil)
	return keyword + from + " WHERE " + g.match(s, other)
}

func (g *generator) update(t *table) string {
	target, s := g.alias(t)
	c := pick(g, t.columns[max(t.unique, 1):]...)
	if t.unique == 0 && g.chance(3) {
		c = t.columns[0]
	}
	sql := "UPDATE " + target + " SET " + c.name + " = " + g.expression(s, c.kind) + g.joined(" FROM ", s)
	if g.spend(10) {
		rest := "SELECT count(*), max(c1) FROM changed"
		if g.chance(50) { // this must see the rows as they were
			rest = "SELECT * FROM changed RIGHT JOIN " + t.name + " ON c1 = " + t.columns[0].name
		}
		return "WITH changed AS (" + sql + " RETURNING " + s[0].name + " AS c1) " + rest
	}
	return sql + g.returning(s)
}

func (g *generator) delete(t *table) string {
	target, s := g.alias(t)
	return "DELETE FROM " + target + g.joined(" USING ", s) + g.returning(s)
}

const mergeSourceEnd = ") q WHERE c1 IS NOT NULL"

// merge joins on the primary key, to a source that has each key once.
func (g *generator) merge(t *table) string {
	if t.unique != 1 {
		return g.delete(t)
	}
	target, s := g.alias(t)
	key, c := t.columns[0], pick(g, t.columns[1:]...)
	source := "(SELECT DISTINCT c1 FROM (" + g.query(nil, []*kind{key.kind}).sql + mergeSourceEnd + ") s"
	if g.chance(30) {
		source = "(VALUES (" + g.constant(key.kind, false) + ")) s (c1)"
	}
	g.scans = 0
	return fmt.Sprintf("MERGE INTO %s USING %s ON %s = s.c1 WHEN MATCHED AND %s THEN DELETE WHEN MATCHED THEN UPDATE SET %s = %s%s",
		target, source, s[0].name, g.predicate(s), c.name, g.expression(s, c.kind),
		pick(g, "", " WHEN NOT MATCHED THEN INSERT ("+key.name+") VALUES (s.c1)"))
}

// wrappedWrite puts a write into WITH, COPY or both. It must take full effect, however much of its result is read.
func (g *generator) wrappedWrite(t *table) string {
	g.returns = true
	sql := pick(g, g.insert, g.update, g.delete)(t)
	g.returns, g.ordered = false, false
	copied := !g.extended && g.chance(70)
	if !strings.HasPrefix(sql, "WITH") && (!copied || g.chance(30)) {
		sql = "WITH written AS (" + sql + ") " + pick(g, "TABLE written", "TABLE written", "SELECT count(*) FROM written", "SELECT 1", "SELECT 1 FROM written LIMIT 1",
			"SELECT count(*), (SELECT count(*) FROM written) FROM "+t.name)
	}
	if copied {
		sql = "COPY (" + sql + ") TO STDOUT" + pick(g, "", " (FORMAT csv, HEADER)")
	}
	return sql
}

// twoWrites is a statement of two writes that do not use each other's rows, so that PostgreSQL runs them whole, one after the other.
func (g *generator) twoWrites(t *table) string {
	write := func() string {
		g.returns = true
		defer func() { g.returns, g.ordered = false, false }()
		if sql := pick(g, g.insert, g.update, g.update, g.delete)(t); !strings.HasPrefix(sql, "WITH") {
			return sql
		}
		return "DELETE FROM " + t.name + " WHERE false RETURNING *"
	}
	first, second := write(), write()
	if g.chance(50) {
		return "WITH first AS (" + first + ") " + second
	}
	return "WITH first AS (" + first + "), second AS (" + second + ") SELECT count(*) FROM first UNION ALL SELECT -count(*) FROM second UNION ALL SELECT 1000 + count(*) FROM " + t.name
}
