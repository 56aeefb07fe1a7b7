package transactions

import (
	"sync"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Each row's shard has backends to spare, and would let its waiters take all those of the shard where they began.
func TestWaitersForRowsElsewhereLeaveBackendsToOthers(t *testing.T) {
	const rows, crowd = 3, 48
	small := testcluster.Start(t, testcluster.Options{Shards: 2, ShardFlags: []string{"--max-backends=32"}})
	connect := func() testcluster.Session { return testcluster.Session{Conn: small.Connect(t, 0), T: t} }
	holder, bystander := connect(), connect()
	holder.Run("CREATE TABLE visits (n int); CREATE TABLE wanted (k int, id int, n int, PRIMARY KEY (k, id))")
	holder.Run("SELECT create_distributed_table('wanted', 'k')")
	k := holder.Int("SELECT min(g) FROM generate_series(1, 100) g WHERE sluice.shard_of(g) = 1")
	holder.Run("INSERT INTO wanted SELECT %d, g, 0 FROM generate_series(0, %d) g", k, rows-1)
	const add = "UPDATE wanted SET n = n + 1 WHERE k = %d AND id = %d"
	holder.Run("BEGIN")
	for id := range rows {
		holder.Run(add, k, id)
	}
	var waiters sync.WaitGroup
	for i := range crowd {
		waiter := connect()
		waiter.Run("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO visits VALUES (1)")
		waiters.Go(func() {
			if _, err := waiter.Try(add, k, i%rows); err != nil && testcluster.SQLState(err) != "40001" {
				t.Error(err)
			}
			waiter.Run("ROLLBACK")
		})
	}
	bystander.Run("INSERT INTO visits VALUES (1)")
	holder.Run("COMMIT")
	waiters.Wait()
}
