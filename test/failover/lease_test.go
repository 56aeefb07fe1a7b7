package failover

import (
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

// To a primary whose clock has stopped, standbys that have elected another look just like frozen ones: silent, within its lease.

func TestLeaseAloneAnswersNoRead(t *testing.T) {
	s := newScene(t)
	session := cluster.Session(t, 0)
	session.Run("DROP TABLE IF EXISTS still; CREATE TABLE still AS SELECT 1 v")
	session.Run("SET statement_timeout = '1s'; SET default_transaction_isolation = 'read committed'")
	session.Want("1", "SELECT v FROM still")
	for _, n := range cluster.Nodes() {
		if n.Role == health.Meta {
			s.must(cluster.Signal(n.Name, syscall.SIGSTOP))
		}
	}
	for range 2 { // the first waits for a beat in vain, and the second does not
		session.Want("1", "SELECT v FROM still")
	}
	s.must(cluster.Signal(s.first.Name, syscall.SIGSTOP))
	s.must(cluster.Signal(s.second.Name, syscall.SIGSTOP))
	if got, err := session.Try("SELECT v FROM still"); err == nil {
		t.Errorf("a read gave %q, though neither the oracle nor a standby had confirmed the term", got)
	}
	s.check()
}

// No beat follows a draw, which goes from shard to shard.
func TestLeaseAloneGivesNoSequenceValue(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	session := c.Session(t, 0)
	session.Run(`CREATE TABLE far (id int, n serial); SELECT create_distributed_table('far', 'id');
		CREATE FUNCTION add(key int) RETURNS int LANGUAGE sql AS 'INSERT INTO far VALUES (key) RETURNING n'`)
	key := session.Int("SELECT min(g) FROM generate_series(1, 100) g WHERE sluice.shard_of(g) = 1")
	session.Run("SET statement_timeout = '1s'")
	session.Want("1", "SELECT add(%d)", key) // its record covers the next values too
	for _, n := range c.Status(t.Context()).Nodes {
		if n.Role == health.Shard && n.Shard == 0 && !n.Primary {
			testcluster.Check(t, c.Signal(n.Name, syscall.SIGSTOP))
		}
	}
	if got, err := session.Try("SELECT add(%d)", key); err == nil {
		t.Errorf("a draw gave %q, though no standby had confirmed the term", got)
	}
}
