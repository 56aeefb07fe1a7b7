package feed_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestSlotsOutlastAnOutageThatIsLongerThanTheirLease(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 2})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY)", "CREATE PUBLICATION p FOR TABLE t")
	for i := range 6 {
		dial(t, c.DSNs()[i%2]).Run(fmt.Sprintf("CREATE_REPLICATION_SLOT s%d TEMPORARY LOGICAL pgoutput NOEXPORT_SNAPSHOT", i))
	}
	// Nobody renews this one, which lapses just after the others would.
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0))).Run("SELECT pg_sluice.create_slot('dead', 1, 1, (SELECT max(held_until) + 1000000 FROM sluice.feed_slots))")
	signal := func(signal syscall.Signal) {
		for _, member := range c.Members(0) {
			testcluster.Check(t, c.Signal(member.Name, signal))
		}
	}
	signal(syscall.SIGSTOP)
	time.Sleep(12 * time.Second)
	signal(syscall.SIGCONT)
	// That slot's commit bypassed the node, so a gateway's read may lack it before it has lapsed.
	shard := testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0)))
	shard.Await("0", "SELECT count(*) FROM sluice.feed_slots WHERE name = 'dead'")
	shard.Want("6", "SELECT count(*) FROM sluice.feed_slots WHERE holder IS NOT NULL")
	s.Await("s0 s1 s2 s3 s4 s5", "SELECT string_agg(slot_name, ' ' ORDER BY slot_name) FROM pg_replication_slots WHERE active")
}
