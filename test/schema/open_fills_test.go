package schema_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestACheckBesideANewColumnMergesWithAPartitions(t *testing.T) {
	s := begin(t)
	const past = "ADD CONSTRAINT past CHECK (d <= CURRENT_DATE)"
	s.RunEach("CREATE TABLE t (k int, d date) PARTITION BY RANGE (k)", "CREATE TABLE t1 PARTITION OF t DEFAULT",
		"SELECT create_distributed_table('t', 'k')", "ALTER TABLE t1 "+past,
		"BEGIN", "ALTER TABLE t ADD seen date DEFAULT '2020-01-01', "+past, "ROLLBACK")
	_, err := s.Try("ALTER TABLE t ADD seen date DEFAULT CURRENT_DATE, " + past)
	s.Run("DROP TABLE t")
	testcluster.KnownBug(t, "check-beside-new-column-does-not-merge", testcluster.SQLState(err) == "42710")
}

func TestANewColumnWithTheTransactionsIDBesideNextval(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY)", "SELECT create_distributed_table('t', 'k')",
		"INSERT INTO t SELECT generate_series(1, 100)", "CREATE SEQUENCE q")
	s.refuses("ALTER TABLE t ADD alone text DEFAULT txid_current()")
	// The shards' IDs may agree by chance, but not both before and after one of them has used some more.
	for _, column := range []string{"a", "b"} {
		s.Run(fmt.Sprintf("ALTER TABLE t ADD %s text DEFAULT txid_current() || '-' || nextval('q')", column))
		for range 20 {
			s.Run("UPDATE t SET a = a WHERE k = 1")
		}
	}
	pairs := s.Int("SELECT count(*) FROM (SELECT DISTINCT split_part(a, '-', 1), split_part(b, '-', 1) FROM t) ids")
	s.RunEach("DROP TABLE t", "DROP SEQUENCE q")
	testcluster.KnownBug(t, "added-column-keeps-shards-values", pairs > 1)
}
