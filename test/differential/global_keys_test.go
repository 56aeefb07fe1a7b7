package differential

import (
	"fmt"
	"strconv"
	"testing"
)

// TestGlobalKeys writes a table while unique indexes that leave out its shard key come and go.
func TestGlobalKeys(t *testing.T) {
	onClusters(t, "u", *statements, func(p *pair, _ string) func(*generator, *tally) int {
		p.both("CREATE TABLE owners (k int PRIMARY KEY); CREATE TABLE things (k int REFERENCES owners ON DELETE CASCADE, a int, b text, c numeric)")
		p.must(p.sluice, "SELECT create_distributed_table('owners', 'k'), create_distributed_table('things', 'k')")
		return compareWrites(p, "INSERT INTO owners SELECT generate_series(0, 9) ON CONFLICT DO NOTHING", (*generator).keyedWrite,
			"SELECT * FROM owners LEFT JOIN things USING (k)")
	})
}

// compareWrites returns a round of writes, at any level. It compares each, and the tables' contents after it.
func compareWrites(p *pair, prepare string, write func(*generator) string, contents string) func(*generator, *tally) int {
	return func(g *generator, seen *tally) (n int) {
		compare := func(sql string) (succeeded bool) {
			s := statement{sql: sql, extended: g.chance(50)}
			got, want := p.run(p.sluice, s), p.run(p.plain, s)
			if seen.count(s, got); !got.equals(want) {
				seen.differ(fmt.Sprintf("%v\nSluice:     %v\nPostgreSQL: %v", s, got, want))
			}
			n++
			return got.err == nil
		}
		seen.schema.Lock() // a transaction that has shown rows cannot follow another's DDL
		defer seen.schema.Unlock()
		begin := pick(g, "", "BEGIN ISOLATION LEVEL REPEATABLE READ", "BEGIN ISOLATION LEVEL READ COMMITTED")
		inBlock := func(sql string) {
			if begin != "" {
				p.both(sql)
			}
		}
		p.both(prepare)
		inBlock(begin)
		for range 10 {
			inBlock("SAVEPOINT s")
			if !compare(write(g)) || g.chance(10) {
				inBlock("ROLLBACK TO s")
			}
			compare(contents)
		}
		inBlock(pick(g, "COMMIT", "COMMIT", "COMMIT", "ROLLBACK"))
		return n
	}
}

// keyedWrite assigns only constants. Whether rows can take each other's values depends on their order, in PostgreSQL too.
func (g *generator) keyedWrite() string {
	values := map[string]func() string{
		"k": func() string { return strconv.Itoa(g.IntN(10)) },
		"a": func() string { return strconv.Itoa(g.IntN(15)) },
		"b": func() string {
			return pick(g, "NULL", "'a'", "'A'", "'a '", "''", "'NULL'", `'"'`, "'1,a'", "'b'", "'c'")
		},
		"c": func() string { return pick(g, "NULL", "1", "1.0", "10", "0", "0.00", "'NaN'", "2.5", "3", "4") },
	}
	equal := func() string {
		column := pick(g, "k", "a", "b", "c")
		return column + " = " + values[column]()
	}
	row := func() string {
		return fmt.Sprintf("(%s, %s, %s, %s)", values["k"](), values["a"](), values["b"](), values["c"]())
	}
	switch n := g.IntN(100); {
	case n < 10:
		return fmt.Sprintf("CREATE UNIQUE INDEX IF NOT EXISTS i%d ON things (%s)%s%s", g.IntN(3), pick(g, "a", "b", "c", "lower(b)", "a, b", "b, c", "(a % 7)"),
			pick(g, "", "", " NULLS NOT DISTINCT"), pick(g, "", "", " WHERE a > 5", " WHERE k < 7"))
	case n < 14:
		return fmt.Sprint("DROP INDEX IF EXISTS i", g.IntN(3))
	case n < 18:
		return pick(g, "TRUNCATE things", "TRUNCATE things", "ALTER TABLE things ALTER a TYPE int USING 14 - a")
	case n < 32:
		return pick(g, "DELETE FROM owners WHERE k = "+values["k"](), "DELETE FROM things WHERE a < "+values["a"]()+" RETURNING *")
	case n < 58:
		return "UPDATE things SET " + equal() + " WHERE " + equal() + " RETURNING *"
	case n < 60:
		return "SELECT * FROM things WHERE " + equal()
	case n < 72:
		return "INSERT INTO things VALUES " + g.list(1, 3, row) + " ON CONFLICT " + pick(g, "", "", "(a)", "(b) WHERE a > 5", "(lower(b))", "(b, c)") + " DO NOTHING RETURNING *"
	case n < 76:
		return "INSERT INTO things SELECT 9 - k, a + 1, b, c FROM things WHERE " + equal()
	}
	return "INSERT INTO things VALUES " + g.list(1, 3, row) + " RETURNING *"
}

// TestCrossingKeys writes three tables that refer to each other across shards, by keys whose actions change.
func TestCrossingKeys(t *testing.T) {
	onClusters(t, "x", *statements, func(p *pair, _ string) func(*generator, *tally) int {
		p.both(`CREATE TABLE tops (k int, id int PRIMARY KEY, up int); CREATE TABLE mids (k int, id int PRIMARY KEY, up int DEFAULT 0);
			CREATE TABLE lows (k int, id int PRIMARY KEY, up int)`)
		p.must(p.sluice, "SELECT create_distributed_table('tops', 'k'), create_distributed_table('mids', 'k'), create_distributed_table('lows', 'id')")
		return compareWrites(p, "SELECT", (*generator).crossingWrite, "SELECT 1, * FROM tops UNION ALL SELECT 2, * FROM mids UNION ALL SELECT 3, * FROM lows")
	})
}

// crossingWrite breaks at most one key in a statement. Which of several PostgreSQL reports depends on the order of the rows.
func (g *generator) crossingWrite() string {
	table, id := pick(g, "tops", "mids", "lows"), func() string { return strconv.Itoa(g.IntN(6)) }
	up := func() string {
		if table == "tops" || g.chance(10) {
			return "NULL"
		}
		return id()
	}
	switch n := g.IntN(100); {
	case n < 8:
		child, parent := "mids", "tops"
		if g.chance(50) {
			child, parent = "lows", "mids"
		}
		action := func() string {
			return pick(g, "NO ACTION", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT", "RESTRICT")
		}
		return fmt.Sprintf("ALTER TABLE %s DROP CONSTRAINT IF EXISTS %[1]s_up, ADD CONSTRAINT %[1]s_up FOREIGN KEY (up) REFERENCES %s ON DELETE %s ON UPDATE %s %s",
			child, parent, action(), action(), pick(g, "", "", "DEFERRABLE"))
	case n < 20:
		return fmt.Sprintf("DELETE FROM %s WHERE %s = %s RETURNING *", table, pick(g, "id", "id", "k"), id())
	case n < 32 && table != "lows":
		return fmt.Sprintf("UPDATE %s SET id = %s WHERE id = %s", table, id(), id())
	case n < 45:
		return fmt.Sprintf("UPDATE %s SET up = %s WHERE %s = %s RETURNING *", table, up(), pick(g, "id", "k"), id())
	case n < 55:
		return fmt.Sprintf("SELECT %s FROM %s WHERE id = %s", pick(g, "*", "count(*)"), table, id())
	}
	return fmt.Sprintf("INSERT INTO %s VALUES %s ON CONFLICT %s RETURNING *", table, "("+id()+", "+id()+", "+up()+")",
		pick(g, "DO NOTHING", "(id) DO UPDATE SET up = excluded.up"))
}
