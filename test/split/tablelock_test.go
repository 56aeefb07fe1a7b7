package split_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The new shard has not heard of the locks from before it, and must hear of those after.
func TestAWriterOnANewShardMeetsTheLocksOfTheTablesThatItRead(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Splits: 1})
	s, buyer := c.Session(t, 0), c.Session(t, 0)
	s.RunEach("CREATE TABLE sales (open bool); CREATE TABLE orders (k int)", "SELECT create_distributed_table('orders', 'k')")
	const read, lock = "BEGIN ISOLATION LEVEL READ COMMITTED; TABLE sales", "DO 'BEGIN LOCK sales; END'"
	buyer.Run(read)
	s.Run(lock)
	split(t, c, 0)
	key := s.Int("SELECT min(g) FROM generate_series(1, 99) g WHERE sluice.shard_of(g) = 1")
	order := func(want string) {
		t.Helper()
		buyer.Run(fmt.Sprintf("INSERT INTO orders VALUES (%d)", key))
		if _, err := buyer.Try("COMMIT"); testcluster.SQLState(err) != want {
			t.Errorf("the commit gave %v, want %q", err, want)
		}
	}
	order("40001")
	buyer.Run(read)
	s.Run(lock)
	order("40001")
	buyer.Run(read)
	order("")
	s.Want("1", "SELECT count(*) FROM orders")
}
