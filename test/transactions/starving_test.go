package transactions

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Two writers hand the row to each other, so every attempt of the migration waits for one that then changes it.
func TestMigrationThatEndsWithABusyRowWithoutAKey(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_busy (k int, n int); SELECT create_distributed_table('@t_busy', 'k'); INSERT INTO @t_busy VALUES (@1, 0)")
	const busy = "UPDATE @t_busy SET n = n + 1 WHERE k = @1"
	const holder = "BEGIN ISOLATION LEVEL READ COMMITTED; " + busy + "; SELECT pg_sleep(0.2)"
	defer s.beside(holder, holder, holder)()
	s.Await("t", s.names.Replace("SELECT n > 0 FROM @t_busy"))
	s.do("SET sluice.retry_timeout = '2s'")
	_, code := s.send("BEGIN; ALTER TABLE @t ADD c int; UPDATE @t SET c = n; " + busy + "; COMMIT")
	testcluster.KnownBug(t, "busy-row-starves-writer", code == "40001")
}

// The INSERT needs the statement's snapshot for its default alone, yet commits are held back on the table of the DELETE too.
func TestWriteInWithWaitsForARowThatLaterStepsDoNotRead(t *testing.T) {
	s := setUp(t, withTurns).withRate()
	s.do("CREATE TABLE @t_gone (id int, n int, rate int DEFAULT @t_rate()); SELECT create_distributed_table('@t_gone', 'id')")
	holder := s.another(1)
	holder.do("BEGIN;" + add(1, 5))
	s.do(readCommitted + "SELECT FROM @t")
	id := s.ID()
	var code string
	moved := start(func() { _, code = s.send("WITH d AS (DELETE FROM @t RETURNING *) INSERT INTO @t_gone (id, n) TABLE d") })
	s.another(1).AwaitBlocked(id)
	holder.do("COMMIT")
	moved()
	s.do("ROLLBACK")
	testcluster.KnownBug(t, "step-restarts-for-held-commit", code == "40001")
}
