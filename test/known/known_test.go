// Package known_test pins the open bugs that need only a little SQL. Where it can, a test first gets PostgreSQL's
// answer from the same tables while they are plain.
package known_test

import (
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{}) }

type session struct{ testcluster.Session }

// begin gives a session on a cluster that has only the given schema.
func begin(t *testing.T, schema string) session {
	s := session{cluster.Session(t, 0)}
	s.RunEach("DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC", schema)
	return s
}

// distribute spreads tables by their column k.
func (s session) distribute(tables ...string) {
	for _, table := range tables {
		s.Run("SELECT create_distributed_table('%s', 'k')", table)
	}
}

// outcome runs statements in a transaction that it rolls back, and returns their answer or their SQLSTATE.
func (s session) outcome(sql string) string {
	s.Run("BEGIN")
	defer s.Run("ROLLBACK")
	answer, err := s.Try(sql)
	if err != nil {
		return testcluster.SQLState(err)
	}
	return answer
}

// spread checks PostgreSQL's outcome, distributes the tables, and returns the outcome then.
func (s session) spread(sql, plain string, tables ...string) string {
	s.T.Helper()
	if got := s.outcome(sql); got != plain {
		s.T.Fatalf("on plain tables, %s\n got %q\nwant %q", sql, got, plain)
	}
	s.distribute(tables...)
	return s.outcome(sql)
}

// keyOn returns a shard key of the given shard.
func (s session) keyOn(shard int) int {
	return s.Int("SELECT min(k) FROM generate_series(1, 100) k WHERE sluice.shard_of(k) = %d", shard)
}

func TestARowThatCodeNeverFetches(t *testing.T) {
	s := begin(t, `CREATE TABLE items (k int); INSERT INTO items VALUES (1), (2), (3);
		CREATE FUNCTION first() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int;
			c CURSOR FOR SELECT 2 / (3 - k) FROM (SELECT k FROM items ORDER BY k OFFSET 0) sorted;
			BEGIN OPEN c; FETCH c INTO n; CLOSE c; RETURN n; END$$`)
	testcluster.KnownBug(t, "unfetched-rows-raise-errors", s.spread("SELECT first()", "1", "items") == "22012")
}

func TestEqualNoticesOfACascade(t *testing.T) {
	s := begin(t, `CREATE TABLE kinds (id int PRIMARY KEY); CREATE TABLE items (k int, kind int REFERENCES kinds ON DELETE CASCADE);
		CREATE FUNCTION say() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'gone'; RETURN OLD; END$$;
		CREATE FUNCTION "Say.too"() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE 'gone'; RETURN OLD; END$$;
		CREATE TRIGGER say AFTER DELETE ON kinds FOR EACH ROW EXECUTE FUNCTION say();
		SELECT create_reference_table('kinds'), create_distributed_table('items', 'k')`)
	notices, config := 0, s.Config()
	config.OnNotice = func(*pgconn.PgConn, *pgconn.Notice) { notices++ }
	conn, err := pgx.ConnectConfig(t.Context(), config)
	testcluster.Check(t, err)
	forThreeRows := func(timing, function string) int {
		s.Run("CREATE OR REPLACE TRIGGER say %s DELETE ON items FOR EACH ROW EXECUTE FUNCTION %s()", timing, function)
		s.Run("INSERT INTO kinds VALUES (1); INSERT INTO items VALUES (%d, 1), (%d, 1)", s.keyOn(0), s.keyOn(1))
		notices = 0
		testcluster.Session{Conn: conn, T: t}.Want("DELETE 1", "DELETE FROM kinds")
		return notices
	}
	for _, timing := range []string{"BEFORE", "AFTER"} {
		if got := forThreeRows(timing, `"Say.too"`); got != 3 {
			t.Errorf("%d notices came with a trigger %s DELETE", got, timing)
		}
	}
	testcluster.KnownBug(t, "cascade-drops-equal-notices", forThreeRows("AFTER", "say") == 2)
	testcluster.Check(t, conn.Close(t.Context()))
}

func TestATimeZoneWithSeconds(t *testing.T) {
	s := begin(t, "CREATE TABLE items (k int)")
	s.distribute("items")
	got := s.outcome("SET LOCAL TIME ZONE INTERVAL '-18:29:44'; INSERT INTO items VALUES (1), (2), (3)")
	testcluster.KnownBug(t, "time-zone-interval-loses-its-unit", got == "0A000")
}

