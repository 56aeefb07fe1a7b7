package schema_test

import (
	"fmt"
	"strings"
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
	s, early, late := begin(t), open(t, 1), open(t, 1)
	s.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')", "CREATE UNIQUE INDEX i ON built (k)")
	table, insert := schemaOf(t)+".built", fmt.Sprintf("INSERT INTO built VALUES (%d)", s.keyOn(0))
	everywhere := func(indexes string) {
		for shard := range cluster.Shards() {
			onShard(t, cluster, shard).Await(indexes, indexesOf, table)
		}
	}
	early.RunEach("SELECT FROM built", "BEGIN ISOLATION LEVEL READ COMMITTED", insert)
	for setting, code := range map[string]string{"statement_timeout": "57014", "lock_timeout": "55P03"} {
		s.Run("SET %s = '1s'", setting)
		id := s.ID()
		s.Fails(code, "DROP INDEX CONCURRENTLY i")
		s.Run("RESET %s", setting)
		if got := s.Outcome(id); got != "aborted" {
			t.Errorf("a drop that failed reads as %s", got)
		}
		everywhere("i true")
	}
	early.Run("ROLLBACK")

	// Other DDL keeps the drop from committing until a transaction has come that it has not waited for.
	early.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", "CREATE TABLE unrelated ()")
	id, first := s.ID(), onShard(t, cluster, 0)
	dropped := s.Start("DROP INDEX CONCURRENTLY i")
	late.AwaitBlocked(id)
	late.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", insert)
	early.Run("ROLLBACK")
	first.Await("1", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'virtualxid' AND query LIKE 'DROP INDEX%%%s%%'", schemaOf(t))
	testcluster.Check(t, s.PgConn().CancelRequest(t.Context()))
	_, err := dropped()
	if testcluster.Check(t, err); early.Outcome(id) != "committed" {
		t.Error("a drop that succeeded does not read as committed")
	}
	s.Fails("42704", "DROP INDEX CONCURRENTLY i")
	late.Run("ROLLBACK")
	s.Run("REINDEX TABLE built")
	everywhere("")
	s.RunEach(insert, insert)
}

func TestADumpHoldsNoIndexThatIsBeingBuilt(t *testing.T) {
	s, obstacle := begin(t), onShard(t, cluster, 1)
	s.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')")
	table := schemaOf(t) + ".built"
	dump := func() string {
		return tool(t, nil, "pg_dump", "--schema-only", "--table", table, dsn(t, cluster, 1, nil))
	}
	obstacle.Run("BEGIN; LOCK %s IN ROW EXCLUSIVE MODE", table)
	built := s.Start("CREATE UNIQUE INDEX CONCURRENTLY once ON built (k)")
	onShard(t, cluster, 1).Await("1", waitingBuilds, table)
	if early := dump(); strings.Contains(early, "INDEX") {
		t.Errorf("during the build:\n%s", early)
	}
	obstacle.Run("ROLLBACK")
	_, err := built()
	testcluster.Check(t, err)
	if late := dump(); !strings.Contains(late, "UNIQUE INDEX once") {
		t.Errorf("after the build:\n%s", late)
	}
	s.Want("INSERT 0 1", "INSERT INTO built VALUES (%d), (%[1]d) ON CONFLICT (k) DO NOTHING", s.keyOn(0))
}

func TestVacuumFullWaitsForAnIndexToBePublished(t *testing.T) {
	s, obstacle, first, vacuum := begin(t), onShard(t, cluster, 1), onShard(t, cluster, 0), onShard(t, cluster, 0)
	s.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')")
	table := schemaOf(t) + ".built"
	// An uncommitted holder of the name keeps shard 1 from publishing, while shard 0 has done so.
	obstacle.Run("BEGIN; SET LOCAL session_replication_role = replica; CREATE SEQUENCE %s.i", schemaOf(t))
	built := s.Start("CREATE INDEX CONCURRENTLY i ON built (k)")
	first.Await("t", "SELECT xmax::text <> '0' FROM pg_class WHERE oid = '%s'::regclass", table)
	onShard(t, cluster, 1).Await("1", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'transactionid' AND query LIKE '%%publish_index%%'")
	vacuumed := vacuum.Start("VACUUM FULL " + table)
	first.Await("1", "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query = 'VACUUM FULL %s'", table)
	obstacle.Run("ROLLBACK")
	for _, wait := range []func() (string, error){built, vacuumed} {
		_, err := wait()
		testcluster.Check(t, err)
	}
}

// The reader does what pg_dump does, and comes after the drop has looked for the table's users.
func TestADumpThatBeginsDuringAConcurrentDrop(t *testing.T) {
	s, other, dump := begin(t), open(t, 1), open(t, 1)
	s.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')", "CREATE INDEX i ON built (k)")
	other.RunEach("SELECT FROM built", "BEGIN ISOLATION LEVEL READ COMMITTED", fmt.Sprintf("INSERT INTO built VALUES (%d)", s.keyOn(0)))
	first := onShard(t, cluster, 0)
	dropped := s.Start("DROP INDEX CONCURRENTLY i")
	first.Await("t", "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND query LIKE '%%pg_sleep(0.05)'")
	dump.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY", "SELECT count(*) FROM pg_class", "LOCK built IN ACCESS SHARE MODE")
	other.Run("ROLLBACK")
	first.Await("0", "SELECT count(*) FROM pg_class WHERE oid = to_regclass('%s.i')", schemaOf(t))
	definition := dump.Run("SELECT pg_get_indexdef(indexrelid) FROM pg_index WHERE indrelid = 'built'::regclass AND indisvalid")
	dump.Run("COMMIT")
	_, err := dropped()
	testcluster.Check(t, err)
	if want := "CREATE INDEX i ON " + schemaOf(t) + ".built USING btree (k)"; definition != want {
		t.Errorf("the dump would have %q, not %q", definition, want)
	}
}
