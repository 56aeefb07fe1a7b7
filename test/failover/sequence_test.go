package failover

import (
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

// After setval, an unfinished transaction brings the sequence back to where it was, by a WAL record that no standby has.
func TestNoValueComesAgainAfterSetvalWentBack(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	session := c.Session(t, 0)
	session.RunEach("CREATE TABLE drawn (key int, id serial)", "SELECT create_distributed_table('drawn', 'key')")
	key := session.Int("SELECT min(i) FROM generate_series(1, 100) i WHERE sluice.shard_of(i) = 1")
	const insert = "INSERT INTO drawn (key) VALUES (%d)"
	session.Run(insert, key)
	session.RunEach("DELETE FROM drawn", "SELECT setval('drawn_id_seq', 1, false)")

	primary := c.Primary(t, 0)
	unfinished := testcluster.Dial(t, c.SocketDSN(primary))
	for _, n := range c.Status(t.Context()).Nodes {
		if n.Role == health.Shard && n.Shard == 0 && n.Name != primary.Name {
			testcluster.Check(t, c.SignalPostgres(syscall.SIGSTOP, n.Name))
		}
	}
	unfinished.Want("1", "BEGIN; SELECT nextval('drawn_id_seq')")
	inserted := session.Start(insert, key)
	unfinished.Await("t", "SELECT last_value >= 2 FROM drawn_id_seq")
	time.Sleep(200 * time.Millisecond) // for an answer that does not wait
	testcluster.Check(t, c.Kill(primary.Name))
	_, err := inserted()
	testcluster.Check(t, err)

	for range 3 {
		session.Run(insert, key)
	}
	session.Want("4|4", "SELECT count(*), count(DISTINCT id) FROM drawn")
}
