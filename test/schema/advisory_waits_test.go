package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestADeadlockOfSessionLocksEndsOneWait(t *testing.T) {
	a, b := begin(t), open(t, 1)
	a.RunEach("SET sluice.retry_timeout = '1s'", "SELECT pg_advisory_lock(201)")
	b.RunEach("SET sluice.retry_timeout = '1s'", "SELECT pg_advisory_lock(-2, 202)")
	errs := make(chan error, 2)
	for s, keys := range map[*testcluster.Session][2]string{&a.Session: {"201", "-2, 202"}, &b.Session: {"-2, 202", "201"}} {
		go func() {
			_, err := s.Try("SELECT pg_advisory_lock(%s)", keys[1])
			errs <- err
			if had, err := s.Try("SELECT pg_advisory_unlock(%s)", keys[0]); had != "t" {
				t.Errorf("the lock that it held before gave %q, %v", had, err)
			}
			errs <- nil
		}()
	}
	testcluster.WantError(t, <-errs, "40001")
	for range 3 {
		testcluster.Check(t, <-errs)
	}
}

func TestADeadlockOfASessionLockAndARowIsFound(t *testing.T) {
	a, b := begin(t), open(t, 0) // an age is the last tick that the gateway has seen
	a.RunEach("CREATE TABLE t AS SELECT generate_series(1, 8) k, 0 v", "SELECT create_distributed_table('t', 'k')",
		"SELECT pg_advisory_lock(203)", "BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT FROM t")
	b.RunEach("BEGIN", "UPDATE t SET v = 1")
	id := a.ID()
	update := a.Start("UPDATE t SET v = 2")
	open(t, 0).AwaitBlocked(id)
	b.Fails("40001", "SELECT pg_advisory_lock(203)") // it is the younger
	_, err := update()
	testcluster.Check(t, err)
	a.RunEach("COMMIT")
}

func TestASessionDoesNotWaitForItsOwnAdvisoryLock(t *testing.T) {
	s := begin(t)
	s.RunEach("SELECT pg_advisory_lock(204)")
	s.Fails("0A000", "SELECT pg_advisory_xact_lock(g) FROM generate_series(204, 204) g")
	s.RunEach("SELECT pg_advisory_unlock(204); SELECT pg_advisory_xact_lock(204)", "BEGIN", "SELECT pg_advisory_xact_lock(204)")
	s.Fails("0A000", "SELECT pg_advisory_lock(204)")
	s.RunEach("ROLLBACK", "BEGIN", "SELECT pg_advisory_xact_lock_shared(204)")
	open(t, 1).RunEach("SELECT pg_advisory_lock(-204)")
	s.Want("f", "SELECT pg_try_advisory_lock(-204)")
	s.Fails("0A000", "SELECT pg_try_advisory_lock(204)")
}

func TestATryOfASessionsOwnAdvisoryLockAtTheOtherLevel(t *testing.T) {
	s := begin(t)
	s.RunEach("SELECT pg_advisory_lock(205)")
	answer, err := s.Try("SELECT pg_try_advisory_xact_lock(g) FROM generate_series(205, 205) g")
	if answer != "t" && testcluster.SQLState(err) != "0A000" {
		t.Fatalf("it gave %q, %v", answer, err)
	}
	testcluster.KnownBug(t, "advisory-both-levels", err != nil)
}

