package globalkeys_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAStatementWaitsForEntriesThatAreBeingDropped(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 3, Replicas: 1})
	s.RunEach("CREATE TABLE other (k int)", "SELECT create_distributed_table('other', 'k')", "INSERT INTO members VALUES (1, 'a', 1)")
	writer, watcher := s.cluster.Session(t, 1), s.cluster.Session(t, 1)
	writer.Run("UPDATE members SET visits = 1 WHERE id = 1") // or it would wait to be described
	writer.Run("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO other SELECT generate_series(1, 30)")
	s.Run("BEGIN; ALTER TABLE members DROP CONSTRAINT members_pkey")
	wait := writer.Start("UPDATE members SET visits = 1 WHERE id = 1")
	testcluster.Eventually(t, "the update to wait", func() bool {
		waits, _, _ := watcher.Rows("SELECT * FROM sluice.lock_waits")
		return len(waits) > 0
	})
	s.Run("COMMIT")
	if got, err := wait(); got != "UPDATE 1" && testcluster.SQLState(err) != "40001" {
		t.Errorf("got %q and %v", got, err)
	}
}
