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
			p.both("INSERT INTO owners SELECT generate_series(0, 9) ON CONFLICT DO NOTHING")
			inBlock(begin)
			for range 10 {
				inBlock("SAVEPOINT s")
				if !compare(g.keyedWrite()) || g.chance(10) {
					inBlock("ROLLBACK TO s")
				}
				compare("SELECT * FROM owners LEFT JOIN things USING (k)")
			}
			inBlock(pick(g, "COMMIT", "COMMIT", "COMMIT", "ROLLBACK"))
			return n
		}
	})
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
	case n < 63:
		return "INSERT INTO things SELECT 9 - k, a + 1, b, c FROM things WHERE " + equal()
	}
	return "INSERT INTO things VALUES " + g.list(1, 3, row) + " RETURNING *"
}
