package schema_test

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// withOrders returns two sessions, on different gateways, and a distributed table t with 20 rows.
func withOrders(t *testing.T) (s, other session) {
	s = begin(t)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY, v int)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 20), 0")
	return s, open(t, 1)
}

// Shards know tables by their OIDs modulo 61. In a cluster of its own, those of t and bystander are neighbours and so differ.
func TestATemporaryTableOutlastsOthersDDL(t *testing.T) {
	own := testcluster.Start(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 2})
	s, other := own.Session(t, 0), own.Session(t, 1)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY, v int)", "CREATE TABLE bystander (n int)",
		"SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 20), 0")
	for level, statements := range map[string][]string{
		"READ COMMITTED": {
			"CREATE TEMP TABLE never_staged (k int)", "ROLLBACK TO a", "INSERT INTO staged_keys SELECT k FROM t WHERE k <= 10", "SET LOCAL work_mem = '5432kB'",
			"CREATE INDEX ON staged_keys (k)", "CREATE TEMP TABLE more_staged ON COMMIT DROP AS TABLE staged_keys", "UPDATE t SET v = v + 1 FROM more_staged WHERE more_staged.k = t.k", "COMMIT",
		},
		"REPEATABLE READ": {"ROLLBACK TO a", "SET LOCAL work_mem = '5433kB'", "UPDATE t SET v = v + 1 WHERE k <= 10", "COMMIT"},
	} {
		s.RunEach("BEGIN ISOLATION LEVEL "+level, "CREATE TEMP TABLE staged_keys (k int) ON COMMIT DROP", "SAVEPOINT a", "UPDATE t SET v = v + 100 WHERE k = 1")
		for _, sql := range append([]string{"UPDATE t SET v = v + 100 WHERE k = 1"}, statements...) {
			other.Run("TRUNCATE bystander; ALTER TABLE bystander ADD m int; ALTER TABLE bystander DROP m")
			s.Run("%s", sql)
		}
	}
	other.Want("20", "SELECT sum(v) FROM t")
}

func TestOthersDDLIsHeededBesideATemporaryTable(t *testing.T) {
	s, other := withOrders(t)
	const staging = "CREATE TEMP TABLE namesake (k int) ON COMMIT DROP"
	s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", staging, "SAVEPOINT a")
	other.RunEach("CREATE TABLE latecomer AS TABLE t", "SELECT create_distributed_table('latecomer', 'k')")
	s.Want("20", "SELECT count(*) FROM latecomer")
	s.Run("ROLLBACK TO a")
	s.Want("20", "SELECT count(*) FROM latecomer")
	s.Run("COMMIT")

	// The old snapshot would see no rows in the new storage.
	s.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM t", staging)
	other.Run("ALTER TABLE latecomer ALTER v TYPE bigint")
	s.Fails("40001", "SELECT count(*) FROM latecomer")
	s.Run("ROLLBACK")

	s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", staging)
	other.RunEach("CREATE TABLE namesake (k int)", "SELECT create_distributed_table('namesake', 'k')")
	s.Fails("40001", "INSERT INTO namesake SELECT k FROM t")
	s.Run("ROLLBACK")
}

// The default must not count shard 0's rows alone. PostgreSQL gives 20.
func TestAFunctionChangesBesideATemporaryTable(t *testing.T) {
	s, other := withOrders(t)
	s.RunEach("CREATE FUNCTION rows_so_far() RETURNS bigint LANGUAGE sql STABLE RETURN 0",
		"BEGIN ISOLATION LEVEL READ COMMITTED", "CREATE TEMP TABLE staged_totals (n bigint DEFAULT rows_so_far()) ON COMMIT DROP")
	other.Run("CREATE OR REPLACE FUNCTION rows_so_far() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM t)")
	_, err := s.Try("INSERT INTO staged_totals DEFAULT VALUES")
	testcluster.KnownBug(t, "changed-code-ends-temporary-table", testcluster.SQLState(err) == "40001")
	s.Run("ROLLBACK")
}

