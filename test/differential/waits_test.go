package differential

import (
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// A rival holds one of holds while the clerk, at READ COMMITTED, runs one of waiters. None depends on the order of rows or joins.
var (
	holds = []string{
		"UPDATE customers SET region = {n} WHERE k % 6 = {n}",
		"UPDATE customers SET region = region + 1, balance = {n} WHERE k < 3 * {n}",
		"DELETE FROM customers WHERE k % 6 = {n}",
		"SELECT FROM customers WHERE k % 6 = {n} FOR UPDATE",
		"UPDATE items SET price = price + 1, k = {n} WHERE id % 2 = {n} % 2",
		"SELECT FROM items WHERE id >= {n} FOR UPDATE",
	}
	waiters = []string{
		"UPDATE customers SET balance = balance + region WHERE region > {n} RETURNING k, balance",
		"UPDATE customers c SET balance = (SELECT max(price) FROM orders o WHERE o.k = c.region) WHERE k = 3 * {n} RETURNING k, balance",
		"UPDATE customers c SET balance = (SELECT max(price) FROM orders o WHERE o.k = c.region) WHERE k IN (0, 1, 2, 3, 4, 5) RETURNING k, balance",
		"UPDATE customers c SET name = (SELECT name FROM memos m WHERE m.id = c.region) RETURNING k, name",
		"UPDATE customers c SET balance = i.price FROM items i WHERE i.id = c.region RETURNING c.k, balance",
		"UPDATE customers c SET balance = o.balance FROM customers o WHERE o.k = c.region AND o.k > 3 * {n} RETURNING c.k",
		"DELETE FROM customers WHERE region = {n} RETURNING k",
		"INSERT INTO customers AS c (k, region) SELECT g, 1 FROM generate_series({n}, 9) g ON CONFLICT (k) DO UPDATE SET region = c.region + 1 RETURNING k, region",
		"SELECT k, region FROM customers WHERE region >= {n} FOR UPDATE",
		"SELECT k, region FROM customers WHERE region >= {n} ORDER BY k LIMIT 3 FOR UPDATE",
		"SELECT k, region, id FROM customers JOIN orders USING (k) WHERE region >= {n} ORDER BY k, id FOR UPDATE",
		"SELECT k, (SELECT count(*) FROM orders o WHERE o.k = c.region) FROM customers c WHERE k < 3 * {n} FOR UPDATE",
		"UPDATE items SET price = price * 2 WHERE k >= {n} RETURNING id, price",
		"UPDATE items SET price = price + (random() * 0)::int + 1 WHERE id >= {n} RETURNING id, price",
		"DELETE FROM items WHERE k = {n} RETURNING id",
		"SELECT id, price FROM items WHERE k >= {n} FOR UPDATE",
	}
)

// headStart is how many milliseconds the cluster gets to reach the rival's locks. If it is slower, the statement simply comes after the commit.
const headStart = 50

// compareWait wants what PostgreSQL gives for a statement that waited, or for one that came just after the rival's commit.
func (w *world) compareWait(g *generator, seen *tally) bool {
	const begin = "BEGIN ISOLATION LEVEL READ COMMITTED"
	seen.schema.RLock() // journal/bugs/unrelated-ddl-restarts-statement.md
	defer seen.schema.RUnlock()
	hold, s := g.fill(pick(g, holds...)), statement{sql: g.fill(pick(g, waiters...))}
	// finish takes the statement back, and adds to its answer the contents that it had left.
	finish := func(conn *pgconn.PgConn, a answer) answer {
		if a.modifiers = nil; a.err == nil {
			w.must(conn, "SET LOCAL ROLE "+w.owner)
			left := w.run(conn, contents([]*table{customers, items}))
			a.rows, a.err = append(a.rows, left.rows...), left.err
		}
		w.must(conn, "ROLLBACK")
		return a
	}
	meet := func(conn, rival *pgconn.PgConn, waits func() bool) answer {
		w.must(rival, begin+"; "+hold)
		w.must(conn, begin+"; SELECT 1")
		done := make(chan answer, 1)
		go func() {
			defer close(done)
			done <- w.run(conn, s)
		}()
		for len(done) == 0 && !waits() && !w.t.Failed() {
			time.Sleep(time.Millisecond)
		}
		w.must(rival, "COMMIT")
		return finish(conn, <-done)
	}
	later := func() answer {
		w.must(w.plain, begin)
		return finish(w.plain, w.run(w.plain, s))
	}
	polls := 0
	got := meet(w.sluice, w.rival.sluice, func() bool { polls++; return polls > headStart })
	want := meet(w.plain, w.rival.plain, func() bool {
		return string(w.must(w.rival.plain, fmt.Sprintf("SELECT pg_blocking_pids(%d) <> '{}'", w.plain.PID()))[0][0]) == "t"
	})
	seen.count(s, got)
	if got.refused() || got.equals(want) || got.equals(later()) {
		return true
	}
	seen.differ(w.report("while another held "+hold+":", s, got, want))
	return false
}
