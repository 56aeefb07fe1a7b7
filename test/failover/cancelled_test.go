package failover

import (
	"slices"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL takes a cancelled wait for a standby as done. No cancel may make Sluice do so, for a commit or for a prepare.
func TestCancelledBackendsAcknowledgeNothingThatIsThenLost(t *testing.T) {
	one := cluster
	defer func() { cluster = one }()
	cluster = testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	writer := cluster.Session(t, 0)
	writer.Run("CREATE TABLE paid (k int); SELECT create_distributed_table('paid', 'k')")
	// The first shard that is written decides, so in the second round shard 0 prepares.
	for _, shards := range [][]int{{0}, {1, 0}} {
		writer.RunEach("DELETE FROM paid", "BEGIN")
		for _, shard := range shards {
			writer.Run("INSERT INTO paid VALUES (%d)", cluster.Session(t, 0).Int("SELECT min(g) FROM generate_series(1, 99) g WHERE sluice.shard_of(g) = %d", shard))
		}
		primary, id := cluster.Primary(t, 0), writer.ID()
		postgres := behindSluice(t, primary)
		xid := postgres.Run("SELECT backend_xid FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename = 'sluice'")
		receivers := freezeReceivers(t, primary)
		committed := writer.Start("COMMIT")
		awaitOrEnd(postgres, "SELECT count(*) = 0 FROM pg_stat_activity WHERE backend_xid = '%s'", xid)
		_, _ = postgres.Try("SELECT count(pg_cancel_backend(pid)), pg_sleep(0.2) FROM pg_stat_activity WHERE usename = 'sluice'") // it may have stepped down
		testcluster.Check(t, cluster.Kill(primary.Name))
		for _, standby := range standbysOf(t, primary) {
			frozen := slices.DeleteFunc(processes(standby, "walreceiver"), func(pid int) bool { return !slices.Contains(receivers, pid) })
			_ = local.Signal(syscall.SIGKILL, frozen...) // with what they have not read, unless their nodes have ended them
		}
		_, told := committed()
		cluster.Heal(t)
		outcome, rows := writer.Outcome(id), writer.Int("SELECT count(*) FROM paid")
		if want := map[string]int{"committed": len(shards)}[outcome]; rows != want || told == nil && rows == 0 {
			t.Errorf("the commit on shards %v gave %v and reads as %s, and %d rows are there", shards, told, outcome, rows)
		}
	}
}
