package schema_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL stops at the check, with 23514.
func TestABlockWithTwoFaults(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')", fmt.Sprintf("INSERT INTO t VALUES (%d)", s.keyOn(1)))
	_, err := s.Try(inBlock("ALTER TABLE t ADD CHECK (k IS NULL)", "ALTER TABLE t DROP missing"))
	testcluster.KnownBug(t, "block-reports-later-error", testcluster.SQLState(err) == "42703")
}

func TestUnrelatedDDLBetweenAStatementsSteps(t *testing.T) {
	s := withRowsToMove(t)
	s.Run("CREATE VIEW unrelated AS SELECT 1")
	err := s.moveRowsAround("DROP VIEW unrelated")
	testcluster.KnownBug(t, "unrelated-ddl-restarts-statement", testcluster.SQLState(err) == "40001")
}

// PostgreSQL gives 21000 where whole rows are equal.
func TestAConcurrentRefreshWithEqualRows(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')", "CREATE MATERIALIZED VIEW m AS TABLE t", "CREATE UNIQUE INDEX ON m (k)", "INSERT INTO t VALUES (1), (1)")
	_, err := s.Try("REFRESH MATERIALIZED VIEW CONCURRENTLY m")
	testcluster.KnownBug(t, "refresh-calls-equal-rows-a-violation", testcluster.SQLState(err) == "23505")
}
