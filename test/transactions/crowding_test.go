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

// If each waiter kept one of 12 backends for 100 ms, the crowd would need longer than a new transaction waits.
//
//test:load
func TestBystandersInACrowdThatWaitsForARangeOfRows(t *testing.T) {
	const crowd, every = 1000, 10
	small := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1, ShardFlags: []string{"--max-backends=16"}})
	holder := small.Session(t, 0)
	holder.Run("CREATE TABLE visits (n int); CREATE TABLE wanted (id int PRIMARY KEY, n int); INSERT INTO wanted SELECT generate_series(1, 10), 0")
	sessions := make([]testcluster.Session, crowd)
	for i := range sessions {
		sessions[i] = small.Session(t, 0)
	}
	const add = "UPDATE wanted SET n = n + 1 WHERE id BETWEEN 2 AND 5"
	holder.Run("BEGIN; " + add)
	var waiters, bystanders sync.WaitGroup
	for i, s := range sessions {
		if i%every != 0 {
			waiters.Go(func() { _, _ = s.Try(add) })
			continue
		}
		bystanders.Go(func() {
			if _, err := s.Try("BEGIN; INSERT INTO visits VALUES (1)"); err != nil {
				t.Error(err)
			}
			s.Run("ROLLBACK")
		})
	}
	bystanders.Wait()
	holder.Run("COMMIT")
	waiters.Wait()
}
