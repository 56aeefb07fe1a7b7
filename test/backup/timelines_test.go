package backup

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// At a shutdown checkpoint, replay reads each prepared transaction's record again, from the file of the timeline that it is on.
func TestAPointRestoresAfterACleanStopWithATransactionInDoubt(t *testing.T) {
	c := start(t, 2, 1)
	s := c.Session(t, 0)
	s.Run("CREATE TABLE notes (k int); SELECT create_distributed_table('notes', 'k')")
	c.awaitPoint(t)
	participant := c.Primary(t, 1).Name
	// This timeline is then neither the base backup's nor the last in its segment.
	testcluster.Check(t, c.Stop(participant))
	c.Heal(t)

	home, behind := testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0))), testcluster.Dial(t, c.SocketDSN(c.Primary(t, 1)))
	s.Run("BEGIN")
	for shard := range 2 {
		s.Run("INSERT INTO notes VALUES (%d)", s.Int("SELECT min(k) FROM generate_series(1, 99) k WHERE sluice.shard_of(k) = %d", shard))
	}
	home.Run("BEGIN; LOCK sluice.outcomes IN SHARE MODE")
	committed := s.Start("COMMIT")
	behind.Await("1", "SELECT count(*) FROM pg_prepared_xacts")
	home.Await("t", "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted")
	testcluster.Check(t, c.Stop(participant))
	home.Run("ROLLBACK")
	c.Heal(t)
	_, err := committed()
	testcluster.Check(t, err)

	c.awaitPoint(t)
	restored, _ := c.restore(t, "latest", 1)
	restored.Want("2", "SELECT count(*) FROM notes")
}
