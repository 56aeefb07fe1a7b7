package schema_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// onShard opens a session on a shard's own PostgreSQL.
func onShard(t *testing.T, c *testcluster.Cluster, shard int) testcluster.Session {
	return testcluster.Dial(t, c.SocketDSN(c.Primary(t, shard)))
}

const indexesOf = "SELECT string_agg(relname || ' ' || indisvalid, ', ' ORDER BY relname) FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = '%s'::regclass"

const waitingBuilds = "SELECT count(*) FROM pg_stat_progress_create_index WHERE phase LIKE 'waiting%%' AND relid = '%s'::regclass"

func TestTwoSessionsBuildOneIndex(t *testing.T) {
	a, b, c := begin(t), open(t, 1), open(t, 1)
	a.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')")
	table, obstacle := schemaOf(t)+".built", onShard(t, cluster, 1)
	obstacle.Run("BEGIN; LOCK %s IN ROW EXCLUSIVE MODE", table)
	first := a.Start("CREATE UNIQUE INDEX CONCURRENTLY once ON built (k)")
	onShard(t, cluster, 1).Await("1", waitingBuilds, table)
	second := b.Start("CREATE UNIQUE INDEX CONCURRENTLY once ON built (k)")
	c.Run("SET lock_timeout = '1s'")
	c.Fails("55P03", "CREATE UNIQUE INDEX CONCURRENTLY IF NOT EXISTS once ON built (k)")
	obstacle.Run("ROLLBACK")
	_, err := first()
	testcluster.Check(t, err)
	_, err = second()
	testcluster.WantError(t, err, "42P07")
	for shard := range cluster.Shards() {
		onShard(t, cluster, shard).Want("once true", indexesOf, table)
	}
}

func TestAFailedBuildNamesItsIndex(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')", fmt.Sprintf("INSERT INTO built VALUES (%d), (%[1]d)", s.keyOn(1)))
	_, err := s.Try("CREATE UNIQUE INDEX CONCURRENTLY once ON built (k)")
	if e := testcluster.WantError(t, err, "23505"); e.Message != `could not create unique index "once"` || e.ConstraintName != "once" {
		t.Errorf("got %+v", e)
	}
	s.Fails("42P01", "CREATE INDEX CONCURRENTLY ON missing (k)")
}

func TestADeadGatewaysIndexIsDropped(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2})
	s, obstacle := session{c.Session(t, 0)}, onShard(t, c, 1)
	s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')")
	obstacle.Run("BEGIN; LOCK public.t IN ROW EXCLUSIVE MODE")
	built := c.Session(t, 1).Start("CREATE UNIQUE INDEX CONCURRENTLY once ON t (k)")
	onShard(t, c, 1).Await("1", waitingBuilds, "public.t")
	testcluster.Check(t, c.Signal("gateway-1", syscall.SIGKILL))
	if _, err := built(); err == nil {
		t.Fatal("the build outlived its gateway")
	}
	obstacle.Run("ROLLBACK")
	s.Run("CREATE UNIQUE INDEX IF NOT EXISTS once ON t (k)")
	for shard := range 2 {
		s.Fails("23505", fmt.Sprintf("INSERT INTO t VALUES (%d), (%[1]d)", s.keyOn(shard)))
		onShard(t, c, shard).Await("once true", indexesOf, "public.t")
	}
}

func TestAFailedReindexLeavesNothingThatOutlastsItsIndex(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')")
	table, obstacle := schemaOf(t)+".built", onShard(t, cluster, 1)
	for _, drop := range []string{"DROP INDEX once", "DROP INDEX CONCURRENTLY once"} {
		s.Run("CREATE UNIQUE INDEX once ON built (k)")
		obstacle.Run("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE %s", table)
		rebuilt := s.Start("REINDEX INDEX CONCURRENTLY once")
		onShard(t, cluster, 1).Await("1", waitingBuilds+" AND phase = 'waiting for old snapshots'", table)
		testcluster.Check(t, s.PgConn().CancelRequest(t.Context()))
		_, err := rebuilt()
		testcluster.WantError(t, err, "57014")
		obstacle.Run("ROLLBACK")
		s.RunEach(drop, fmt.Sprintf("INSERT INTO built VALUES (%d), (%[1]d)", s.keyOn(1)), "DELETE FROM built")
	}
}

