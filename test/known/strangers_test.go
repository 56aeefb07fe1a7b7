package known_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// restartsBesideAStranger reports whether a transaction that opens so gets 40001 for a scan of a table that it has written,
// while another session changes other rows of it.
func restartsBesideAStranger(t *testing.T, opening ...string) bool {
	s := begin(t, `CREATE TABLE accounts (k int PRIMARY KEY, balance int); CREATE TABLE orders (k int PRIMARY KEY, buyer int, n int);
		INSERT INTO accounts SELECT generate_series(1, 40), 0; INSERT INTO orders SELECT k, 0, 0 FROM accounts`)
	s.distribute("accounts", "orders")
	own := s.keyOn(0)
	s.Run("SELECT sluice.set_additive('accounts', 'balance', true); UPDATE orders SET buyer = 1 WHERE k = %d", own)
	stranger := cluster.Session(t, 1)
	s.Run("BEGIN")
	defer s.Run("ROLLBACK")
	for _, sql := range append(opening, "UPDATE orders SET n = n + 1 WHERE k = %d") {
		s.Run(sql, own)
		stranger.Run("UPDATE orders SET n = n + 1 WHERE buyer = 0")
	}
	_, err := s.Try("SELECT sum(n) FROM orders WHERE buyer = 1")
	return testcluster.SQLState(err) == "40001"
}

func TestAScanAfterAnAdvisoryLockInASavepoint(t *testing.T) {
	if restartsBesideAStranger(t, "SELECT pg_advisory_xact_lock(%d)") {
		t.Error("it restarts without the savepoint too")
	}
	testcluster.KnownBug(t, "lock-in-savepoint-restarts-scan", restartsBesideAStranger(t, "SAVEPOINT s; SELECT pg_advisory_xact_lock(%d)"))
}

func TestAScanAfterAnAddition(t *testing.T) {
	testcluster.KnownBug(t, "addition-restarts-scan", restartsBesideAStranger(t, "UPDATE accounts SET balance = balance + 5 WHERE k = %d"))
}

func TestADeadlockOfASessionLockAndANewStatement(t *testing.T) {
	reader, locker := begin(t, "CREATE TABLE rarely_read (k int)"), cluster.Session(t, 1)
	reader.RunEach("SELECT pg_advisory_lock(31)", "BEGIN", "SET LOCAL statement_timeout = '4s'")
	locker.RunEach("BEGIN", "LOCK rarely_read")
	id := locker.ID()
	locked := locker.Start("SELECT pg_advisory_xact_lock(31)")
	cluster.Session(t, 1).AwaitBlocked(id)
	_, err := reader.PgConn().Prepare(t.Context(), "", "TABLE rarely_read", nil)
	reader.RunEach("ROLLBACK", "SELECT pg_advisory_unlock(31)")
	_, lockErr := locked()
	locker.Run("ROLLBACK")
	testcluster.KnownBug(t, "description-hides-deadlock", testcluster.SQLState(err) == "57014" && lockErr == nil)
}