func TestAClosedConstraintThatCodeSetsOnTwoShards(t *testing.T) {
	s := begin(t, `CREATE SCHEMA closed; CREATE TABLE closed.seats (k int CONSTRAINT taken UNIQUE INITIALLY DEFERRED);
		SELECT create_distributed_table('closed.seats', 'k');
		CREATE FUNCTION sit(key int) RETURNS void LANGUAGE sql SECURITY DEFINER
			AS 'INSERT INTO closed.seats VALUES (key); SET CONSTRAINTS closed.taken IMMEDIATE';
		CREATE ROLE guest; GRANT guest TO sluice`)
	defer s.RunEach("ROLLBACK", "DROP FUNCTION sit; DROP SCHEMA closed CASCADE; DROP ROLE guest")
	near, far := s.keyOn(0), s.keyOn(1)
	s.Run("BEGIN; SET LOCAL ROLE guest; SELECT sit(%d)", near)
	_, err := s.Try("SELECT sit(%d)", far)
	testcluster.KnownBug(t, "constraint-in-closed-schema", testcluster.SQLState(err) == "0A000")
}

func TestAParallelPlanThatReadsSessions(t *testing.T) {
	s := begin(t, `CREATE FUNCTION busy() RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE
		AS $$BEGIN RETURN (SELECT count(*) > 0 FROM pg_stat_activity); END$$`)
	force, version := "force_parallel_mode", s.Int("SHOW server_version_num")
	if version >= 160000 {
		force = "debug_parallel_query"
	}
	if s.Run("SET %s = on", force); version >= 170000 {
		s.Want("t", "SELECT busy()")
		return
	}
	testcluster.KnownBug(t, "parallel-worker-reads-activity", s.outcome("SELECT busy()") == "25000")
}

func TestALockOfAParentAfterAnUpdateOfItsChild(t *testing.T) {
	locker, other := begin(t, `CREATE TABLE parents (k int PRIMARY KEY); CREATE TABLE children (k int REFERENCES parents, n int);
		INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1, 0)`), cluster.Session(t, 0)
	locker.distribute("parents", "children")
	locker.Run("BEGIN; SELECT n FROM children")
	other.Run("UPDATE children SET n = 1")
	_, err := locker.Try("LOCK parents IN EXCLUSIVE MODE; SELECT n FROM children")
	testcluster.KnownBug(t, "lock-restarts-other-side-of-key", testcluster.SQLState(err) == "40001")
}

// PostgreSQL waits for the deletion's outcome.
func TestADeferredExclusionBesideAnOpenDeletion(t *testing.T) {
	deleter, other := begin(t, `CREATE TABLE bookings (k int, during int4range, EXCLUDE USING gist (during WITH &&) INITIALLY DEFERRED);
		INSERT INTO bookings VALUES (1, '[1,5)')`), cluster.Session(t, 0)
	deleter.distribute("bookings")
	deleter.Run("BEGIN; DELETE FROM bookings")
	_, err := other.Try("INSERT INTO bookings VALUES (2, '[2,6)')")
	testcluster.KnownBug(t, "deferred-exclusion-does-not-wait", testcluster.SQLState(err) == "23P01")
}

// PostgreSQL comes to the second parent only once it has the first.
func TestAChildThatWaitsForItsFirstParent(t *testing.T) {
	locker := begin(t, "CREATE TABLE parents (k int PRIMARY KEY); CREATE TABLE children (k int, a int REFERENCES parents, b int REFERENCES parents)")
	inserter, prober := cluster.Session(t, 0), cluster.Session(t, 0)
	locker.distribute("parents", "children")
	first, second := locker.keyOn(1), locker.keyOn(2)
	locker.Run("INSERT INTO parents VALUES (%d), (%d)", first, second)
	locker.Run("BEGIN; SELECT FROM parents WHERE k = %d FOR UPDATE", first)
	inserted := inserter.Start("INSERT INTO children VALUES (%d, %d, %d)", locker.keyOn(0), first, second)
	var taken bool
	for end := time.Now().Add(testcluster.Patience); !taken && time.Now().Before(end); {
		taken = prober.Run("SELECT k FROM parents WHERE k = %d FOR UPDATE SKIP LOCKED", second) == ""
	}
	locker.Run("ROLLBACK")
	_, err := inserted()
	testcluster.Check(t, err)
	testcluster.KnownBug(t, "parents-are-locked-at-once", taken)
}

func TestStatementsDuringASplitsDeletion(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, Splits: 1})
	s := session{c.Session(t, 0)}
	const replace = "CREATE OR REPLACE FUNCTION fold(a text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT lower(a)'"
	const count = "SELECT count(*) FROM shown aliased (k, k)"
	s.RunEach(replace, `CREATE TABLE items (k int, name text); CREATE UNIQUE INDEX ON items (fold(name)); CREATE VIEW shown AS TABLE items;
		SELECT create_distributed_table('items', 'k'); INSERT INTO items SELECT k, k FROM generate_series(1, 20) k`)
	s.Want("20", count)
	defer c.SplitAndHold(t, 1)()
	testcluster.KnownBug(t, "alias-hides-key-in-split", s.outcome(count) == "42702")
	testcluster.KnownBug(t, "key-function-in-split", s.outcome(strings.Replace(replace, "lower", "upper", 1)) == "0A000")
}
