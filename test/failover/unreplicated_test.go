package failover

import (
	"io"
	"net/http"
	"regexp"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL shows a commit, and frees its rows, before any standby has it. A
// statement that waits for one of those rows runs at that very moment.
func TestACommitThatWasNotReplicatedIsNeverRevealed(t *testing.T) {
	cluster.Heal(t)
	writer, waiter, watcher := cluster.Session(t, 0), cluster.Session(t, 0), cluster.Session(t, 0)
	writer.Run("DROP TABLE IF EXISTS items; CREATE TABLE items (n int); INSERT INTO items VALUES (0)")
	for range 3 {
		writer.Run("BEGIN; UPDATE items SET n = n + 1")
		backend := writer.Int("SELECT pid FROM pg_stat_get_activity(NULL) WHERE backend_xid IS NOT NULL AND pg_get_userbyid(usesysid) = current_user")
		primary := cluster.Primary(t, 0)
		if !slices.Contains(cluster.PostgresPIDs(primary.Name), backend) {
			t.Fatalf("process %d is not one of the primary's backends", backend)
		}
		postgres, id := behindSluice(t, primary), waiter.ID()
		waiter.Run("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT 1")
		read := waiter.Start("SELECT n FROM items FOR UPDATE")
		watcher.AwaitBlocked(id)

		freezeReceivers(t, primary)
		committed := writer.Start("COMMIT")
		awaitOrEnd(postgres, "SELECT count(*) = 0 FROM pg_stat_activity WHERE state = 'active' AND query LIKE '%%FOR UPDATE' OR pid = %d AND backend_xid IS NOT NULL", backend)
		// The primary steps down, and the commit is lost with it.
		_, err := read()
		testcluster.WantError(t, err, "40001") // since no standby could have the commit
		if _, err := committed(); err != nil && testcluster.SQLState(err) != "40001" && testcluster.SQLState(err) != "08007" {
			t.Errorf("the commit ended with %v", err)
		}
		waiter.Run("ROLLBACK")
		cluster.Heal(t)
	}
}

// Snapshots above a commit's timestamp will show it, so a read that comes after it may not lack it.
func TestAReadOnItsOwnBackendWaitsForACommitThatHasItsTimestamp(t *testing.T) {
	cluster.Heal(t)
	writer, reader := cluster.Session(t, 0), cluster.Session(t, 0)
	prober := cluster.Session(t, 0)
	writer.Run("DROP TABLE IF EXISTS items; CREATE TABLE items (n int); INSERT INTO items VALUES (0)")
	writer.Run("BEGIN; UPDATE items SET n = 1")
	backend := reader.Int("SELECT pid FROM pg_stat_get_activity(NULL) WHERE backend_xid IS NOT NULL AND pg_get_userbyid(usesysid) = current_user")
	reader.Run("BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO items VALUES (0); SELECT sum(n) FROM items")
	if !slices.Contains(cluster.PostgresPIDs(cluster.Primary(t, 0).Name), backend) {
		t.Fatalf("process %d is not one of the primary's backends", backend)
	}
	// The node gives the commit its timestamp, and the frozen backend keeps it from becoming visible.
	testcluster.Check(t, local.Signal(syscall.SIGSTOP, backend))
	committed := writer.Start("COMMIT")
	awaitTimestamp(t, prober)
	read := reader.Start("SELECT sum(n) FROM items")
	time.Sleep(200 * time.Millisecond) // a read that comes later is right anyway
	testcluster.Check(t, local.Signal(syscall.SIGCONT, backend))
	// On a slow machine the primary may step down first.
	if sum, err := read(); sum != "1" && testcluster.SQLState(err) != "40001" {
		t.Errorf("the read gave %q, %v", sum, err)
	}
	_, _ = committed()
	reader.Run("ROLLBACK")
}

var commitWaits = regexp.MustCompile(`"wait_for_commit".*`)

// awaitTimestamp returns once a commit on items keeps new snapshots waiting.
func awaitTimestamp(t *testing.T, prober testcluster.Session) {
	metrics := "http://" + cluster.Primary(t, 0).HTTPAddr + "/metrics"
	waits := func() string {
		response, err := http.Get(metrics)
		testcluster.Check(t, err)
		defer response.Body.Close()
		page, err := io.ReadAll(response.Body)
		testcluster.Check(t, err)
		return string(commitWaits.Find(page))
	}
	before := waits()
	done := make(chan struct{})
	t.Cleanup(func() { <-done })
	var stop atomic.Bool
	defer stop.Store(true)
	go func() {
		defer close(done)
		for !stop.Load() {
			_, _ = prober.Try("BEGIN; TABLE items; COMMIT")
		}
	}()
	testcluster.Eventually(t, "a wait for the commit", func() bool { return waits() != before })
}
