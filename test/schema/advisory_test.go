package schema_test

import (
	"strconv"
	"sync"
	"testing"
)

func TestAdvisoryLocks(t *testing.T) {
	a, b := begin(t), open(t, 1)
	a.ok("CREATE TABLE t (k int, v int)", "SELECT create_distributed_table('t', 'k')", "BEGIN", "SELECT pg_advisory_lock(hashtext('m'))", "ROLLBACK",
		"SELECT pg_advisory_lock(hashtext('m'))", "SELECT pg_advisory_lock_shared(-1, 2)")
	b.want("SELECT pg_try_advisory_lock(hashtext('m')) AS got", "f")
	b.want("SELECT pg_try_advisory_xact_lock(-1, 2)", "f")
	b.want("SELECT pg_try_advisory_lock_shared(-1, 2)", "t")
	b.want("SELECT pg_advisory_unlock(hashtext('m'))", "f")
	b.ok("SET lock_timeout = '20ms'")
	b.fails("55P03", "SELECT pg_advisory_lock(hashtext('m'))")
	b.ok("RESET lock_timeout", "SET statement_timeout = '100ms'")
	b.fails("57014", "SELECT pg_advisory_lock(hashtext('m'))")
	b.ok("RESET statement_timeout")
	b.want("SELECT pg_advisory_unlock_shared(-1, 2)", "t")

	// Neither the holder nor a waiter has a snapshot that the index would wait for.
	var wg sync.WaitGroup
	wg.Go(func() {
		if _, err := b.run("SELECT pg_advisory_lock(hashtext('m'))"); err != nil {
			t.Error(err)
		}
	})
	a.ok("CREATE INDEX CONCURRENTLY ON t (v)")
	a.want("SELECT pg_advisory_unlock(hashtext('m'))", "t")
	a.want("SELECT pg_advisory_unlock(hashtext('m'))", "t")
	wg.Wait()
	a.want("SELECT pg_try_advisory_lock(hashtext('m'))", "f")
	b.ok("DISCARD ALL")
	a.want("SELECT pg_try_advisory_lock(hashtext('m'))", "t")
	a.conn.Close(t.Context())
	b.ok("SELECT pg_advisory_lock(hashtext('m'))", "SELECT pg_advisory_unlock_all()")
}

// The updates conflict and are replayed, which must not take the lock again.
func TestAReplayTakesNoAdvisoryLockTwice(t *testing.T) {
	begin(t).ok("CREATE TABLE t AS SELECT generate_series(1, 8) k, 0 v", "SELECT create_distributed_table('t', 'k')")
	var wg sync.WaitGroup
	for i := range 4 {
		s, key := open(t, i%2), strconv.Itoa(100+i)
		wg.Go(func() {
			for range 5 {
				for _, step := range [][2]string{
					{"SELECT pg_advisory_lock(" + key + "); UPDATE t SET v = v + 1", "UPDATE 8"},
					{"SELECT pg_advisory_unlock(" + key + ")", "t"}, {"SELECT pg_advisory_unlock(" + key + ")", "f"},
				} {
					if got, err := s.run(step[0]); got != step[1] || err != nil {
						t.Errorf("%s: %q, %v", step[0], got, err)
					}
				}
			}
		})
	}
	wg.Wait()
}
