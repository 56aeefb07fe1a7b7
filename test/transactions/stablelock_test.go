package transactions

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

// counter is a server's three sessions: a buyer calls a function while a seller holds the table that it reads.
type counter struct{ seller, buyer, watcher *session }

// callBehindLock returns what a call gives once the seller has closed the sale, and the SQLSTATE of the buyer's order.
func (c counter) callBehindLock(table, before, call string) (open, code string) {
	c.seller.do("UPDATE " + table + " SET open = true")
	for range 6 { // PostgreSQL then keeps a prepared statement's plan
		c.buyer.do(readCommitted + before + call + "; ROLLBACK")
	}
	c.buyer.do(readCommitted + before + "SELECT")
	c.seller.do("BEGIN; LOCK " + table + "; UPDATE " + table + " SET open = false")
	called := start(func() { open, code = c.buyer.send(call) })
	c.watcher.awaitBlocked()
	c.seller.do("COMMIT")
	if called(); code == "" {
		_, code = c.buyer.send("INSERT INTO @t_orders VALUES (@1); COMMIT")
	}
	c.buyer.send("ROLLBACK")
	return open, code
}

// A STABLE function reads by its statement's snapshot, which is older than the locks that the function waits for.
// PostgreSQL shows it the holder's commit only if planning the statement has already waited.
func TestFunctionBehindALockAnswersAsPostgresCan(t *testing.T) {
	s, dsn := setUp(t, withTurns), plainpg.Start(t)
	dial := func() *session { return &session{testcluster.Dial(t, dsn), s.names} }
	sluice, plain := counter{s, s.another(1), s.another(0)}, counter{dial(), dial(), dial()}
	const tables = "CREATE TABLE @t_spread (id int, open bool); CREATE TABLE @t_whole (LIKE @t_spread); CREATE TABLE @t_orders (LIKE @t_spread);"
	s.do(tables + "SELECT create_distributed_table('@t_spread', 'id'), create_distributed_table('@t_orders', 'id')")
	plain.seller.do(tables)
	for _, table := range []string{"@t_spread", "@t_whole"} {
		on := strings.NewReplacer("#", table).Replace
		for _, c := range []counter{sluice, plain} {
			c.seller.do(on(`INSERT INTO # VALUES (@0, true);
				CREATE FUNCTION #_sql(k int) RETURNS bool STABLE LANGUAGE sql AS 'SELECT open FROM # WHERE id = k';
				CREATE FUNCTION #_pl(k int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT open FROM # WHERE id = k); END';
				CREATE FUNCTION #_volatile(k int) RETURNS bool LANGUAGE sql AS 'SELECT open FROM # WHERE id = k'`))
		}
		for _, call := range []string{"SELECT #_sql(@0)", "SELECT #_pl(@0)", "SELECT #_volatile(@0)", "INSERT INTO @t_orders VALUES (@0, #_sql(@0)) RETURNING open"} {
			call = on(call)
			plain.buyer.do("DEALLOCATE ALL; PREPARE call AS " + call)
			prepared, _ := plain.callBehindLock(table, "", "EXECUTE call")
			if volatile := strings.Contains(call, "volatile"); (prepared == "f") != volatile {
				t.Errorf("%s gives %q on PostgreSQL", call, prepared)
			}
			if open, code := sluice.callBehindLock(table, "", call); open != "f" || code != "" {
				t.Errorf("%s, first in its transaction, gives %q, %q", call, open, code)
			}
			const wrote = "INSERT INTO @t_orders VALUES (@0), (@1), (@2);"
			if open, code := sluice.callBehindLock(table, wrote, call); open != "f" && (open != prepared || strings.HasPrefix(call, "SELECT")) || code != "" {
				t.Errorf("%s, after a write, gives %q, %q; PostgreSQL gives %q", call, open, code, prepared)
			}
		}
	}
}