// Between any two of its statements, others write and lock rows, use temporary tables of their own, and change the schema.
func TestOthersCommitsBetweenUsesOfATemporaryTable(t *testing.T) {
	own := testcluster.Start(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 2})
	s, other := own.Session(t, 0), own.Session(t, 1)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY, v int)", "CREATE TABLE busy (k int PRIMARY KEY, v int)", "CREATE TABLE bystander (n int)",
		"SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 20), 0",
		"SELECT create_distributed_table('busy', 'k')", "INSERT INTO busy SELECT generate_series(1, 20), 0")
	s.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT FROM t")
	for _, step := range [][2]string{
		{"CREATE TEMP TABLE staging (id serial, k int CHECK (k > 0), at timestamptz DEFAULT now()) ON COMMIT DROP"},
		{"INSERT INTO staging (k) SELECT k FROM busy WHERE v = 0"},
		{"CREATE INDEX ON staging (k)"},
		{"ALTER TABLE staging ADD PRIMARY KEY (id)"},
		{"ANALYZE staging"},
		{"CREATE TEMP TABLE totals ON COMMIT DROP AS SELECT sum(v) AS n FROM busy"},
		{"DELETE FROM staging WHERE k > 10"},
		{"UPDATE t SET v = 1 FROM staging WHERE staging.k = t.k"},
		{"SELECT count(*), sum(v), (TABLE totals) FROM staging JOIN busy USING (k)", "10|0|0"},
		{"DROP TABLE totals"},
		{"SELECT sum(v) FROM busy", "0"},
		{"COMMIT"},
	} {
		if step[1] == "" {
			s.Run("%s", step[0])
		} else {
			s.Want(step[1], "%s", step[0])
		}
		other.RunEach("INSERT INTO bystander VALUES (1)", "UPDATE busy SET v = v + 1", "SELECT FROM busy FOR UPDATE", "TRUNCATE bystander",
			"BEGIN", "CREATE TEMP TABLE staging ON COMMIT DROP AS TABLE busy", "UPDATE busy SET v = busy.v + 1 FROM staging WHERE staging.k = busy.k", "COMMIT")
	}
	other.Want("10", "SELECT sum(v) FROM t")
}

// Like any that starts with DDL, the transaction has no snapshot until it reads.
func TestATransactionThatStartsWithATemporaryTable(t *testing.T) {
	own := testcluster.Start(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 2})
	s, other := own.Session(t, 0), own.Session(t, 1)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY, v int)", "CREATE TABLE stock (n int)", "CREATE TABLE bystander (n int)",
		"SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 20), 0", "INSERT INTO stock VALUES (0)")
	for _, steps := range [][3]string{
		{"LOCK stock", "UPDATE stock SET n = 1", "TABLE stock"},
		{"INSERT INTO staging VALUES (1)", "UPDATE stock SET n = 2", "UPDATE stock SET n = n + k FROM staging"},
		{"INSERT INTO staging SELECT k FROM t", "INSERT INTO bystander VALUES (1)", "UPDATE t SET v = 1 FROM staging WHERE staging.k = t.k"},
	} {
		s.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ", "CREATE TEMP TABLE staging (k int) ON COMMIT DROP")
		other.Run("%s", steps[1])
		s.Run("%s", steps[0])
		if steps[0] != "LOCK stock" {
			other.Run("%s", steps[1])
		}
		s.RunEach(steps[2], "COMMIT")
	}
	other.Want("3|20", "SELECT (TABLE stock), sum(v) FROM t")

	s.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ", "CREATE TEMP TABLE staging (k int) ON COMMIT DROP", "TABLE stock")
	other.Run("UPDATE stock SET n = 4")
	_, err := s.Try("TABLE stock")
	testcluster.KnownBug(t, "temporary-table-first-restarts-reread", testcluster.SQLState(err) == "40001")
	s.Run("ROLLBACK")
}

