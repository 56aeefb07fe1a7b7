package transactions

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const busyRow = "UPDATE @t_busy SET n = n + 1 WHERE k = @1"

// besideBusyRow has writers hand a row to each other, so that whoever waits for it finds it changed.
func (s *session) besideBusyRow() (stop func()) {
	s.do("CREATE TABLE @t_busy (k int, n int); SELECT create_distributed_table('@t_busy', 'k'); INSERT INTO @t_busy VALUES (@1, 0)")
	const holder = "BEGIN ISOLATION LEVEL READ COMMITTED; " + busyRow + "; SELECT pg_sleep(0.2)"
	stop = s.beside(holder, holder, holder)
	s.Await("t", s.names.Replace("SELECT n > 0 FROM @t_busy"))
	return stop
}

func TestMigrationThatEndsWithABusyRowWithoutAKey(t *testing.T) {
	s := setUp(t, withTurns)
	defer s.besideBusyRow()()
	s.want("BEGIN; ALTER TABLE @t ADD c int; UPDATE @t SET c = n; "+busyRow+"; COMMIT", "", "")
}

func TestWriterOfABusyRowWithoutAKey(t *testing.T) {
	s := setUp(t, withTurns)
	defer s.besideBusyRow()()
	s.do("SET sluice.retry_timeout = '2s'")
	s.want("BEGIN; UPDATE @t SET n = 1; "+busyRow+"; COMMIT", "", "")
	s.want("BEGIN; "+busyRow, "", "")
	s.do("COMMIT")
}

// The INSERT needs the statement's snapshot for its default alone, yet commits are held back on the table of the DELETE too.
// moveBehind moves the rows of @t at READ COMMITTED, and waits meanwhile for a holder that has run some SQL.
func (s *session) moveBehind(held string) (code string) {
	s.withRate().do("CREATE TABLE @t_gone (id int, n int, rate int DEFAULT @t_rate()); SELECT create_distributed_table('@t_gone', 'id')")
	holder := s.another(1)
	holder.do("BEGIN;" + held)
	s.do(readCommitted + "SELECT FROM @t")
	id := s.ID()
	moved := start(func() { _, code = s.send("WITH d AS (DELETE FROM @t RETURNING *) INSERT INTO @t_gone (id, n) TABLE d") })
	s.another(1).AwaitBlocked(id)
	holder.do("COMMIT")
	moved()
	return code
}

func TestWriteInWithWaitsForARowThatLaterStepsDoNotRead(t *testing.T) {
	s := setUp(t, withTurns)
	if code := s.moveBehind(add(1, 5)); code != "" {
		t.Fatalf("it got %s", code)
	}
	s.want("SELECT count(*), sum(n), sum(rate) FROM @t_gone; COMMIT", "3|5|0", "")
}

func TestWriteInWithWaitsForAWriterOfWhatLaterStepsRead(t *testing.T) {
	s := setUp(t, withTurns)
	code := s.moveBehind(add(1, 5) + "; UPDATE @t_rates SET rate = 1")
	if code == "" {
		s.want("SELECT sum(rate) FROM @t_gone", "0", "")
	}
	s.do("ROLLBACK")
	testcluster.KnownBug(t, "step-restarts-for-held-commit", code == "40001")
}
