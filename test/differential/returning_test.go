package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

// RETURNING keeps the order of its input, whichever rows are skipped and however keys repeat.
func TestReturningKeepsOrderWhenRowsAreSkipped(t *testing.T) {
	p := connect(t, sluiceDSN(), reference.DSN(t), "skips")
	p.both(`CREATE TABLE t (k int, n int, v int, PRIMARY KEY (k, n)); CREATE TABLE picky (LIKE t INCLUDING ALL);
		CREATE FUNCTION odd() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF NEW.v % 2 = 0 THEN RETURN NULL; END IF; RETURN NEW; END';
		CREATE TRIGGER odd BEFORE INSERT ON picky FOR EACH ROW EXECUTE FUNCTION odd()`)
	p.must(p.sluice, "SELECT create_distributed_table('t', 'k'); SELECT create_distributed_table('picky', 'k')")
	forms := []string{
		"INSERT INTO t %s ON CONFLICT DO NOTHING RETURNING k, n, v",
		"INSERT INTO t %s ON CONFLICT (k, n) DO UPDATE SET v = excluded.v WHERE t.v < excluded.v RETURNING *",
		"INSERT INTO picky %s RETURNING v, n, k",
		"WITH added AS (INSERT INTO t %s ON CONFLICT DO NOTHING RETURNING *) SELECT * FROM added",
	}
	r := rand.New(rand.NewPCG(*seed, 0))
	for i := range 160 {
		var rows []string
		for range 2 + r.IntN(12) {
			rows = append(rows, fmt.Sprintf("(%d%s, %d, %d)", r.IntN(8), []string{"", " + 0"}[i/4%2], r.IntN(12), r.IntN(100)))
		}
		source := "VALUES " + strings.Join(rows, ", ")
		if r.IntN(4) == 0 {
			source = "SELECT * FROM (" + source + ") given ORDER BY 3, 2, 1"
		}
		s := statement{sql: fmt.Sprintf(forms[i%4], source), ordered: true, extended: r.IntN(2) == 0}
		s.results = [][]int16{nil, {1}, {1, 0, 1}}[r.IntN(3)]
		if p.agree(s); i%4 == 2 {
			p.both("DELETE FROM picky")
		}
	}
	p.agree(statement{sql: "SELECT * FROM t"})
}