func TestATryGivesFalseOnlyForAStrangersAdvisoryLock(t *testing.T) {
	s, other := begin(t), open(t, 1)
	s.RunEach(`CREATE FUNCTION tried(k int) RETURNS bool LANGUAGE plpgsql AS
		'BEGIN RETURN pg_try_advisory_xact_lock(k); EXCEPTION WHEN OTHERS THEN RETURN false; END'`,
		"CREATE VIEW trying AS SELECT pg_try_advisory_xact_lock(g) FROM generate_series(221, 221) g")
	other.RunEach("SELECT pg_advisory_lock(222)", "SELECT pg_advisory_lock_shared(223)")
	s.Want("f", "SELECT tried(222)")
	s.RunEach("SELECT pg_advisory_lock(221)", "SELECT pg_advisory_lock(-2, 21)", "SELECT pg_advisory_lock_shared(223)", "SELECT pg_advisory_lock_shared(224)")
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		for _, sql := range []string{
			"SELECT tried(221)", "SELECT tried(224)", "TABLE trying", "DO 'BEGIN PERFORM pg_try_advisory_xact_lock(221); END'",
			"SELECT 1, pg_try_advisory_xact_lock_shared(221)", "SELECT 1, pg_try_advisory_xact_lock(-2, 21)", "SELECT 1, pg_try_advisory_xact_lock_shared(-2, 21)",
		} {
			s.Run("BEGIN ISOLATION LEVEL " + level)
			s.Fails("0A000", sql)
			s.Run("ROLLBACK")
		}
	}
	s.Want("f|f|t|t|t", "SELECT tried(222), tried(223), pg_try_advisory_xact_lock_shared(223), tried(225), pg_try_advisory_xact_lock(NULL) IS NULL")
	other.Want("f", "SELECT tried(221)")
	// A lock that is released within a batch lingers on the session's backend.
	s.Want("; t; t", "SELECT pg_advisory_xact_lock(226); SELECT pg_advisory_unlock(221); SELECT pg_try_advisory_xact_lock(221)")
	other.Want("t", "SELECT tried(221)")
}

func TestATransactionLocksAKeyThatItsSessionHolds(t *testing.T) {
	s, other := begin(t), open(t, 1)
	const try, tryShared = "SELECT pg_try_advisory_xact_lock(206)", "SELECT pg_try_advisory_xact_lock_shared(206)"
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		for _, unlock := range []string{"SELECT pg_advisory_unlock(206)", "SELECT pg_advisory_unlock_all()"} {
			for _, end := range []string{"COMMIT", "ROLLBACK", "ROLLBACK TO a", "RELEASE a; SELECT 1 / 0"} {
				s.RunEach("SELECT pg_advisory_lock(206)", "SELECT pg_advisory_xact_lock(200 + 6)", "BEGIN ISOLATION LEVEL "+level, "SAVEPOINT a")
				s.Want("t", try)
				var got bool
				if err := s.QueryRow(t.Context(), "SELECT pg_try_advisory_xact_lock($1)", 206).Scan(&got); !got {
					t.Errorf("a second try gave false, %v", err)
				}
				s.Run(unlock)
				s.Want("f", "SELECT pg_advisory_unlock(206)")
				other.Want("f", tryShared)
				_, _ = s.Try(end)
				other.Want("t", try)
				s.Run("ROLLBACK")
			}
		}
	}
	// Each level keeps its own mode.
	s.RunEach("SELECT pg_advisory_lock(206)", "BEGIN", "SELECT pg_advisory_xact_lock_shared(206)", "SELECT pg_advisory_unlock(206)")
	other.Want("f", try)
	other.Want("t", tryShared)
	s.RunEach("COMMIT", "SELECT pg_advisory_lock_shared(206)")
	other.Run("SELECT pg_advisory_lock_shared(206)")
	s.Want("f", try)
	other.Run("SELECT pg_advisory_unlock_shared(206)")
	s.Run("BEGIN")
	s.Want("t", try)
	other.Want("f", tryShared)
	testcluster.Check(t, s.Close(t.Context()))
	other.Await("t", try)
}

