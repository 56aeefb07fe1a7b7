package sql_test

import (
	"fmt"
	"testing"
)

// A seg prints six digits at most, and stores seven. One that is computed from a deviation may have no text at all.
func TestAValueThatPrintsInexactlyArrivesOrIsRefused(t *testing.T) {
	c := inSchema(t, "inexact")
	c.RunEach("CREATE EXTENSION seg", "CREATE DOMAIN level AS seg", "CREATE TYPE reading AS (note text, levels level[])", "CREATE TYPE span AS RANGE (subtype = seg)")
	for name, kind := range map[string]struct{ name, from string }{
		"plain":      {"seg", "'%s'"},
		"domain":     {"level", "'%s'"},
		"array":      {"seg[]", "'[0:1]={NULL,%s}'"},
		"row":        {"reading", "ROW('a, \"b\"', '{%s}')::reading"},
		"range":      {"span", "span('1 .. 2', '%s')"},
		"multirange": {"span_multirange", "span_multirange(span(NULL, '1'), span('%s', NULL, '()'))"},
	} {
		t.Log(name)
		spelled, lacking := fmt.Sprintf(kind.from, "~1234561 .. <7654321"), fmt.Sprintf(kind.from, "5.1(+-)0.3")
		for _, table := range []string{"spread", "copied", "source", "target", "fired"} {
			c.Run("CREATE TABLE %s (k int, other int DEFAULT 1, v %s)", table, kind.name)
		}
		c.RunEach("SELECT create_distributed_table(t, 'k') FROM unnest('{source,target,fired}'::regclass[]) t",
			"CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO target VALUES (NEW.k + 1, 1, NEW.v); RETURN NULL; END'",
			"CREATE FUNCTION ask() RETURNS trigger LANGUAGE plpgsql AS 'DECLARE r record := OLD; BEGIN INSERT INTO target SELECT r.k + count(*), 1, r.v FROM source; RETURN NULL; END'",
			"CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO target SELECT k + 1, 1, v FROM gone; RETURN NULL; END'",
			"CREATE FUNCTION fetch_all() RETURNS void LANGUAGE plpgsql AS 'DECLARE r record; BEGIN FOR r IN SELECT * FROM source LOOP INSERT INTO target VALUES (r.k + 1, 1, r.v); END LOOP; END'")
		fill := func(value string, tables ...string) {
			for _, table := range tables {
				c.Run("TRUNCATE %s", table)
				for k := range 4 {
					c.Run("INSERT INTO %s VALUES (%d, 1, %s)", table, k, value)
				}
			}
		}
		steps := []string{"SELECT create_distributed_table('spread', 'k')", "SELECT create_reference_table('copied')", "UPDATE source SET k = k + 100",
			"INSERT INTO target SELECT k + 1, 1, v FROM source", "SELECT fetch_all()", "UPDATE fired SET other = 2", "UPDATE fired SET other = 3", "DELETE FROM fired",
			"SELECT alter_distributed_table('source', distribution_column => 'other')"}
		fill(lacking, "spread", "copied", "source", "fired")
		c.RunEach("CREATE TRIGGER post AFTER UPDATE ON fired FOR EACH ROW WHEN (NEW.other = 2) EXECUTE FUNCTION post()",
			"CREATE TRIGGER ask AFTER UPDATE ON fired FOR EACH ROW WHEN (NEW.other = 3) EXECUTE FUNCTION ask()",
			"CREATE TRIGGER pass AFTER DELETE ON fired REFERENCING OLD TABLE gone EXECUTE FUNCTION pass()")
		c.Fails("0A000", steps...)
		c.Want("4", "SELECT count(*) FROM source WHERE v = %s::%s", lacking, kind.name)

		fill(spelled, "spread", "copied", "source", "fired")
		c.RunEach(steps...)
		for table, rows := range map[string]string{"spread": "4", "copied": "4", "source": "4", "target": "20"} {
			c.Want(rows, "SELECT count(*) FROM %s WHERE v = %s::%s", table, spelled, kind.name)
		}
		c.Run("DROP TABLE spread, copied, source, target, fired; DROP FUNCTION post, ask, pass, fetch_all")
	}
}

func TestAFunctionsFloatDigitsRoundNoFetchedPoint(t *testing.T) {
	c := inSchema(t, "digits")
	c.RunEach("CREATE TABLE spots AS SELECT k, point(k / 3.0, 0) AS p FROM generate_series(1, 8) k", "SELECT create_distributed_table('spots', 'k')",
		`CREATE FUNCTION leftmost() RETURNS float8 LANGUAGE plpgsql SET extra_float_digits = -10 AS
			'DECLARE found_at point; BEGIN SELECT p INTO found_at FROM spots ORDER BY k LIMIT 1; RETURN found_at[0]; END'`)
	c.Fails("0A000", "SELECT leftmost()")
	c.Run("ALTER FUNCTION leftmost RESET ALL")
	c.Want("0.3333333333333333", "SELECT leftmost()")
}
