package audit

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestIsolationLevels(t *testing.T) {
	s, rival := connect(t, 0), connect(t, 1)
	keys := s.table("levels")
	s.Want("repeatable read; repeatable read", "SHOW transaction_isolation; SELECT current_setting('default_transaction_isolation')")
	for begin, want := range map[string]string{
		"BEGIN":                                  "0",
		"BEGIN ISOLATION LEVEL READ COMMITTED":   "1",
		"BEGIN ISOLATION LEVEL READ UNCOMMITTED": "1",
		"BEGIN; SET TRANSACTION ISOLATION LEVEL READ COMMITTED": "1",
	} {
		// As in PostgreSQL, any query fixes the snapshot.
		for _, first := range []string{"SELECT n FROM levels WHERE k = " + keys[0], "SELECT 1"} {
			rival.Run("UPDATE levels SET n = 0")
			s.Run("%s; %s", begin, first)
			rival.Run("UPDATE levels SET n = 1")
			s.Want(want, "SELECT n FROM levels WHERE k = %s; COMMIT", keys[1])
		}
	}
}

// The session is left at its defaults, under which a batch reaches its shards all at once.
func TestAConflictWithNoResultIsNeverSeen(t *testing.T) {
	s, rival, watcher := connect(t, 0), connect(t, 1), connect(t, 0)
	keys := s.table("conflicts")
	add := func(shard int) string {
		return "UPDATE conflicts SET n = n + 1 WHERE k = " + keys[shard] + " RETURNING n;"
	}
	for batch, want := range map[string]string{
		add(1): "11",
		"WITH u AS (UPDATE conflicts SET n = n + 1 RETURNING n) SELECT sum(n) FROM u":                      "12",
		"BEGIN;" + add(0) + add(1) + "COMMIT":                                                              "1; 11",
		"SELECT sum(n) FROM conflicts; UPDATE conflicts SET n = n + 1 WHERE k = " + keys[0] + ";" + add(1): "10; 11",
		// These rows wait for over 500 ms, and must still not leave, since the transaction has written.
		add(0) + "SELECT pg_sleep(0.7) IS NULL;" + strings.Replace(add(1), "k =", "k + 0 =", 1): "1; f; 11",
	} {
		rival.Run("UPDATE conflicts SET n = 0")
		rival.Run("BEGIN; UPDATE conflicts SET n = 10 WHERE k = %s", keys[1])
		id, wait := s.ID(), s.Start("%s", batch)
		testcluster.Eventually(t, "it waits", func() bool { return watcher.Run("SELECT count(*) FROM sluice.lock_waits") != "0" })
		rival.Run("COMMIT")
		if got, err := wait(); got != want || err != nil || rival.Outcome(id) != "committed" || s.ID() != testcluster.Later(id, 1) {
			t.Errorf("%s: got %q and %v, want %q; id %s was followed by %s", batch, got, err, want, id, s.ID())
		}
	}
}

func TestADeadlockWithinOneShardIsARestart(t *testing.T) {
	a, b := connect(t, 0), connect(t, 1)
	a.Run("CREATE TABLE deadlocks (k int); INSERT INTO deadlocks VALUES (1), (2)")
	a.Run("BEGIN; DELETE FROM deadlocks WHERE k = 1")
	b.Run("BEGIN; DELETE FROM deadlocks WHERE k = 2")
	const both = "DELETE FROM deadlocks; COMMIT"
	waitA, waitB := a.Start(both), b.Start(both)
	_, errA := waitA()
	_, errB := waitB()
	if errA == nil {
		errA, errB = errB, errA
	}
	testcluster.WantError(t, errA, "40001")
	testcluster.Check(t, errB)
}

func TestNamesThatProgramsRelyOn(t *testing.T) {
	s := connect(t, 0)
	keys := s.table("names")
	s.Run("CREATE TABLE names_too (k numeric); SELECT create_distributed_table('names_too', 'k', colocate_with => 'names')")
	for _, key := range keys {
		s.Want("1", "SELECT count(DISTINCT s) FROM unnest(ARRAY[sluice.shard_of(%[1]s), sluice.shard_of(%[1]s::bigint), sluice.shard_of(%[1]s.0), sluice.shard_of('%[1]s')]) s", key)
	}
	s.Want("6", `SELECT count(*) FROM sluice.stats WHERE value >= 0
		AND name IN ('silent_retries', 'restarts_sent', 'refused', 'buffer_bytes', 'spilled_bytes', 'early_flushes')`)
	s.Want("256kB; 10s", "SHOW sluice.result_buffer; SHOW sluice.retry_timeout")
	for sql, parts := range map[string][]string{
		"SELECT * FROM names WHERE k = " + keys[1]: {"hard 1", "names_pkey"},
		"SELECT * FROM names ORDER BY n":           {"erge", "shards", "Scan on names"},
	} {
		rest := s.Run("SET enable_seqscan = off; EXPLAIN %s", sql)
		for plan := rest; len(parts) > 0; parts = parts[1:] {
			var found bool
			if _, rest, found = strings.Cut(rest, parts[0]); !found {
				t.Errorf("%q is missing or out of place in %s", parts[0], plan)
			}
		}
	}
	_, err := s.Try("INSERT INTO names VALUES (0), (" + keys[1] + ")")
	if e := testcluster.WantError(t, err, "23505"); e.SchemaName != "public" || e.TableName != "names" || e.ConstraintName != "names_pkey" || !strings.Contains(e.Detail, "(k)=("+keys[1]) {
		t.Errorf("the error's fields are %+v", e)
	}
}