// Such a default must count as a read of its table, or the second value would be of a later state than the first.
func TestATemporaryTablesDefaultReadsTheSnapshot(t *testing.T) {
	s, other := withOrders(t)
	s.RunEach("CREATE TABLE tally (n int)", "INSERT INTO tally VALUES (1)", "CREATE FUNCTION tallied() RETURNS int LANGUAGE sql STABLE RETURN (TABLE tally)",
		"BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT FROM t", "CREATE TEMP TABLE tallies (n int DEFAULT tallied()) ON COMMIT DROP", "INSERT INTO tallies DEFAULT VALUES")
	other.Run("UPDATE tally SET n = 2")
	s.Run("INSERT INTO tallies DEFAULT VALUES")
	s.Want("2", "SELECT sum(n) FROM tallies")
	s.Run("COMMIT")
}

func TestAFunctionChangesBesideATemporaryTableWithoutCode(t *testing.T) {
	s, other := withOrders(t)
	s.RunEach("CREATE FUNCTION unused_count() RETURNS bigint LANGUAGE sql STABLE RETURN 0", "BEGIN ISOLATION LEVEL READ COMMITTED", "CREATE TEMP TABLE staged_ids (id serial) ON COMMIT DROP")
	other.Run("CREATE OR REPLACE FUNCTION unused_count() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM t)")
	s.Want("1", "INSERT INTO staged_ids DEFAULT VALUES RETURNING id")
	s.Run("COMMIT")
}

func TestDeferredKeysOfTemporaryTables(t *testing.T) {
	s := begin(t)
	for _, k := range []struct{ parents, want string }{{"(1, 1), (2, 2)", ""}, {"(2, 2)", "23503"}, {"(1, 1), (2, 1)", "23505"}} {
		for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
			s.RunEach("BEGIN ISOLATION LEVEL "+level, "CREATE TEMP TABLE staged_parents (k int PRIMARY KEY, n int UNIQUE INITIALLY DEFERRED) ON COMMIT DROP",
				`CREATE TEMP TABLE staged_children (k int CONSTRAINT "Its parent" REFERENCES staged_parents INITIALLY DEFERRED) ON COMMIT DROP`,
				"INSERT INTO staged_children VALUES (1)", "INSERT INTO staged_parents VALUES "+k.parents)
			if _, err := s.Try("COMMIT"); testcluster.SQLState(err) != k.want {
				t.Errorf("with the parents %s at %s: %v", k.parents, level, err)
			}
		}
	}
}

func TestLockOfATemporaryTable(t *testing.T) {
	s, other := withOrders(t)
	for _, lock := range []string{"LOCK staged_rows", "LOCK pg_temp.staged_rows IN SHARE MODE", "LOCK staged_rows, t", "LOCK t, ONLY staged_rows IN EXCLUSIVE MODE NOWAIT"} {
		s.RunEach("BEGIN", "CREATE TEMP TABLE staged_rows (k int) ON COMMIT DROP", lock, "INSERT INTO staged_rows SELECT k FROM t")
		_, err := other.Try("BEGIN; LOCK t IN ROW EXCLUSIVE MODE NOWAIT")
		if other.Run("ROLLBACK"); strings.Contains(lock, ",") != (testcluster.SQLState(err) == "55P03") {
			t.Errorf("beside %s, a lock of t got %v", lock, err)
		}
		s.Want("20", "SELECT count(*) FROM staged_rows")
		s.Run("COMMIT")
	}
	// It has no earlier holders, so the snapshot need not move.
	s.RunEach("BEGIN", "SELECT sum(v) FROM t", "CREATE TEMP TABLE staged_rows (k int) ON COMMIT DROP")
	other.Run("UPDATE t SET v = 1")
	s.RunEach("LOCK staged_rows IN SHARE MODE", "LOCK staged_rows")
	s.Want("0", "SELECT sum(v) FROM t")
	s.Run("COMMIT")
}

func TestATemporaryTableThatWasNotMadeLetsItsTransactionCommit(t *testing.T) {
	s, other := withOrders(t)
	for k := 1; k <= 6; k++ { // so that other shards than 0 would be the home
		s.Run("BEGIN; UPDATE t SET v = v + 1 WHERE k = %d; SAVEPOINT s", k)
		s.Fails("22P02", "CREATE TEMP TABLE never (n int DEFAULT 'one') ON COMMIT DROP")
		s.RunEach("ROLLBACK TO s", "UPDATE t SET v = v + 1", "COMMIT")
	}
	other.Want("126", "SELECT sum(v) FROM t")
}
