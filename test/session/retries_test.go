package session

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Every attempt conflicts well within the timeout, and the retries would go on for an hour.
func TestStatementTimeoutRunsThroughRetries(t *testing.T) {
	c := connect(t, 0)
	c.Run(`create function doomed() returns void language plpgsql as 'begin perform pg_sleep(0.02); raise serialization_failure; end'`)
	defer c.Run("drop function doomed")
	c.Run("set sluice.retry_timeout = '1h'; set statement_timeout = '500ms'")
	defer c.Run("reset statement_timeout")
	retries := c.Stat("silent_retries")
	c.Fails("57014", "select doomed()", "select 1; show work_mem; select doomed()")
	c.Run("begin; notify doomed")
	c.Fails("57014", "select doomed()")
	c.Run("rollback")
	if c.Stat("silent_retries") == retries {
		t.Error("nothing was retried")
	}
	// Each statement has the whole time again.
	c.Run("select pg_sleep(0.1); select pg_sleep(0.1); select pg_sleep(0.1); select pg_sleep(0.1); select pg_sleep(0.1); select pg_sleep(0.1)")
}

// 53300 promises that nothing was started. A gateway allows 32 holders of advisory locks, which gives it a reason to refuse at any point.
func TestNoRefusalFollowsAResult(t *testing.T) {
	for key := range 32 {
		holder := connect(t, 0)
		holder.Run("select pg_advisory_lock(%d)", key)
		defer holder.Run("select pg_advisory_unlock_all()")
	}
	c := connect(t, 0)
	c.Fails("53300", "select pg_advisory_lock(100)")
	c.Run("begin; select 1")
	c.Fails("40001", "select pg_advisory_lock(100)")
}

// A shard refuses a transaction that it has not seen, which may have begun on another.
func TestAFullShardRefusesNoTransactionThatHasResults(t *testing.T) {
	const backends = 4
	full := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, ShardFlags: []string{"--max-backends=4"}})
	c := full.Session(t, 0)
	c.Run("create table spread (k int); select create_distributed_table('spread', 'k'); create table crowded (k int); set sluice.retry_timeout = '100ms'")
	key := c.Int("select min(k) from generate_series(1, 99) k where sluice.shard_of(k) = 1")
	for range backends + 1 {
		if _, err := full.Session(t, 0).Try("begin; insert into crowded values (1)"); err != nil {
			testcluster.WantError(t, err, "53300")
			break
		}
	}
	c.Run("begin; select count(*) from spread where k = %d", key)
	if _, err := c.Try("insert into crowded values (2)"); err != nil {
		testcluster.WantError(t, err, "40001")
	}
}
