package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// withOrders returns two sessions, on different gateways, and a distributed table t with 20 rows.
func withOrders(t *testing.T) (s, other session) {
	s = begin(t)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY, v int)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 20), 0")
	return s, open(t, 1)
}

func TestATemporaryTableOutlastsOthersDDL(t *testing.T) {
	s, other := withOrders(t)
	other.Run("CREATE TABLE scratch (n int)")
	for level, statements := range map[string][]string{
		"READ COMMITTED": {
			"CREATE TEMP TABLE undone (k int)", "ROLLBACK TO a", "INSERT INTO staging SELECT k FROM t WHERE k <= 10", "SET LOCAL work_mem = '5432kB'",
			"CREATE INDEX ON staging (k)", "CREATE TEMP TABLE more ON COMMIT DROP AS TABLE staging", "UPDATE t SET v = v + 1 FROM more WHERE more.k = t.k", "COMMIT",
		},
		"REPEATABLE READ": {"ROLLBACK TO a", "SET LOCAL work_mem = '5433kB'", "UPDATE t SET v = v + 1 WHERE k <= 10", "COMMIT"},
	} {
		s.RunEach("BEGIN ISOLATION LEVEL "+level, "CREATE TEMP TABLE staging (k int) ON COMMIT DROP", "SAVEPOINT a", "UPDATE t SET v = v + 100 WHERE k = 1")
		for _, sql := range append([]string{"UPDATE t SET v = v + 100 WHERE k = 1"}, statements...) {
			other.Run("TRUNCATE scratch; CREATE TABLE unrelated (n int); DROP TABLE unrelated")
			s.Run("%s", sql)
		}
	}
	other.Want("20", "SELECT sum(v) FROM t")
}

func TestOthersDDLIsHeededBesideATemporaryTable(t *testing.T) {
	s, other := withOrders(t)
	const staging = "CREATE TEMP TABLE staging (k int) ON COMMIT DROP"
	s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", staging, "SAVEPOINT a")
	other.RunEach("CREATE TABLE later AS TABLE t", "SELECT create_distributed_table('later', 'k')")
	s.Want("20", "SELECT count(*) FROM later")
	s.Run("ROLLBACK TO a")
	s.Want("20", "SELECT count(*) FROM later")
	s.Run("COMMIT")

	// The old snapshot would see no rows in the new storage.
	s.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM t", staging)
	other.Run("ALTER TABLE later ALTER v TYPE bigint")
	s.Fails("40001", "SELECT count(*) FROM later")
	s.Run("ROLLBACK")

	s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", staging)
	other.RunEach("CREATE TABLE staging (k int)", "SELECT create_distributed_table('staging', 'k')")
	s.Fails("40001", "INSERT INTO staging SELECT k FROM t")
	s.Run("ROLLBACK")
}

// The default must not count shard 0's rows alone. PostgreSQL gives 20.
func TestAFunctionChangesBesideATemporaryTable(t *testing.T) {
	s, other := withOrders(t)
	s.RunEach("CREATE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE RETURN 0",
		"BEGIN ISOLATION LEVEL READ COMMITTED", "CREATE TEMP TABLE totals (n bigint DEFAULT total()) ON COMMIT DROP")
	other.Run("CREATE OR REPLACE FUNCTION total() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM t)")
	_, err := s.Try("INSERT INTO totals DEFAULT VALUES")
	testcluster.KnownBug(t, "changed-code-ends-temporary-table", testcluster.SQLState(err) == "40001")
	s.Run("ROLLBACK")
}

func TestAnUnrelatedCommitBetweenUsesOfATemporaryTable(t *testing.T) {
	s, other := withOrders(t)
	s.RunEach("CREATE TABLE scratch (n int)", "BEGIN ISOLATION LEVEL REPEATABLE READ", "CREATE TEMP TABLE staging (k int) ON COMMIT DROP", "INSERT INTO staging SELECT k FROM t")
	other.Run("INSERT INTO scratch VALUES (1)")
	_, err := s.Try("UPDATE t SET v = 1 FROM staging WHERE staging.k = t.k")
	testcluster.KnownBug(t, "temporary-table-counts-as-every-table", testcluster.SQLState(err) == "40001")
	s.Run("ROLLBACK")
}
