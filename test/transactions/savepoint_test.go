package transactions

import "testing"

// The statement fails on shard 0 at once. Its part on shard 1 loses a conflict only after the client has the error.
func TestASavepointDoesNotHideTheLossOfABranch(t *testing.T) {
	for level, rival := range map[string]string{
		"REPEATABLE READ": "COMMIT",
		"READ COMMITTED":  "UPDATE @t SET id = @2 WHERE id = @1; COMMIT",
	} {
		t.Run(level, func(t *testing.T) {
			s := setUp(t, withoutTurns)
			s.do("ALTER TABLE @t ADD CHECK (n >= 0); UPDATE @t SET n = 5 WHERE id = @1")
			other := s.another(1)
			other.do("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE @t SET n = n WHERE id = @1")
			s.do("BEGIN ISOLATION LEVEL " + level + "; " + values)
			s.do("INSERT INTO @t VALUES (@0, 70), (@1, 70); SAVEPOINT fee")
			id := s.ID()
			s.want("UPDATE @t SET n = n - 1 WHERE id IN (@0, @1) AND n < 70", "", "23514")
			other.AwaitBlocked(id)
			other.do(rival)
			other.Await("0", "SELECT count(*) FROM sluice.lock_waits")
			s.want("ROLLBACK TO fee", "", "40001")
			s.do("COMMIT")
			s.want("SELECT count(*) FROM @t WHERE n = 70", "0", "")
		})
	}
}
