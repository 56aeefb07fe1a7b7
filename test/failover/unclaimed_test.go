package failover

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// loseCommit has the writer commit on shard 0 while no standby gets anything. It calls meanwhile once PostgreSQL shows the commit.
func loseCommit(t *testing.T, writer testcluster.Session, meanwhile func()) {
	id, primary := writer.ID(), cluster.Primary(t, 0)
	postgres := behindSluice(t, primary)
	backend := postgres.Int("SELECT pid FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename = 'sluice'")
	freezeReceivers(t, primary)
	commit := writer.Start("COMMIT")
	awaitOrEnd(postgres, "SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = %d AND backend_xid IS NOT NULL", backend)
	meanwhile()
	_, _ = commit() // the lookup tells
	if cluster.Session(t, 0).Outcome(id) != "aborted" {
		t.Fatal("a commit survived that no standby had received")
	}
}

func TestSecondUniqueKeyTellsOfNoLostCommit(t *testing.T) {
	cluster.Heal(t)
	writer, taker := cluster.Session(t, 0), cluster.Session(t, 0)
	writer.Run("CREATE TABLE named (k int PRIMARY KEY, name text UNIQUE); INSERT INTO named VALUES (1, 'one'), (2, 'two')")
	const take = "UPDATE named SET name = 'one' WHERE k = 2 RETURNING name"
	taker.Fails("23505", take)
	taker.Run("BEGIN")
	writer.Run("BEGIN; DELETE FROM named WHERE k = 1")
	var answer func() (string, error)
	loseCommit(t, writer, func() { answer = taker.Start(take) })
	if got, err := answer(); err == nil {
		t.Errorf("the name was free, and the row now has %q", got)
	}
	taker.Run("ROLLBACK; DROP TABLE named")
}

func TestListenerHearsOfNoLostCommit(t *testing.T) {
	cluster.Heal(t)
	writer, listener := cluster.Session(t, 0), cluster.Session(t, 0)
	listener.Run("LISTEN fate")
	writer.Run("BEGIN; SELECT pg_notify('fate', 'lost') FROM pg_database LIMIT 1") // the catalog puts it on shard 0
	loseCommit(t, writer, func() {})
	writer.Run("NOTIFY fate, 'kept'")
	n, err := listener.WaitForNotification(t.Context())
	if testcluster.Check(t, err); n.Payload != "kept" {
		t.Errorf("heard %q", n.Payload)
	}
}
