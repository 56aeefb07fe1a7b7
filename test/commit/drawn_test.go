package commit

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Autovacuum takes such a lock to shorten a catalog.
func TestADrawWaitsForALockedCatalog(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1})
	dsn := cluster.SocketDSN(cluster.Primary(t, 0))
	locker, drawer := testcluster.Dial(t, dsn), testcluster.Dial(t, dsn)
	pid := drawer.PgConn().PID()
	locker.Run("BEGIN; LOCK pg_sequence")
	drawn := drawer.Start("SELECT count(*) FROM sluice.drawn_pages(true)")
	locker.Await("t", `SELECT pg_stat_clear_snapshot()::text = '' AND (
		EXISTS (SELECT FROM pg_locks WHERE pid = %d AND waitstart < clock_timestamp() - interval '100 ms')
		OR EXISTS (SELECT FROM pg_stat_get_activity(%[1]d) WHERE state = 'idle' AND query ~ 'drawn_pages'))`, pid)
	locker.Run("COMMIT")
	if _, err := drawn(); err != nil {
		t.Error(err)
	}
	drawer.Run("BEGIN; SET LOCAL lock_timeout = '7min'; SELECT sluice.drawn_pages(true)")
	drawer.Want("7min", "SELECT current_setting('lock_timeout')")
}
