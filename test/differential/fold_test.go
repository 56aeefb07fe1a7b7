package differential

import (
	"strings"
	"testing"
)

// Aggregates that the gateway combines are PostgreSQL's to the byte, and so are those that it hands back.
func TestFoldedAggregates(t *testing.T) {
	p := connect(t, sluiceDSN(), reference.DSN(t), "folds")
	p.both("CREATE TABLE t (k int, s smallint, b bigint, n numeric, name text)")
	p.must(p.sluice, "SELECT create_distributed_table('t', 'k')")
	queries := []string{
		"SELECT count(*), count(s), sum(s), sum(b), sum(n), min(s), max(k), min(b), max(n) FROM t",
		"SELECT s % 3 AS part, count(*), sum(b), max(s) FROM t GROUP BY 1 ORDER BY 1 DESC",
		"SELECT name, s % 2, sum(k), min(b) FROM t GROUP BY name, s % 2 ORDER BY sum(k) NULLS FIRST, name DESC NULLS LAST, 2",
		"SELECT sum(b) total, count(*) FROM t GROUP BY name ORDER BY total DESC, 2",
		"SELECT s FROM t GROUP BY s ORDER BY s",
	}
	for _, query := range queries {
		if shown := p.run(p.sluice, statement{sql: "EXPLAIN " + query}); !strings.Contains(strings.Join(shown.rows, ""), "in the gateway") {
			t.Errorf("%s is not folded: %v", query, shown)
		}
	}
	queries = append(queries,
		"SELECT sum(b)::bigint FROM t", "SELECT sum(k)::smallint FROM t", "SELECT sum(b)::numeric(30, 2) FROM t",
		"SELECT name, count(*) FROM t GROUP BY 1 HAVING count(*) > 12 ORDER BY 1",
		"SELECT count(DISTINCT s), sum(DISTINCT s) FROM t", "SELECT DISTINCT count(*) FROM t GROUP BY s ORDER BY 1",
		"SELECT s, count(*) FROM t GROUP BY ROLLUP (s) ORDER BY 1, 2 LIMIT 5")
	for _, change := range []string{
		"DELETE FROM t",
		"INSERT INTO t (k) SELECT generate_series(1, 9)",
		"INSERT INTO t SELECT i, i % 11 - 5, (i - 30) * 100000000::bigint, 30 - i, (ARRAY['', 'é', 'Z', 'a'])[i % 5] FROM generate_series(1, 59) i",
		"INSERT INTO t (k, b, n) VALUES (1, -9223372036854775808, 1.50)",
		"INSERT INTO t (k, b, n) SELECT i, 3000000000000000000, 'NaN' FROM generate_series(2, 9) i",
	} {
		p.both(change)
		for _, query := range queries {
			p.agree(statement{sql: query, ordered: true})
			p.agree(statement{sql: query, ordered: true, extended: true, results: []int16{1}})
		}
	}
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		p.both("BEGIN ISOLATION LEVEL " + level)
		for range 2 {
			p.agree(statement{sql: queries[4], ordered: true})
			p.both("INSERT INTO t (k, s) SELECT 1, max(s) + 1 FROM t")
		}
		p.both("COMMIT")
	}
}