func TestABuildThatLosesAShardIsDroppedOnTheRest(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 3})
	s, obstacle := session{c.Session(t, 0)}, onShard(t, c, 2)
	s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')", "SET sluice.retry_timeout = '1ms'")
	obstacle.Run("BEGIN; LOCK public.t IN ROW EXCLUSIVE MODE")
	built := s.Start("CREATE UNIQUE INDEX CONCURRENTLY once ON t (k)")
	onShard(t, c, 1).Await("1", "SELECT count(*) FROM pg_index WHERE indrelid = 'public.t'::regclass AND indisvalid")
	testcluster.Check(t, c.Kill("shard-1-a"))
	obstacle.Run("ROLLBACK")
	_, err := built()
	testcluster.WantError(t, err, "40001")
	for _, shard := range []int{0, 2} {
		onShard(t, c, shard).Want("", indexesOf, "public.t")
	}
	c.Heal(t)
	onShard(t, c, 1).Await("", indexesOf, "public.t")
}

func TestNoTableCopiesAnIndexThatIsBeingBuilt(t *testing.T) {
	s, other := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')")
	table, obstacle := schemaOf(t)+".built", onShard(t, cluster, 0)
	obstacle.Run("BEGIN; LOCK %s IN ROW EXCLUSIVE MODE", table)
	built := s.Start("CREATE UNIQUE INDEX CONCURRENTLY ON built (k)")
	onShard(t, cluster, 0).Await("1", waitingBuilds, table)
	const like = "CREATE TABLE alike (LIKE built INCLUDING ALL)"
	other.RunEach("SET sluice.retry_timeout = '1ms'", "CREATE TABLE bare (LIKE built)")
	other.Fails("40001", like)
	obstacle.Run("ROLLBACK")
	_, err := built()
	testcluster.Check(t, err)
	other.RunEach("RESET sluice.retry_timeout", like)
	onShard(t, cluster, 1).Want("alike_k_idx true", indexesOf, schemaOf(t)+".alike")
}

func TestAConcurrentIndexGetsTheNameThatAnyOtherWould(t *testing.T) {
	s, long := begin(t), strings.Repeat("é", 25)
	s.RunEach("CREATE TABLE "+long+" (k int, v text, "+long+" int)", "CREATE TABLE words (LIKE "+long+")")
	const names = "SELECT indexname FROM pg_indexes WHERE schemaname = current_schema ORDER BY 1"
	definitions := []string{"words (lower(v))", "words (lower(v))", "words ((k + 1), (k + 2), k, k) INCLUDE (v)", "words ((v::int), ((k + 1)::text))", long + " (k, " + long + ")", long + " (k, " + long + ")"}
	s.Run("BEGIN; CREATE INDEX ON " + strings.Join(definitions, "; CREATE INDEX ON "))
	want := s.Run(names + "; ROLLBACK")
	for _, definition := range definitions {
		s.Run("CREATE INDEX CONCURRENTLY ON " + definition)
	}
	s.Want(want, names)
}

func TestAConcurrentDropOfAnIndexThatIsJustBeingMade(t *testing.T) {
	s, other := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE built (k int PRIMARY KEY)", "SELECT create_distributed_table('built', 'k')", "BEGIN", "CREATE UNIQUE INDEX once ON built (k)")
	id := other.ID()
	dropped := other.Start("DROP INDEX CONCURRENTLY IF EXISTS once")
	open(t, 1).AwaitBlocked(id)
	s.Run("COMMIT")
	_, err := dropped()
	testcluster.Check(t, err)
	for shard := range cluster.Shards() {
		onShard(t, cluster, shard).Want("built_pkey true", indexesOf, schemaOf(t)+".built")
	}
	s.RunEach("CREATE TABLE parted (k int) PARTITION BY LIST (k)", "CREATE INDEX whole ON parted (k)", "CREATE INDEX one ON built (k)")
	s.Want("DROP INDEX", "DROP INDEX CONCURRENTLY IF EXISTS once")
	s.Fails("42704", "DROP INDEX CONCURRENTLY once")
	s.Fails("42809", "DROP INDEX CONCURRENTLY built")
	s.Fails("2BP01", "DROP INDEX CONCURRENTLY built_pkey")
	for _, names := range []string{"whole", "one CASCADE", "IF EXISTS once, one"} {
		if _, err := s.Try("DROP INDEX CONCURRENTLY " + names); testcluster.SQLState(err) != "0A000" {
			t.Errorf("%s: %v", names, err)
		}
	}
}

