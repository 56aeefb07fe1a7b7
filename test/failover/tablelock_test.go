package failover

import (
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The write reads on shard 0 while another holds its table. Its rows reach shard 1 under a primary that never saw that lock.
func TestWriteSeesItsTablesLastHolderFromAnEarlierTerm(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	seller, buyer := c.Session(t, 0), c.Session(t, 0)
	key := func(shard int) int {
		return seller.Int("SELECT min(k) FROM generate_series(1, 99) k WHERE sluice.shard_of(k) = %d", shard)
	}
	sale, order := key(0), key(1)
	seller.RunEach("CREATE TABLE sales (k int PRIMARY KEY, open bool); CREATE TABLE orders (k int)",
		"SELECT create_distributed_table('sales', 'k'); SELECT create_distributed_table('orders', 'k')")
	seller.Run("INSERT INTO sales VALUES (%d, true)", sale)
	const buy = "INSERT INTO orders SELECT k + %d FROM sales WHERE k = %d AND open AND pg_sleep(3)::text = ''"
	direct := testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0)))
	buyer.Run("BEGIN ISOLATION LEVEL READ COMMITTED")
	bought := buyer.Start(buy, order-sale, sale)
	const sleepers = " FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
	direct.Await("1", "SELECT count(*)"+sleepers)
	backend := direct.Int("SELECT pid" + sleepers)
	testcluster.Check(t, syscall.Kill(backend, syscall.SIGSTOP))
	seller.Run("BEGIN; LOCK orders IN SHARE MODE; UPDATE sales SET open = false WHERE k = %d; COMMIT", sale)
	testcluster.Check(t, c.Kill(c.Primary(t, 1).Name))
	c.Heal(t)
	testcluster.Check(t, syscall.Kill(backend, syscall.SIGCONT))
	if _, err := bought(); err != nil && testcluster.SQLState(err) != "40001" {
		t.Fatal(err)
	}
	buyer.Run("COMMIT")
	seller.Want("0", "SELECT count(*) FROM orders")
}
