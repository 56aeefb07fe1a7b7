package transactions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/overreach"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAdvisoryLocksLeaveTheLockTableToOthers(t *testing.T) {
	s := setUp(t, withTurns)
	s.Want("5000", "SELECT count(pg_advisory_xact_lock(g)) FROM generate_series(1, 5000) g")
	s.Run(`CREATE OR REPLACE FUNCTION lock_anyway(key int) RETURNS void LANGUAGE plpgsql AS
		'BEGIN PERFORM pg_advisory_xact_lock(key); EXCEPTION WHEN OTHERS THEN NULL; END'`)
	for _, call := range []string{"pg_advisory_xact_lock(g)", "pg_try_advisory_xact_lock_shared(g, g)", "lock_anyway(g)"} {
		_, err := s.Try("SELECT count(%s) FROM generate_series(1, 1000000) g", call)
		if e := testcluster.WantError(t, err, "53200"); !strings.Contains(e.Detail, "for others") {
			t.Errorf("%s has filled the table: %v", call, err)
		}
	}
}

// PostgreSQL's own function has no limit, so its locks stand for those of relations or savepoints.
func TestTransactionThatNearlyFillsTheLockTableGivesWay(t *testing.T) {
	hog := setUp(t, withTurns)
	other, shard := hog.another(0), testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, 0)))
	fill := fmt.Sprintf("(SELECT count(sluice.backend_lock(g)) FROM generate_series(1, %d) g)", shard.Int("SELECT sluice.lock_table_size() * 92 / 100"))
	other.do("BEGIN; UPDATE @t SET n = 1 WHERE id = @1; SELECT pg_advisory_xact_lock(-1)")
	hog.Run("SET sluice.retry_timeout = '2min'; " + overreach.Exempt)
	hog.Run("SELECT pg_sleep(least(count(sluice.backend_lock(g)), count(sluice.backend_lock_shared(g)), 2.5)) FROM pg_class, generate_series(1, %d) g WHERE oid = 1259",
		shard.Int("SELECT sluice.lock_table_size() / 2")) // whose two modes share an entry
	hog.Fails("53200", "SELECT pg_sleep("+fill+") FROM pg_class LIMIT 1")

	// An idle one can only be ended.
	hog.do("BEGIN; UPDATE @t SET n = 2 WHERE id = @0")
	if _, err := hog.Try("SELECT " + fill + " FROM pg_class LIMIT 1"); err == nil {
		shard.Await("1", "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'")
		hog.Fails("40001", "COMMIT")
	} else if code := testcluster.SQLState(err); code != "53200" && code != "40001" {
		t.Error(err)
	}
	other.do("COMMIT")
}