func TestNoTableCopiesWhatAnotherShardIsRebuilding(t *testing.T) {
	s, other := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE built (k int PRIMARY KEY, v int)", "SELECT create_distributed_table('built', 'k')", "CREATE UNIQUE INDEX once ON built (k, v)")
	table := schemaOf(t) + ".built"
	other.Run("SET sluice.retry_timeout = '1ms'")
	for _, shard := range []int{1, 0} {
		obstacle := onShard(t, cluster, shard)
		obstacle.Run("BEGIN; LOCK %s IN ROW EXCLUSIVE MODE", table)
		rebuilt := onShard(t, cluster, shard).Start("REINDEX TABLE CONCURRENTLY %s", table) // as if the others had finished
		onShard(t, cluster, shard).Await("1", waitingBuilds, table)
		for _, partitions := range []string{"", "PARTITION BY HASH (k)"} {
			other.Run("CREATE TABLE alike (LIKE built INCLUDING ALL) %s; SELECT create_distributed_table('alike', 'k')", partitions)
			for shard := range cluster.Shards() {
				onShard(t, cluster, shard).Want("alike_k_v_idx true, alike_pkey true", indexesOf, schemaOf(t)+".alike")
			}
			other.Run("DROP TABLE alike")
		}
		obstacle.Run("ROLLBACK")
		_, err := rebuilt()
		testcluster.Check(t, err)
	}
}

func TestCopiedIndexesHaveTheSameNamesEverywhere(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE built (k int, v int)", "SELECT create_distributed_table('built', 'k')", "CREATE UNIQUE INDEX strict ON built (k, v)", "CREATE INDEX loose ON built (k, v)",
		"ALTER TABLE built ADD CONSTRAINT elder UNIQUE (k) WITH (fillfactor = 50), ADD CONSTRAINT younger UNIQUE (k) DEFERRABLE")
	// As if the statements had failed on the other shards.
	onShard(t, cluster, 0).RunEach("REINDEX INDEX CONCURRENTLY "+schemaOf(t)+".strict", "REINDEX INDEX CONCURRENTLY "+schemaOf(t)+".elder")
	s.Run("CREATE TABLE alike (LIKE built INCLUDING ALL); SELECT create_distributed_table('alike', 'k')")
	s.Run("DROP INDEX alike_k_v_idx1; ALTER TABLE alike DROP CONSTRAINT alike_k_key")
	for shard := range cluster.Shards() {
		s.Want("INSERT 0 1", "INSERT INTO alike VALUES (%d, 0), (%[1]d, 1) ON CONFLICT (k) DO NOTHING", s.keyOn(shard))
	}
	s.Run("ALTER TABLE alike DROP CONSTRAINT alike_k_key1")
	for shard := range cluster.Shards() {
		s.Want("INSERT 0 1", "INSERT INTO alike VALUES (%d, 0) ON CONFLICT DO NOTHING", s.keyOn(shard))
	}
}

func TestACopyThatARebuildHasMadeValidGoes(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE built (k int)", "SELECT create_distributed_table('built', 'k')", "CREATE INDEX mine_ccnew ON built (k)")
	table := schemaOf(t) + ".built"
	for _, shard := range []int{1, 0} {
		for _, rebuild := range []string{"REINDEX TABLE built", "TRUNCATE built", "ALTER TABLE built ALTER k TYPE bigint", inBlock("ALTER TABLE built ALTER k TYPE int")} {
			s.Run("CREATE UNIQUE INDEX once ON built (k)")
			// As a failed REINDEX CONCURRENTLY leaves it.
			onShard(t, cluster, shard).Run(`BEGIN; SET LOCAL session_replication_role = replica; CREATE UNIQUE INDEX once_ccnew ON %s (k);
				SELECT sluice.set_validity('%s.once_ccnew'::regclass, false); COMMIT`, table, schemaOf(t))
			s.RunEach(rebuild, "DROP INDEX once")
			if shard == 0 { // its catalog shows the copy until the reaper comes
				onShard(t, cluster, 0).Await("mine_ccnew true", indexesOf, table)
			}
			onShard(t, cluster, shard).Want("mine_ccnew true", indexesOf, table)
		}
	}
}

