package failover

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	// Standbys keep spares for a primary that has so many backends, and for a statement that has run about 300 times.
	busyBackends = 8
	frequent     = "SELECT cash FROM tills WHERE id = %d"
	clientsPIDs  = "SELECT coalesce(string_agg(pid::text, ' '), '') FROM pg_stat_activity WHERE usename = 'sluice'"
)

// warmed is a shard whose standbys both have a spare backend that has planned a statement.
type warmed struct {
	*testcluster.Cluster
	client   testcluster.Session
	standbys map[string]testcluster.Session
	spares   []string // process ids
}

func (w warmed) isSpare() string { return "pid IN (" + strings.Join(w.spares, ", ") + ")" }

func startWarmed(t *testing.T) warmed {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1})
	w := warmed{Cluster: c, client: c.Session(t, 0), standbys: map[string]testcluster.Session{}}
	w.client.Run("CREATE TABLE tills (id int PRIMARY KEY, cash int); INSERT INTO tills VALUES (0, 7)")
	var open []testcluster.Session
	for i := range busyBackends {
		open = append(open, c.Session(t, 0))
		open[i].RunEach("BEGIN", fmt.Sprintf("INSERT INTO tills VALUES (%d, 0)", i+1))
	}
	for _, session := range open {
		session.Run("COMMIT")
	}
	for _, n := range c.Status(t.Context()).Nodes {
		if n.Role != health.Shard || n.Primary {
			continue
		}
		standby := testcluster.Dial(t, c.SocketDSN(n))
		w.standbys[n.Name] = standby
		testcluster.Eventually(t, "a second spare, which follows the first one's plans", func() bool {
			for range 50 {
				w.client.Want("7", frequent, 0)
			}
			return len(strings.Fields(standby.Run(clientsPIDs+" AND query ~ 'tills'"))) >= 2
		})
		w.spares = append(w.spares, strings.Fields(standby.Run(clientsPIDs))...)
	}
	return w
}

func (w warmed) killPrimary(t *testing.T) { testcluster.Check(t, w.Kill(w.Primary(t, 0).Name)) }

func TestANewPrimaryServesOnItsSpareBackends(t *testing.T) {
	w := startWarmed(t)
	w.killPrimary(t)
	w.client.Run("UPDATE tills SET cash = 8 WHERE id = 0")
	w.client.Want("8", frequent, 0)
	primary, id := w.standbys[w.Primary(t, 0).Name], 100
	testcluster.Eventually(t, "a spare in a client's transaction", func() bool {
		id++
		w.Session(t, 0).RunEach("BEGIN", fmt.Sprintf("INSERT INTO tills VALUES (%d, 0)", id))
		return primary.Int("SELECT count(backend_xid) FROM pg_stat_activity WHERE %s", w.isSpare()) > 0
	})
}

func TestSparesOfAnEarlierCatalogAreNotUsed(t *testing.T) {
	w := startWarmed(t)
	w.client.Run("ALTER TABLE tills ALTER cash TYPE numeric(5, 2)")
	w.killPrimary(t)
	w.client.Want("7.00", frequent, 0)
	w.standbys[w.Primary(t, 0).Name].Await("0", "SELECT count(*) FROM pg_stat_activity WHERE %s", w.isSpare())
}

func TestSparesThatHaveDiedAreNotUsed(t *testing.T) {
	w := startWarmed(t)
	for _, standby := range w.standbys {
		standby.Run("SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE usename = 'sluice'")
	}
	w.killPrimary(t)
	w.client.RunEach("BEGIN", "UPDATE tills SET cash = 8 WHERE id = 0", "COMMIT")
	w.client.Want("8", frequent, 0)
}
