package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// keyedInserts draw the key of table su before they know the shard. Each has %s for the value of v.
var keyedInserts = map[string]string{
	"lone":      "INSERT INTO su (v) VALUES (%s)",
	"block":     "BEGIN; INSERT INTO su (v) VALUES (%s); COMMIT",
	"rows":      "INSERT INTO su (id, v) VALUES (DEFAULT, 'a'), (DEFAULT, %s), (DEFAULT, 'c')",
	"select":    "INSERT INTO su (v) SELECT %s FROM generate_series(1, 2)",
	"within":    "WITH new AS (INSERT INTO su (v) VALUES (%s) RETURNING id) SELECT count(*) FROM new",
	"upsert":    "INSERT INTO su (v) VALUES (%s) ON CONFLICT (id) DO UPDATE SET v = 'overwritten'",
	"batch":     strings.Repeat("INSERT INTO su (v) VALUES (%[1]s);", 3),
	"committed": "BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO su (v) SELECT %s FROM su; COMMIT",
}

func beginKeyed(t *testing.T) (locker, inserter session) {
	locker = begin(t)
	locker.RunEach("CREATE TABLE su (id serial PRIMARY KEY, v text)", "SELECT create_distributed_table('su', 'id')", "INSERT INTO su (v) VALUES ('first')")
	return locker, open(t, 0)
}

func TestALockWaitsForAnInsertThatHasDrawnItsKey(t *testing.T) {
	for name, insert := range keyedInserts {
		t.Run(name, func(t *testing.T) {
			locker, inserter := beginKeyed(t)
			wait := inserter.Start(fmt.Sprintf(insert, "pg_sleep(0.2)::text"))
			locker.Await("t", "SELECT last_value > 1 FROM su_id_seq")
			highest := locker.RunEach("BEGIN", "LOCK TABLE su IN EXCLUSIVE MODE", "SELECT setval('su_id_seq', (SELECT max(id) FROM su))")
			locker.Run("COMMIT")
			_, err := wait()
			testcluster.Check(t, err)
			locker.Want(highest, "SELECT max(id) FROM su")
			inserter.Run("INSERT INTO su (v) VALUES ('next')")
		})
	}
}

func TestAnInsertDrawsItsKeyAfterTheLockThatItWaitedFor(t *testing.T) {
	for name, insert := range keyedInserts {
		t.Run(name, func(t *testing.T) {
			locker, inserter := beginKeyed(t)
			locker.RunEach("BEGIN", "LOCK TABLE su IN SHARE MODE")
			wait := inserter.Start(fmt.Sprintf(insert, "'late'"))
			open(t, 0).Await("t", "SELECT count(*) > 0 FROM pg_locks WHERE relation = 'su'::regclass AND NOT granted")
			locker.RunEach("SELECT setval('su_id_seq', 100)", "COMMIT")
			_, err := wait()
			testcluster.Check(t, err)
			locker.Want("101", "SELECT min(id) FROM su WHERE v <> 'first'")
		})
	}
}

func TestAnInsertThatDrawsPassesOverOthersDDL(t *testing.T) {
	_, s := beginKeyed(t)
	other := open(t, 1)
	s.Run("BEGIN")
	for i, name := range []string{"lone", "batch", "select", "lone"} {
		s.Run(keyedInserts[name], "'a'")
		other.RunEach("BEGIN", fmt.Sprintf("CREATE TABLE unrelated%d (k int)", i))
		s.Run(keyedInserts[name], "'b'")
		other.Run("COMMIT")
	}
	s.Run("COMMIT")
	s.Want("15|15", "SELECT count(*) || '|' || max(id) FROM su")
}