func TestASessionsAdvisoryLockLeavesOtherKeysAlone(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE keyed (k int)", "CREATE TYPE mood AS ENUM ('ok')", "SELECT pg_advisory_lock(208)")
	for _, key := range []string{
		"unnest('{209, 210}'::int8[])", "generate_series(209, 200)", "209, pg_backend_pid()", "hashtext(sluice.transaction_id())",
		"hashtext('now'::timestamptz::text)", "hashtext(CURRENT_TIMESTAMP::text)", "hashtext((CURRENT_DATE > 'today')::text)", "'keyed'::regclass::oid::int8",
		"hashtext(current_user)", "hashtext(current_setting('statement_timeout'))", "hashtext('ok'::mood::text)", "count(*) - 300", "row_number() OVER () - 300",
		"sluice.shard_of(1) - 300", "('x' || md5('a'))::bit(64)::int8", "209, NULL",
	} {
		sql := "SELECT pg_advisory_xact_lock(" + key + ")"
		s.Run("%s", sql)
		if err := s.PgConn().ExecParams(t.Context(), sql, nil, nil, nil, nil).Read().Err; err != nil {
			t.Errorf("%s: %v", sql, err)
		}
	}
}

func TestAReplayIsLentItsAdvisoryLockAgain(t *testing.T) {
	s, rival := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE t AS SELECT generate_series(1, 8) k, 0 v", "SELECT create_distributed_table('t', 'k')", "SELECT pg_advisory_lock(207)")
	rival.RunEach("BEGIN", "UPDATE t SET v = v + 1")
	id := s.ID()
	batch := s.Start("BEGIN; SELECT pg_advisory_xact_lock(207); SELECT sum(v) FROM t; SELECT pg_advisory_unlock(207); UPDATE t SET v = v + 1; COMMIT")
	open(t, 0).AwaitBlocked(id)
	rival.Want("f", "SELECT pg_try_advisory_xact_lock(207)")
	rival.Run("COMMIT")
	_, err := batch()
	testcluster.Check(t, err)
	rival.Want("16", "SELECT sum(v) FROM t")
	rival.Want("t", "SELECT pg_try_advisory_xact_lock(207)")
}

func TestWorkUnderWayDoesNotCommitOnceItsAdvisoryLockIsLost(t *testing.T) {
	t.Run("alone", func(t *testing.T) { loseLockUnderWork(t, "", "55000") })
	t.Run("unlock", func(t *testing.T) { loseLockUnderWork(t, "; SELECT pg_advisory_unlock(1)", "55000") })
	t.Run("unlock all", func(t *testing.T) { loseLockUnderWork(t, "; SELECT pg_advisory_unlock_all()", "55000") })
}

func loseLockUnderWork(t *testing.T, then, code string) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	holder, blocker, next := c.Session(t, 0), c.Session(t, 0), c.Session(t, 0)
	key := next.Int("SELECT min(g) FROM generate_series(1, 100) g WHERE sluice.shard_of(g) = 1")
	next.Run("CREATE TABLE runs (k int PRIMARY KEY, n int); SELECT create_distributed_table('runs', 'k'); INSERT INTO runs VALUES (%d, 0)", key)
	holder.Run("SELECT pg_advisory_lock(1)")
	holder.Want("UPDATE 1", "UPDATE runs SET n = 1 WHERE k = %d", key)

	blocker.Run("BEGIN; SELECT FROM runs WHERE k = %d FOR UPDATE", key)
	id := holder.ID()
	update := holder.Start("UPDATE runs SET n = 2 WHERE k = %d%s", key, then)
	next.AwaitBlocked(id)
	testcluster.Check(t, c.Kill(c.Primary(t, 0).Name))
	next.Run("SELECT pg_advisory_lock(1)")
	blocker.Run("ROLLBACK")
	_, err := update()
	testcluster.WantError(t, err, code)
	next.Want("1", "SELECT n FROM runs WHERE k = %d", key)
}

func TestAFailoverUnderAnAdvisoryLockThatNobodyElseWants(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1})
	holder := c.Session(t, 0)
	holder.RunEach("CREATE TABLE runs (n int)", "SELECT pg_advisory_lock(1)")
	testcluster.Check(t, c.Kill(c.Primary(t, 0).Name))
	_, err := holder.Try("INSERT INTO runs VALUES (1)")
	testcluster.KnownBug(t, "lost-advisory-lock-ends-retries", testcluster.SQLState(err) == "55000")
}
