package transactions

import (
	"fmt"
	"sync"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// More sessions wait than a shard has backends. If they kept those, the bystander would be refused after seconds.
func TestThoseWhoWaitForALockLeaveBackendsToOthers(t *testing.T) {
	const crowd = 24
	small := testcluster.Start(t, testcluster.Options{Shards: 1, ShardFlags: []string{"--max-backends=16"}})
	connect := func() testcluster.Session { return testcluster.Session{Conn: small.Connect(t, 0), T: t} }
	holder, bystander := connect(), connect()
	holder.Run("CREATE TABLE busy (k int PRIMARY KEY, v int); CREATE TABLE quiet (k int); INSERT INTO busy VALUES (1, 0), (2, 0)")
	for _, c := range []struct{ lock, wait string }{
		{"ALTER TABLE busy ADD note text", "SELECT sum(v) FROM busy"},
		{"UPDATE busy SET v = v + 1", "UPDATE busy SET v = v + 1"},
	} {
		holder.Run("BEGIN; " + c.lock)
		var waiters sync.WaitGroup
		for range crowd {
			waiter := connect()
			waiters.Go(func() {
				if _, err := waiter.Try(c.wait); err != nil {
					t.Errorf("%s: %v", c.wait, err)
				}
			})
		}
		testcluster.Eventually(t, "the crowd waits for the lock", func() bool {
			return bystander.Int("SELECT count(DISTINCT transaction_id) FROM sluice.lock_waits WHERE kind = 'lock'") == crowd
		})
		bystander.Run("INSERT INTO quiet VALUES (1)")
		holder.Run("COMMIT")
		waiters.Wait()
	}
	holder.Want(fmt.Sprint(2*(crowd+1)), "SELECT sum(v) FROM busy")
}
