package monitoring_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestALateTransactionIsCountedUnderItsLongestWait(t *testing.T) {
	conn, holder, watcher := cluster.Session(t, 0), cluster.Session(t, 1), cluster.Session(t, 0)
	conn.Run("CREATE TABLE slow (k int PRIMARY KEY, v int); SELECT create_distributed_table('slow', 'k'); INSERT INTO slow SELECT g, 0 FROM generate_series(1, 20) g")
	key := conn.Int("SELECT min(k) FROM slow WHERE sluice.shard_of(k) = 1")
	// Each transaction takes so long that nothing else does on a busy machine.
	wantLate := func(where string, transact func()) {
		t.Helper()
		const query = "SELECT coalesce(sum(late_transactions), 0) || ' ' || coalesce(sum(late_ms), 0)::int FROM sluice.waits WHERE NOT multi_shard AND %s"
		count, millis := twoInts(t, watcher.Run(query, where))
		transact()
		if n, ms := twoInts(t, watcher.Run(query, where)); n != count+1 || ms < millis+900 {
			t.Errorf("where %s: %d more late transactions, with %d ms", where, n-count, ms-millis)
		}
	}
	wantLate("wait = 'backend' AND shard = 1", func() { conn.Run("SELECT pg_sleep(1) FROM slow WHERE k = %d", key) })
	wantLate("wait = 'client' AND shard IS NULL", func() {
		conn.Run("BEGIN; SELECT FROM slow WHERE k = %d", key)
		holder.Run("SELECT pg_sleep(1)")
		conn.Run("COMMIT")
	})
	wantLate("wait = 'row queue' AND shard = 1", func() {
		holder.Run("BEGIN; UPDATE slow SET v = 1 WHERE k = %d", key)
		id := conn.ID()
		wait := conn.Start("UPDATE slow SET v = 2 WHERE k = %d", key)
		cluster.Session(t, 1).AwaitBlocked(id)
		holder.RunEach("SELECT pg_sleep(1)", "COMMIT")
		_, err := wait()
		testcluster.Check(t, err)
	})
}

func twoInts(t *testing.T, text string) (a, b int) {
	_, err := fmt.Sscan(text, &a, &b)
	testcluster.Check(t, err)
	return a, b
}

func TestALargeResultIsNotCounted(t *testing.T) {
	conn := cluster.Session(t, 0)
	counted := func() (n int64) {
		rows, _, err := conn.Rows("SELECT * FROM sluice.waits") // the gateway answers that alone, so it is no transaction on a shard
		testcluster.Check(t, err)
		for _, row := range rows {
			transactions, err := strconv.ParseInt(strings.Split(row, "|")[4], 10, 64)
			testcluster.Check(t, err)
			n += transactions
		}
		return n
	}
	before := counted()
	conn.Run("SELECT repeat('x', 1000) FROM generate_series(1, 10)")
	conn.Run("SELECT repeat('x', 1000) FROM generate_series(1, 3000)")
	if n := counted() - before; n != 1 {
		t.Errorf("counted %d transactions, want only the small one", n)
	}
}
