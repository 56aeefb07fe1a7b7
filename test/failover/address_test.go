package failover

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

// Shard 1 is down, and its record still has the addresses at which shard 2 comes back, in the same term.
func TestNodeAtAnotherShardsAddressIsNotTakenForThatShard(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 1})
	nodes := map[string]local.Node{}
	for _, n := range c.Nodes() {
		nodes[n.Name] = n
	}
	away, moved := nodes["shard-1-a"], nodes["shard-2-a"]
	testcluster.Check(t, c.Kill(away.Name))
	c.Heal(t)
	s := c.Session(t, 0)
	s.Run("CREATE TABLE t (k int PRIMARY KEY); SELECT create_distributed_table('t', 'k')")
	key := s.Int("SELECT min(k) FROM generate_series(1, 100) k WHERE sluice.shard_of(k) = 1")
	id := s.ID()
	s.Run("INSERT INTO t VALUES (%d)", key)
	other := s.Int("SELECT min(k) FROM generate_series(1, 100) k WHERE sluice.shard_of(k) = 2")

	testcluster.Check(t, c.Kill(away.Name, moved.Name))
	testcluster.Check(t, c.Start(moved.Name, "--addr="+away.Addr, "--pg-addr="+away.PeerAddr))
	s.Await("0", "SELECT count(*) FROM t WHERE k = %d", other)
	s.Run("SET statement_timeout = '1s'")
	for _, sql := range []string{
		fmt.Sprintf("SELECT count(*) FROM t WHERE k = %d", key),
		fmt.Sprintf("SELECT sluice.transaction_outcome('%s')", id),
		fmt.Sprintf("INSERT INTO t VALUES (%d)", key),
	} {
		if got, err := s.Try(sql); err == nil {
			t.Errorf("%s gave %q while its shard was down", sql, got)
		}
	}
	if n, _ := c.Status(t.Context()).Node(away.Name); n.Healthy {
		t.Errorf("status has %+v", n)
	}

	testcluster.Check(t, c.Kill(moved.Name))
	c.Heal(t)
	s.Run("RESET statement_timeout")
	s.Want("1", "SELECT count(*) FROM t")
	s.Want("committed", "SELECT sluice.transaction_outcome('%s')", id)
}
