package transactions

import "testing"

func TestWorkUnderAnOlderLockIsRetriedSilentlyAfterItsRelease(t *testing.T) {
	for unlock, result := range map[string]string{"SELECT pg_advisory_unlock(31)": "t", "SELECT pg_advisory_unlock_all()": ""} {
		s := setUp(t, withTurns)
		rival := s.another(1)
		s.do("SELECT pg_advisory_lock(31)")
		rival.do("BEGIN;" + add(1, 1))
		id := s.ID()
		ended := start(func() {
			s.want("BEGIN; SELECT n FROM @t WHERE id = @1;"+unlock+";"+add(1, 1)+"; COMMIT", "1 "+result, "")
		})
		rival.another(1).AwaitBlocked(id)
		rival.do("COMMIT")
		ended()
		rival.want("SELECT pg_try_advisory_lock(31); SELECT pg_advisory_unlock(31);"+values, "t t 0 2 0", "")
	}
}

// The rival holds the row that the batch waits for, and itself waits for the lock.
func TestReleasedLockDoesNotLingerForEver(t *testing.T) {
	s := setUp(t, withTurns)
	rival := s.another(1)
	s.do("SELECT pg_advisory_lock(32)")
	rival.do("BEGIN;" + add(1, 1))
	id := s.ID()
	ended := start(func() {
		s.want("BEGIN; SELECT FROM @t WHERE id = @1 AND n < 0; SELECT pg_advisory_unlock(32);"+add(1, 1), "t", "40001")
	})
	rival.another(1).AwaitBlocked(id)
	rival.do("SELECT pg_advisory_xact_lock(32); COMMIT")
	ended()
}
