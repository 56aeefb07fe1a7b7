package schema_test

import (
	"fmt"
	"strconv"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Starting a cluster costs more than most tests, so these two share one.
func TestWithReplicas(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	t.Run("Dump", func(t *testing.T) { dumpRestoresIntoAnotherShardCount(t, c) })
	t.Run("Failover", func(t *testing.T) { ddlThroughFailovers(t, c) })
}

// Each migration is one batch, so a failover must neither show to the client, nor lose or repeat one.
func ddlThroughFailovers(t *testing.T, c *testcluster.Cluster) {
	connect := func() session { return session{c.Session(t, 0)} }
	s, holder, migrator := connect(), connect(), connect()
	s.RunEach("CREATE TABLE t AS SELECT generate_series(1, 30) k", "SELECT create_distributed_table('t', 'k')")
	migrator.RunEach("SET sluice.retry_timeout = '1min'")
	holder.RunEach("SELECT pg_advisory_lock(1)", "BEGIN", "INSERT INTO t VALUES (31)", "ROLLBACK")

	const rounds, killAt = 5, 2
	for shard := range 2 {
		victim := c.Primary(t, shard).Name
		killed := make(chan error, 1)
		for i := range rounds {
			if i == killAt {
				go func() { killed <- c.Kill(victim) }()
			}
			migrator.RunEach(fmt.Sprintf("ALTER TABLE t ADD c%[1]d_%[2]d int; UPDATE t SET c%[1]d_%[2]d = 1; CREATE TYPE e%[1]d_%[2]d AS ENUM ()", shard, i))
		}
		if err := <-killed; err != nil {
			t.Fatal(err)
		}
		migrator.RunEach(fmt.Sprintf("ALTER TABLE t ADD last%d int DEFAULT 1", shard))
		if c.Primary(t, shard).Name == victim {
			t.Fatal("there was no failover")
		}
	}
	s.Want("30|1|t", "SELECT count(*), count(DISTINCT to_jsonb(t) - 'k'), bool_and(t IS NOT NULL) FROM t")
	s.Want(strconv.Itoa(2*rounds+3), "SELECT count(*) FROM information_schema.columns WHERE table_name = 't'")

	s.Want("t", "SELECT pg_try_advisory_lock(1)")
	holder.Fails("55000", "TABLE t", "ALTER TABLE t ADD x int", "SELECT pg_advisory_lock(1)")
	holder.Want("f", "SELECT pg_advisory_unlock(1)")
	holder.Want("30", "SELECT count(*) FROM t")
}
