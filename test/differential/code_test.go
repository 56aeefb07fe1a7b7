package differential

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

// The first of the generated functions leave the table moves alone, so that its triggers can call them. Each calls only earlier ones.
const codeFunctions, triggersFunctions = 4, 2

// TestStoredCode runs functions, triggers and blocks that use all kinds of table, while their bodies change.
func TestStoredCode(t *testing.T) {
	onClusters(t, "p", *statements/4, func(p *pair, _ string) func(*generator, *tally) int {
		p.both(`CREATE TABLE stock (k int PRIMARY KEY, v int CHECK (v >= 0)); CREATE TABLE moves (k int, id int UNIQUE, item int REFERENCES stock, v int);
			CREATE TABLE diary (line text); CREATE TABLE dial (k int PRIMARY KEY, v int); INSERT INTO dial VALUES (0, 0), (1, 0)`)
		p.must(p.sluice, "SELECT create_distributed_table('stock', 'k'), create_distributed_table('moves', 'k'), create_reference_table('dial')")
		for n := range codeFunctions {
			p.both(functionOf(n, "RETURN 0;"))
		}
		const prepare = `DELETE FROM diary;
			INSERT INTO stock SELECT generate_series(0, 7), 9 ON CONFLICT (k) DO UPDATE SET v = 9`
		return compareWrites(p, prepare, (*generator).codeStatement, `SELECT 's' || s::text FROM stock s UNION ALL SELECT 'm' || m::text FROM moves m
			UNION ALL SELECT 'd' || d::text FROM dial d UNION ALL TABLE diary`)
	})
}

const codeVariables = "x int := 0; n int; r record; "

func functionOf(n int, statements string) string {
	return fmt.Sprintf("CREATE OR REPLACE FUNCTION code%d(a int, b int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE %sBEGIN %s END $$", n, codeVariables, statements)
}

func (g *generator) codeStatement() string {
	number := func() string { return strconv.Itoa(g.IntN(8)) }
	switch n := g.IntN(100); {
	case n < 8:
		f := g.IntN(codeFunctions)
		return functionOf(f, coder{g, f, 2}.statements()+" RETURN x;")
	case n < 11:
		timing := pick(g, "before", "after")
		return fmt.Sprintf(`DO $do$ BEGIN CREATE OR REPLACE FUNCTION %s_move() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE a int := coalesce(NEW.k, OLD.k); b int := coalesce(NEW.item, OLD.item); %s
			BEGIN %s IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; NEW.v := x; RETURN NEW; END $$;
			CREATE OR REPLACE TRIGGER %[1]s_move %[1]s INSERT OR UPDATE OR DELETE ON moves FOR EACH ROW EXECUTE FUNCTION %[1]s_move(); END $do$`,
			timing, codeVariables, coder{g, triggersFunctions, 1}.statements())
	case n < 35:
		return fmt.Sprintf("SELECT code%d(%s, %s)", g.IntN(codeFunctions), number(), number())
	case n < 40:
		return fmt.Sprintf("SELECT g, code%d(g, %s) FROM generate_series(0, 2) g", g.IntN(codeFunctions), number())
	case n < 70:
		return fmt.Sprintf("DO $$ DECLARE a int := %s; b int := %s; %sBEGIN %s INSERT INTO diary VALUES (x); END $$", number(), number(), codeVariables, coder{g, codeFunctions, 2}.statements())
	case n < 90:
		// A duplicate is found only at the statement's end, so a later row's trigger could raise its error first.
		return "INSERT INTO moves VALUES " + g.list(1, 4, func() string { return fmt.Sprintf("(%s, %d, %s)", number(), 100+g.IntN(1<<30), number()) }) + " RETURNING *"
	}
	return pick(g, "DELETE FROM moves", "UPDATE moves SET item = "+number()) + " WHERE id = (SELECT " + pick(g, "min", "max") + "(id) FROM moves) RETURNING *"
}

// coder writes PL/pgSQL that may call so many functions, and nest so deep.
type coder struct {
	*generator
	functions, depth int
}

func (c coder) statements() string {
	var all []string
	for range 1 + c.IntN(3) {
		all = append(all, c.statement())
	}
	return strings.Join(all, " ")
}

func (c coder) key() string {
	return pick(c.generator, "a", "a", "b", "(a + b) % 8", "abs(x) % 8", strconv.Itoa(c.IntN(8)))
}

func (c coder) query() string {
	return pick(c.generator,
		"SELECT v FROM stock WHERE k = "+c.key(), "SELECT sum(v) FROM stock", "SELECT count(*) FROM moves WHERE item = "+c.key(),
		"SELECT count(*) FROM diary", "SELECT v FROM dial WHERE k = b % 2", "SELECT k FROM stock ORDER BY v, k LIMIT 1",
		"SELECT count(*) FROM moves m JOIN stock s ON s.k = m.item WHERE s.v > "+c.key())
}

func (c coder) statement() string {
	inner := coder{c.generator, c.functions, c.depth - 1}
	switch n := c.IntN(100); {
	case n < 16 && c.depth > 0:
		return fmt.Sprintf("BEGIN %s EXCEPTION WHEN %s THEN INSERT INTO diary VALUES (SQLERRM); %s END;",
			inner.statements(), pick(c.generator, "OTHERS", "OTHERS", "check_violation OR unique_violation", "raise_exception"), inner.statement())
	case n < 22 && c.depth > 0:
		return fmt.Sprintf("IF (%s) %% 2 = 0 THEN %s ELSE %s END IF;", c.query(), inner.statements(), inner.statement())
	case n < 27 && c.depth > 0:
		return fmt.Sprintf("FOR r IN SELECT k FROM stock WHERE k >= %s ORDER BY k LIMIT 2 LOOP x := x + r.k; %s END LOOP;", c.key(), inner.statement())
	case n < 38 && c.functions > 0:
		return fmt.Sprintf("x := (x + code%d(%s, %s)) %% 100;", c.IntN(c.functions), c.key(), c.key())
	case n < 44:
		return fmt.Sprintf("IF (x + %s) %% 3 = 0 THEN RAISE 'stop at %%', x; END IF;", c.key())
	case n < 54:
		return pick(c.generator, c.query()+" INTO x;", "x := (x + ("+c.query()+")) % 100;")
	case n < 66 && c.functions > triggersFunctions:
		return pick(c.generator,
			fmt.Sprintf("INSERT INTO moves VALUES (%s, %s, %s);", c.key(), c.key(), c.key()),
			fmt.Sprintf("UPDATE moves SET item = %s WHERE id = %s;", c.key(), c.key()), "DELETE FROM moves WHERE id = "+c.key()+";") + " x := x + found::int;"
	case n < 72:
		return "UPDATE dial SET v = (v + x + 1) % 100 WHERE k = a % 2;"
	case n < 78:
		return "INSERT INTO diary VALUES (concat_ws(' ', a, b, x));"
	}
	return fmt.Sprintf("UPDATE stock SET v = v + %d WHERE k %s %s; GET DIAGNOSTICS n = ROW_COUNT; x := x + n;", c.IntN(12)-7, pick(c.generator, "=", "=", "=", "<"), c.key())
}
