package differential

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const meaningFunctions = 3

// TestMeaningOfCode runs bodies whose calls could lose a name, a type or a moment, while the schema under them changes back and forth.
func TestMeaningOfCode(t *testing.T) {
	onClusters(t, "m", *statements/4, func(p *pair, _ string) func(*generator, *tally) int {
		p.both(`CREATE DOMAIN amount AS int CHECK (VALUE < 1000);
			CREATE TABLE goods (k int PRIMARY KEY, units amount, price numeric(6, 2), code varchar(3) COLLATE "en-x-icu");
			CREATE TABLE slips (k int DEFAULT 3, line text)`)
		p.must(p.sluice, "SELECT create_distributed_table('goods', 'k'), create_distributed_table('slips', 'k')")
		p.both(`CREATE FUNCTION slip(key int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO slips VALUES (key + 1, 'slip'); RETURN key; END $$;
			CREATE FUNCTION sell(key int) RETURNS amount LANGUAGE sql AS 'UPDATE goods SET units = units + 1 WHERE k = key RETURNING units';
			CREATE PROCEDURE restock(key int, INOUT more int, OUT cost numeric) LANGUAGE plpgsql AS $$ BEGIN
				UPDATE goods SET units = (units + more) % 50 WHERE k = key RETURNING units, price INTO more, cost; END $$`)
		for n := range meaningFunctions {
			p.both(meaningOf(n, "NULL;"))
		}
		const prepare = `DELETE FROM slips; DELETE FROM goods;
			INSERT INTO goods SELECT k, k % 5, k + 0.25, (ARRAY['a', 'B', 'c'])[k % 3 + 1] FROM generate_series(0, 13) k`
		// The join finds a row only if it lies on its key's shard.
		return compareWrites(p, prepare, (*generator).meaningStatement, `SELECT g::text FROM goods g UNION ALL SELECT s::text FROM slips s
			UNION ALL SELECT 'at ' || k FROM slips JOIN goods USING (k)`)
	})
}

func meaningOf(n int, statements string) string {
	return fmt.Sprintf(`CREATE OR REPLACE FUNCTION meaning%d(a int, b int) RETURNS SETOF text LANGUAGE plpgsql AS $$
		<<top>> DECLARE r record; BEGIN %s END $$`, n, statements)
}

func (g *generator) meaningStatement() string {
	switch n := g.IntN(100); {
	case n < 35:
		f := g.IntN(meaningFunctions)
		return meaningOf(f, author{g, f, 2, []string{"a", "b"}}.statements())
	case n < 45:
		return "ALTER TABLE " + pick(g, "slips ALTER k DROP DEFAULT", "slips ALTER k SET DEFAULT 3", "slips ALTER k SET DEFAULT 4",
			"goods ALTER price TYPE numeric(7, 3)", "goods ALTER price TYPE numeric(6, 2)", "goods ALTER units TYPE int", "goods ALTER units TYPE amount")
	}
	return fmt.Sprintf("SELECT * FROM meaning%d(%d, %d) WITH ORDINALITY", g.IntN(meaningFunctions), g.IntN(14), g.IntN(14))
}

// author writes PL/pgSQL that tells what it sees by RETURN NEXT. It may call so many functions, nest so deep, and use these integers.
type author struct {
	*generator
	functions, depth int
	numbers          []string
}

func (w author) statements() string {
	var all []string
	for range 2 + w.IntN(2) {
		all = append(all, w.statement())
	}
	return strings.Join(all, " ")
}

func (w author) number() string { return pick(w.generator, w.numbers...) }

// name may be that of another variable, a label, a table, or one of PL/pgSQL's or Sluice's own.
func (w author) name() string {
	return pick(w.generator, "a", "b", "n", "found", "sluice_count", "sluice_row0", "sluice_answer", "value", "slips", "top")
}

func (w author) within(names ...string) author {
	return author{w.generator, w.functions, w.depth - 1, append(slices.Clip(w.numbers), names...)}
}

func (w author) key() string {
	return pick(w.generator, "abs("+w.number()+") % 14", w.number(), strconv.Itoa(w.IntN(14)))
}

