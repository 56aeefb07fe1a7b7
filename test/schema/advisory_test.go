package schema_test

import (
	"strconv"
	"sync"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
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

func TestSessionsLocksReuseTheirBackends(t *testing.T) {
	a, b := begin(t), open(t, 1)
	started := func() float64 { return testcluster.Metric(t, cluster.Primary(t, 0), "sluice_backends_started_total") }
	before := started()
	for key := range 40 {
		a.Run("SELECT pg_advisory_lock(%d)", key)
		a.Want("t", "SELECT pg_advisory_unlock(%d)", key)
	}
	if count := started() - before; count >= 20 {
		t.Errorf("40 locks started %v backends", count)
	}

	// A backend that is used again has none of a lost session's locks.
	a.Run("SELECT pg_advisory_lock(7)")
	a.Close(t.Context())
	b.Await("0", "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")
	testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, 0))).Await("0", "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")
}

func TestEverySpellingOfAKeyIsOneLock(t *testing.T) {
	a, b := begin(t), open(t, 1)
	a.RunEach("SELECT pg_advisory_lock(-5000000000)", "SELECT pg_advisory_lock(0, -7)")
	for sql, args := range map[string][]any{
		"(-5000000000)": nil, "(-4999999999 - 1)": nil, "($1)": {int64(-5000000000)}, "($1::numeric::bigint)": {"-5000000000"},
		"(0, -7)": nil, "('0', ' -7')": nil, "($1, $2)": {0, -7}, "(0, $1)": {int16(-7)},
	} {
		got := true
		if err := b.QueryRow(t.Context(), "SELECT pg_try_advisory_lock"+sql, args...).Scan(&got); got || err != nil {
			t.Errorf("%s: got %t, %v", sql, got, err)
		}
	}
	b.Want("t", "SELECT pg_try_advisory_lock(0)")
	b.Fails("22003", "SELECT pg_advisory_lock(1, 5000000000)")
}
