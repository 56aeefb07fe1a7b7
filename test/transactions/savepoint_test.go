package transactions

import (
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The statement fails on shard 0 at once. Its part on shard 1 loses a conflict only after the client has the error.
func TestASavepointDoesNotHideTheLossOfABranch(t *testing.T) {
	for level, rival := range map[string]string{
		"REPEATABLE READ": "COMMIT",
		"READ COMMITTED":  "UPDATE @t SET id = @2 WHERE id = @1; COMMIT",
	} {
		t.Run(level, func(t *testing.T) {
			s := setUp(t, withoutTurns)
			s.do("ALTER TABLE @t ADD CHECK (n >= 0)")
			s.do("SET default_transaction_isolation = '" + level + "'")
			other, shard := s.another(1), testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, 1)))
			// The gateway soon cancels that part, which rightly saves the branch. Every round is checked, until the conflict has come first.
			testcluster.Eventually(t, "a round that loses the branch", func() bool { return s.losesBranch(other, rival, shard) || t.Failed() })
		})
	}
}

// losesBranch runs one round, and checks that the transaction commits on both shards or on neither.
func (s *session) losesBranch(other *session, rival string, shard testcluster.Session) bool {
	s.do("DELETE FROM @t; INSERT INTO @t VALUES (@0, 0), (@1, 5)")
	other.do("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE @t SET n = n WHERE id = @1")
	s.do("BEGIN; " + values)
	s.do("INSERT INTO @t VALUES (@0, 70), (@1, 70); SAVEPOINT fee")
	s.want("UPDATE @t SET n = n - 1 WHERE id IN (@0, @1) AND n < 70", "", "23514")
	other.do(rival)
	shard.Await("0", s.names.Replace("SELECT count(*) FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE relation = 'public.@t'::regclass AND state = 'active'"))
	_, code := s.send("ROLLBACK TO fee")
	s.do("COMMIT")
	s.want("SELECT count(*) FROM @t WHERE n = 70", map[string]string{"": "2", "40001": "0"}[code], "")
	return code != ""
}

// The savepoint reaches each shard with the batch, whose results a cancel may drop. Others' commits make them wait.
func TestASavepointOutlastsTheCancelOfItsBatch(t *testing.T) {
	s := setUp(t, withoutTurns)
	busy := setUp(t, withTurns)
	var direct []testcluster.Session
	for shard := range shards {
		direct = append(direct, testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, shard))))
	}
	var stop atomic.Bool
	defer start(func() {
		for !stop.Load() {
			busy.want("UPDATE @t SET n = n + 1", "", "")
		}
	})()
	defer stop.Store(true)
	for i := range 30 {
		s.do("BEGIN ISOLATION LEVEL " + []string{"REPEATABLE READ", "READ COMMITTED"}[i%2] + "; " + values)
		s.do("SAVEPOINT a")
		wait := start(func() {
			s.want("INSERT INTO @t VALUES (@0, 7), (@1, 7), (@2, 7); SELECT pg_sleep(30) FROM @t", "", "57014")
		})
		for _, shard := range direct {
			shard.Await("1", "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'")
		}
		testcluster.Check(t, s.PgConn().CancelRequest(t.Context()))
		wait()
		s.do("ROLLBACK TO a")
		s.want(values, "0 0 0", "")
		s.do("COMMIT")
	}
}

// The shard ends the wait for the row's turn before it has run anything.
func TestASavepointOutlastsAWaitForATurn(t *testing.T) {
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		s := setUp(t, withTurns)
		holder := s.another(1)
		holder.do("BEGIN; UPDATE @t SET n = 5 WHERE id = @1")
		s.do("BEGIN ISOLATION LEVEL " + level + "; INSERT INTO @t SELECT generate_series(2001, 2012), 1; SET LOCAL lock_timeout = '200ms'")
		s.do("SAVEPOINT a")
		s.want("UPDATE @t SET n = 7 WHERE id = @1", "", "55P03")
		s.do("ROLLBACK TO a")
		holder.do("ROLLBACK")
		s.do("COMMIT")
		s.want("SELECT sum(n) FROM @t", "12", "")
	}
}
