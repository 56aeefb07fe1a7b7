package transactions

import (
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// endBackend ends the backend on shard 0 that has the locks which a condition picks, and waits until they are gone.
func (s *session) endBackend(locks string) {
	s.T.Helper()
	testcluster.Check(s.T, syscall.Kill(s.int("SELECT min(pid) FROM pg_lock_status() WHERE "+locks), syscall.SIGTERM))
	s.Await("0", s.names.Replace("SELECT count(*) FROM pg_lock_status() WHERE "+locks))
}

// Another transaction changes the row whose lock was lost, and a second one. To show that one would be to show half of it.
func TestNoLaterStateFollowsALostLock(t *testing.T) {
	const first = "BEGIN; UPDATE @t SET n = n WHERE id = @0 RETURNING n"
	for name, c := range map[string]struct {
		habit int
		next  string
	}{
		"a snapshot that moves":           {0, "UPDATE @t SET n = n WHERE id = @1 RETURNING n"},
		"a write with no snapshot yet":    {20, "UPDATE @t SET n = n WHERE id = @1 RETURNING n"},
		"a read that takes it afterwards": {20, "SELECT n FROM @t WHERE id = @1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			other := s.another(1)
			s.do(c.next) // or its description would be asked of the lost branch
			for range c.habit {
				s.do(first)
				s.do("COMMIT")
			}
			s.want(first, "0", "")
			other.endBackend("relation = '@t'::regclass AND mode = 'RowExclusiveLock'")
			other.do("UPDATE @t SET n = n + 1") // it names no row, and so takes no turn
			s.want(c.next, "", "40001")
		})
	}
}

func TestCommitFailsIfAllThatItHeldWasALostLock(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT pg_advisory_xact_lock(4711)")
	s.another(1).endBackend("locktype = 'advisory' AND objid = 4711")
	s.want("COMMIT", "", "40001")
}
