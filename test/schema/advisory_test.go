package schema_test

import (
	"strconv"
	"sync"
	"testing"
)

func TestAdvisoryLocks(t *testing.T) {
	a, b := begin(t), open(t, 1)
	a.RunEach("CREATE TABLE t (k int, v int)", "SELECT create_distributed_table('t', 'k')", "BEGIN", "SELECT pg_advisory_lock(hashtext('m'))", "ROLLBACK",
		"SELECT pg_advisory_lock(hashtext('m'))", "SELECT pg_advisory_lock_shared(-1, 2)")
	b.Want("f", "SELECT pg_try_advisory_lock(hashtext('m')) AS got")
	b.Want("f", "SELECT pg_try_advisory_xact_lock(-1, 2)")
	b.Want("t", "SELECT pg_try_advisory_lock_shared(-1, 2)")
	b.Want("f", "SELECT pg_advisory_unlock(hashtext('m'))")
	b.RunEach("SET lock_timeout = '20ms'")
	b.Fails("55P03", "SELECT pg_advisory_lock(hashtext('m'))")
	b.RunEach("RESET lock_timeout")
	b.Fails("57014", "SET statement_timeout = '100ms'; SELECT pg_advisory_lock(hashtext('m'))") // which undoes the SET
	b.Want("t", "SELECT pg_advisory_unlock_shared(-1, 2)")

	// Neither the holder nor a waiter has a snapshot that the index would wait for.
	var wg sync.WaitGroup
	wg.Go(func() {
		if _, err := b.Try("SELECT pg_advisory_lock(hashtext('m'))"); err != nil {
			t.Error(err)
		}
	})
	a.RunEach("CREATE INDEX CONCURRENTLY ON t (v)")
	a.Want("t", "SELECT pg_advisory_unlock(hashtext('m'))")
	a.Want("t", "SELECT pg_advisory_unlock(hashtext('m'))")
	wg.Wait()
	a.Want("f", "SELECT pg_try_advisory_lock(hashtext('m'))")
	b.RunEach("DISCARD ALL")
	a.Want("t", "SELECT pg_try_advisory_lock(hashtext('m'))")
	a.Close(t.Context())
	b.RunEach("SELECT pg_advisory_lock(hashtext('m'))", "SELECT pg_advisory_unlock_all()")
}

// The updates conflict and are replayed, which must not take the lock again.
func TestAReplayTakesNoAdvisoryLockTwice(t *testing.T) {
	begin(t).RunEach("CREATE TABLE t AS SELECT generate_series(1, 8) k, 0 v", "SELECT create_distributed_table('t', 'k')")
	var wg sync.WaitGroup
	for i := range 4 {
		s, key := open(t, i%2), strconv.Itoa(100+i)
		wg.Go(func() {
			for range 5 {
				for _, step := range [][2]string{
					{"SELECT pg_advisory_lock(" + key + "); UPDATE t SET v = v + 1", ""},
					{"SELECT pg_advisory_unlock(" + key + ")", "t"}, {"SELECT pg_advisory_unlock(" + key + ")", "f"},
				} {
					if got, err := s.Try(step[0]); got != step[1] || err != nil {
						t.Errorf("%s: %q, %v", step[0], got, err)
					}
				}
			}
		})
	}
	wg.Wait()
	open(t, 0).Want("8|20|20", "SELECT count(*), min(v), max(v) FROM t")
}