func (w author) items() string {
	return "k, " + w.list(1, 3, func() string {
		v := w.number()
		return pick(w.generator, "units", "price", "code", "code < 'B' AS early", "price::numeric(5, 1)", v, "("+v+")", v+"::text", v+"::amount", v+" + k AS sum")
	})
}

func (w author) query() string {
	return "SELECT " + w.items() + pick(w.generator, "", "", ", slip(k)", ", sell(k)", ", slip(k + "+w.number()+") + 1 AS more") +
		" FROM goods WHERE k " + pick(w.generator, ">=", "<>", "=") + " " + w.key() + " ORDER BY 1" + pick(w.generator, "", " DESC")
}

func (w author) statement() string {
	const tell = " RETURN NEXT to_json(r);"
	if n := w.IntN(100); n < 45 && w.depth > 0 {
		return w.compound(n)
	}
	v := w.number()
	switch n := w.IntN(100); {
	case n < 15:
		return w.query() + " INTO r;" + tell + " RETURN NEXT found;"
	case n < 30:
		return fmt.Sprintf("SELECT * INTO r FROM goods WHERE k >= %s ORDER BY k; r.%s;", w.key(),
			pick(w.generator, "price := r.price / 3", "units := r.units * 400", "code := r.code || repeat('x', "+v+" % 4)")) + tell
	case n < 40:
		return fmt.Sprintf("SELECT count(*) INTO %s FROM goods WHERE units > %s; RETURN NEXT %[1]s;", v, w.key())
	case n < 55:
		return fmt.Sprintf("DECLARE paid numeric(5, 1); given int := %[2]s; BEGIN CALL restock(%[1]s, given, paid); RETURN NEXT concat(given, ' ', paid); END;", pick(w.generator, w.number(), "5"), v)
	case n < 65:
		return fmt.Sprintf("EXECUTE 'UPDATE goods SET price = price + 0.005 WHERE k < $1; SELECT sum(price) FROM goods' INTO r USING %s;", v) + tell
	case n < 75 && w.functions > 0:
		return fmt.Sprintf("RETURN QUERY SELECT * FROM meaning%d(%s, %s);", w.IntN(w.functions), w.key(), w.key())
	case n < 85:
		return fmt.Sprintf("INSERT INTO slips (line) VALUES (%s);", v)
	}
	return fmt.Sprintf("UPDATE goods SET units = units + 1 WHERE k < %s; RETURN NEXT concat(found, ' ', (SELECT count(*) FROM slips));", w.key())
}

func (w author) compound(n int) string {
	const tell = " RETURN NEXT to_json(r); "
	name := w.name()
	switch {
	case n < 12:
		return fmt.Sprintf("DECLARE %s %s := %d; BEGIN %s RETURN NEXT %[1]s; END;", name, pick(w.generator, "int", "amount"), w.IntN(14), w.within(name).statements())
	case n < 20:
		return fmt.Sprintf("BEGIN %s EXCEPTION WHEN %s THEN RETURN NEXT SQLSTATE; END;", w.within().statements(), pick(w.generator, "OTHERS", "check_violation"))
	case n < 30:
		return fmt.Sprintf("FOR r IN %s LOOP%s EXIT WHEN r.k %% 4 = %d; %s END LOOP;", w.query(), tell, w.IntN(5), author{w.generator, 0, 0, w.numbers}.statement())
	case n < 37:
		return fmt.Sprintf("DECLARE c refcursor; BEGIN OPEN c FOR %s; FETCH c INTO r;%s %s FETCH c INTO r;%[2]s CLOSE c; END;", w.query(), tell, w.within().statement())
	}
	return fmt.Sprintf(`DECLARE c CURSOR (%s int) FOR SELECT k, %[1]s, price FROM goods WHERE k > %[1]s ORDER BY 1 LIMIT 2; BEGIN
		FOR line IN c(%s) LOOP RETURN NEXT to_json(line); %s END LOOP; END;`, name, w.key(), author{w.generator, 0, 0, w.numbers}.statement())
}
