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

func TestAnUnrelatedCommitBetweenUsesOfATemporaryTable(t *testing.T) {
	s, other := withOrders(t)
	s.RunEach("CREATE TABLE bystander (n int)", "BEGIN ISOLATION LEVEL REPEATABLE READ", "CREATE TEMP TABLE staging (k int) ON COMMIT DROP", "INSERT INTO staging SELECT k FROM t")
	other.Run("INSERT INTO bystander VALUES (1)")
	_, err := s.Try("UPDATE t SET v = 1 FROM staging WHERE staging.k = t.k")
	testcluster.KnownBug(t, "temporary-table-counts-as-every-table", testcluster.SQLState(err) == "40001")
	s.Run("ROLLBACK")
}
