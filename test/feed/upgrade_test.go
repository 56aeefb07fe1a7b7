package feed_test

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/release"
	"github.com/sluicedb/sluice/test/testcluster"
)

// lastRelease is the last commit at level 7.
const lastRelease = "90aa9339"

func TestASlotGoesOnAfterAnUpgrade(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Shards: 2, Gateways: 1})
	release.Start(t, c, lastRelease)
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY, v text UNIQUE)", "SELECT create_distributed_table('t', 'k')", "CREATE PUBLICATION p FOR TABLE t", createSlot,
		"CREATE VIEW lag AS SELECT slot_name, pg_current_wal_lsn() - confirmed_flush_lsn AS bytes FROM pg_replication_slots",
		"INSERT INTO t SELECT g, g FROM generate_series(1, 10) g")
	logged := position(s)
	s.Run("UPDATE t SET v = v || '!'")
	testcluster.Check(t, c.Down())
	c.Heal(t)

	s = c.Session(t, 0)
	s.Run("DELETE FROM t")
	all := dial(t, c.DSNs()[0]).start("s", 0, "p").readTo(position(s))
	if len(all) != 3 || all[0].end != logged {
		t.Fatalf("got %v, where the first should end at %v", all, logged)
	}
	for i, action := range []string{"I", "U", "D"} {
		if changes := all[i].changes; len(changes) != 10 || !strings.HasPrefix(changes[9], action+" public.t d 1:k") {
			t.Errorf("transaction %d is %v", i, changes)
		}
	}
	s.Want("s|t", "SELECT slot_name, bytes BETWEEN 1 AND 9999 FROM lag")
}