func TestDDLThatWaitsForAConcurrentBuild(t *testing.T) {
	s, builder := begin(t), open(t, 1)
	table, obstacle, gap, first := schemaOf(t)+".built", onShard(t, cluster, 0), onShard(t, cluster, 0), onShard(t, cluster, 0)
	for _, ddl := range []string{"TRUNCATE built", "ALTER TABLE built ALTER v TYPE bigint", "ALTER TABLE built SET (fillfactor = 90)", "ALTER TABLE built ADD w int", "VACUUM FULL built"} {
		s.RunEach("CREATE TABLE built (k int, v int)", "SELECT create_distributed_table('built', 'k')")
		obstacle.Run("BEGIN; LOCK %s IN ROW EXCLUSIVE MODE", table)
		built := builder.Start("CREATE INDEX CONCURRENTLY i ON built (v)")
		first.Await("1", waitingBuilds, table)
		changed := s.Start(ddl)
		first.Await("1", "SELECT count(*) FROM pg_locks WHERE relation = '%s'::regclass AND NOT granted", table)
		// This holds the build between giving up the table and its commit.
		gap.Run("BEGIN; LOCK pg_seclabel IN SHARE MODE")
		obstacle.Run("ROLLBACK")
		first.Await("t", "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND relation = 'pg_seclabel'::regclass")
		time.Sleep(300 * time.Millisecond) // for the DDL to meet what the build has written, if it does
		gap.Run("ROLLBACK")
		for _, wait := range []func() (string, error){changed, built} {
			if _, err := wait(); err != nil && testcluster.SQLState(err) != "40001" { // if it had no time left for a silent retry
				t.Errorf("%s: %v", ddl, err)
			}
		}
		s.Run("DROP TABLE built")
	}
}

func TestAForeignKeyRestsOnOneIndexEverywhere(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE twinned (k int)", "SELECT create_distributed_table('twinned', 'k')", "CREATE UNIQUE INDEX elder ON twinned (k)", "CREATE UNIQUE INDEX younger ON twinned (k)",
		"CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')")
	// As if the statement had failed on the other shards.
	onShard(t, cluster, 0).Run("REINDEX INDEX CONCURRENTLY %s.elder", schemaOf(t))
	const add = "ALTER TABLE t ADD FOREIGN KEY (k) REFERENCES twinned (k)"
	for _, sql := range []string{add, inBlock(add), "CREATE TABLE referring (k int REFERENCES twinned (k)); SELECT create_distributed_table('referring', 'k')"} {
		s.Run(sql)
	}
	s.Fails("2BP01", "DROP INDEX younger")
	s.RunEach("DROP INDEX CONCURRENTLY elder", "REINDEX INDEX CONCURRENTLY younger")
	for shard := range cluster.Shards() {
		onShard(t, cluster, shard).Want("younger true", indexesOf, schemaOf(t)+".twinned")
		s.Fails("23503", fmt.Sprintf("INSERT INTO t VALUES (%d)", s.keyOn(shard)), fmt.Sprintf("INSERT INTO referring VALUES (%d)", s.keyOn(shard)))
	}
	s.Run("DROP INDEX younger CASCADE")
	s.Want("INSERT 0 50", "INSERT INTO t SELECT generate_series(1, 50)")
}

func TestAForeignKeyWhoseIndexesCompareDifferently(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE twinned (word text)", "SELECT create_reference_table('twinned')", "CREATE UNIQUE INDEX elder ON twinned (word)",
		"CREATE UNIQUE INDEX younger ON twinned (word text_pattern_ops)")
	onShard(t, cluster, 0).Run("REINDEX INDEX CONCURRENTLY %s.elder", schemaOf(t))
	const create = "CREATE TABLE referring (word text REFERENCES twinned (word))"
	s.refuses(create)
	s.RunEach("REINDEX INDEX CONCURRENTLY elder", create)
}

func TestAPartitionAttachesOneIndexEverywhere(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE parted (k int) PARTITION BY LIST (k)", "CREATE TABLE twinned (k int)", "SELECT create_distributed_table('parted', 'k'), create_distributed_table('twinned', 'k')",
		"CREATE UNIQUE INDEX elder ON twinned (k)", "CREATE UNIQUE INDEX younger ON twinned (k)")
	const attach, index = "ALTER TABLE parted ATTACH PARTITION twinned DEFAULT", "CREATE UNIQUE INDEX whole ON parted (k)"
	for _, steps := range [][2]string{{attach, index}, {index, attach}} {
		// As if the statement had failed on the other shards.
		onShard(t, cluster, 0).Run("REINDEX INDEX CONCURRENTLY %s.elder", schemaOf(t))
		s.Run(steps[0])
		s.refuses(steps[1])
		s.RunEach("REINDEX INDEX CONCURRENTLY elder", steps[1])
		s.RunEach("ALTER TABLE parted DETACH PARTITION twinned", "DROP INDEX whole", "REINDEX INDEX CONCURRENTLY younger")
	}
}

func TestAConcurrentIndexThatFixesTheTime(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int, at timestamptz, word text)", "SELECT create_distributed_table('t', 'k')", "CREATE INDEX CONCURRENTLY said ON t (k) WHERE word = 'now'")
	s.refuses("CREATE INDEX CONCURRENTLY ON t (k) WHERE at < 'now'")
	onShard(t, cluster, 1).Want("said true", indexesOf, schemaOf(t)+".t")
}
