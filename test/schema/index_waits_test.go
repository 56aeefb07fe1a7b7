package schema_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestABuildPassesIdleReadCommittedTransactions(t *testing.T) {
	s, idle := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE built (k int)", "CREATE TABLE counted AS SELECT generate_series(1, 30) k", "SELECT create_distributed_table('counted', 'k')",
		"SET statement_timeout = '1min'")
	for _, statement := range []string{"SELECT count(*) FROM counted", "SELECT pg_advisory_xact_lock(26)"} {
		idle.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", statement)
		s.Want("CREATE INDEX", "CREATE INDEX CONCURRENTLY ON built (k)")
		idle.Want("30", "SELECT count(*) FROM counted")
		idle.Run("COMMIT")
	}
}

// The build waits for the reader's snapshot, ALTER TABLE for the build, and the reader for ALTER TABLE.
func TestADeadlockThroughABuildsWaitForSnapshotsEnds(t *testing.T) {
	s, migration, reader := begin(t), open(t, 1), open(t, 1)
	s.RunEach("CREATE TABLE built (k int)", "CREATE TABLE counted (k int)", "SELECT create_distributed_table('built', 'k'), create_distributed_table('counted', 'k')")
	table, first := schemaOf(t)+".built", onShard(t, cluster, 0)
	reader.RunEach("SET statement_timeout = '1min'", "BEGIN", fmt.Sprintf("SELECT * FROM counted WHERE k = %d", s.keyOn(1)))
	built := s.Start("CREATE INDEX CONCURRENTLY ON built (k)")
	first.Await("1", waitingBuilds+" AND phase = 'waiting for old snapshots'", table)
	altered := migration.Start("ALTER TABLE built ADD note text")
	first.Await("1", "SELECT count(*) FROM pg_locks WHERE relation = '%s'::regclass AND NOT granted", table)
	if _, err := reader.Try("SELECT count(*) FROM built"); err != nil {
		testcluster.WantError(t, err, "40001")
	}
	reader.Run("ROLLBACK")
	for _, wait := range []func() (string, error){built, altered} {
		_, err := wait()
		testcluster.Check(t, err)
	}
}

// The same, but the reader waits for a row on another shard, and never comes to the build's.
func TestADeadlockThroughABuildsWaitAndAnotherShardEnds(t *testing.T) {
	s, migration, reader := begin(t), open(t, 1), open(t, 1)
	s.RunEach("CREATE TABLE built (k int)", "CREATE TABLE counted (k int PRIMARY KEY, n int)",
		"SELECT create_distributed_table('built', 'k'), create_distributed_table('counted', 'k')", "INSERT INTO counted SELECT generate_series(1, 100), 0")
	table, first, row := schemaOf(t)+".built", onShard(t, cluster, 0), fmt.Sprint("k = ", s.keyOn(1))
	reader.RunEach("SET statement_timeout = '1min'", "SELECT FROM counted", "BEGIN", "SELECT * FROM counted WHERE "+row)
	migration.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", "UPDATE counted SET n = 1 WHERE "+row)
	built := s.Start("CREATE INDEX CONCURRENTLY i ON built (k)")
	first.Await("1", waitingBuilds+" AND phase = 'waiting for old snapshots'", table)
	altered := migration.Start("ALTER TABLE built ADD note text; COMMIT")
	first.Await("1", "SELECT count(*) FROM pg_locks WHERE relation = '%s'::regclass AND NOT granted", table)
	reader.Fails("40001", "UPDATE counted SET n = 2 WHERE "+row)
	reader.Run("ROLLBACK")
	_, err := altered()
	testcluster.Check(t, err)
	if _, err := built(); err != nil { // it had no time left for a silent retry
		testcluster.WantError(t, err, "40001")
		s.Run("CREATE INDEX CONCURRENTLY i ON built (k)")
	}
	s.Want("i true", indexesOf, table)
}

func TestTimeoutsReachABuildThatWaitsForOtherDDL(t *testing.T) {
	s, other := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')", "CREATE INDEX kept ON built (k)")
	other.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", "CREATE TABLE unrelated ()")
	for setting, code := range map[string]string{"statement_timeout": "57014", "lock_timeout": "55P03"} {
		s.Run("SET %s = '2s'", setting)
		s.Fails(code, "CREATE INDEX CONCURRENTLY i ON built (k)", "DROP INDEX CONCURRENTLY kept")
		s.Run("RESET %s", setting)
	}
	other.Run("COMMIT")
	s.Await("kept true", indexesOf, "built")
}

// An error other than 08007 should mean that nothing changed, and "committed" that the statement took full effect.
func TestAConcurrentDropThatIsCancelled(t *testing.T) {
	s, holder := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')", "CREATE INDEX i ON built (k)")
	holder.RunEach("SELECT FROM built", "BEGIN", fmt.Sprintf("INSERT INTO built VALUES (%d)", s.keyOn(1)))
	id, first := s.ID(), onShard(t, cluster, 0)
	dropped := s.Start("DROP INDEX CONCURRENTLY i")
	onShard(t, cluster, 1).Await("1", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'virtualxid' AND query LIKE 'DROP INDEX%%%s%%'", schemaOf(t))
	testcluster.Check(t, s.PgConn().CancelRequest(t.Context()))
	_, err := dropped()
	holder.Run("ROLLBACK")
	left := first.Run(indexesOf, schemaOf(t)+".built")
	testcluster.KnownBug(t, "failed-drop-index-reads-committed", testcluster.SQLState(err) == "57014" && holder.Outcome(id) == "committed" && left == "i false")
	s.Run("DROP INDEX CONCURRENTLY i")
}
