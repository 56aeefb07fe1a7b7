package feed_test

import (
	"strconv"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// wakesDuring counts how often the primaries wake a gateway while step runs 30 times.
func wakesDuring(t *testing.T, step func(i int)) float64 {
	count := func() (sum float64) {
		for shard := range 3 {
			sum += testcluster.Metric(t, cluster.Primary(t, shard), "sluice_readers_woken_total")
		}
		return sum
	}
	before := count()
	for i := range 30 {
		step(i)
	}
	return count() - before
}

// The fallback may find a commit first, and the gateway's own commits may wake it, so the counts are not exact.
func TestOnlyAPublishedCommitWakesTheFeed(t *testing.T) {
	s := fresh(t)
	s.RunEach("CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE part PARTITION OF t DEFAULT; CREATE TABLE other (id int)",
		"SELECT create_distributed_table('t', 'id')", "SELECT create_distributed_table('other', 'id')", "CREATE PUBLICATION p FOR TABLE part",
		"SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
	c := dial(t, cluster.DSNs()[0]).start("s", 0, "p")
	published := wakesDuring(t, func(i int) {
		s.Run("INSERT INTO t VALUES (%d)", i)
		for inserted := false; !inserted; {
			inserted = len(c.readTo(1)) > 0
		}
	})
	unpublished := wakesDuring(t, func(i int) {
		s.Run("INSERT INTO other VALUES (%d)", i)
		position(s)
	})
	if published < 10 || unpublished >= 10 {
		t.Errorf("published commits woke it %v times, and others %v times", published, unpublished)
	}
}

func TestANotificationWakesTheListenersOfAnotherGateway(t *testing.T) {
	s, listener := fresh(t), cluster.Session(t, 1)
	listener.Run("LISTEN news")
	wakes := wakesDuring(t, func(i int) {
		s.Run("NOTIFY news, '%d'", i)
		n, err := listener.WaitForNotification(t.Context())
		if testcluster.Check(t, err); n.Payload != strconv.Itoa(i) {
			t.Fatalf("heard %q in place of %d", n.Payload, i)
		}
	})
	if wakes < 10 {
		t.Errorf("the gateway was woken %v times", wakes)
	}
}
