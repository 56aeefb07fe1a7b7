package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAMigrationThatReadsNoRowBesideAnOldCheck(t *testing.T) {
	s, other := begin(t), open(t, 0)
	s.RunEach("CREATE TABLE kinds (id int PRIMARY KEY)", "SELECT create_reference_table('kinds')",
		"CREATE FUNCTION known_kind(k int) RETURNS bool STABLE LANGUAGE sql RETURN EXISTS (SELECT FROM kinds WHERE id = k)",
		"CREATE TABLE t (k int PRIMARY KEY, kind int CHECK (known_kind(kind)), note text)", "SELECT create_distributed_table('t', 'k')",
		"BEGIN", "SELECT count(*) FROM kinds")
	other.RunEach("INSERT INTO kinds VALUES (2)", "INSERT INTO t VALUES (1, 2)")
	_, err := s.Try("ALTER TABLE t ALTER note SET DEFAULT ''")
	s.RunEach("ROLLBACK", "DROP FUNCTION known_kind CASCADE")
	testcluster.KnownBug(t, "old-check-restarts-any-migration", testcluster.SQLState(err) == "40001")
}

// The last two statements are a dump's.
func TestADumpsPendingKeyOfAPartitionedTable(t *testing.T) {
	s := begin(t)
	if s.Int("SHOW server_version_num") >= 180000 {
		t.Skip("this PostgreSQL takes such a key as NOT VALID")
	}
	s.RunEach("CREATE TABLE p (a int PRIMARY KEY)", "CREATE TABLE t (k int, a int) PARTITION BY RANGE (k)", "SELECT create_distributed_table('t', 'k')",
		"SET check_function_bodies = false")
	_, err := s.Try("ALTER TABLE t ADD CONSTRAINT pending FOREIGN KEY (a) REFERENCES p (a)")
	s.Run("DROP TABLE t, p")
	testcluster.KnownBug(t, "dump-with-partitioned-pending-key-fails", testcluster.SQLState(err) == "42809")
}
