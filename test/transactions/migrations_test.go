package transactions

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
)

// beside repeats each batch in a session of its own, until stop is called.
func (s *session) beside(batches ...string) (stop func()) {
	var over atomic.Bool
	var all sync.WaitGroup
	for _, batch := range batches {
		other := s.another(1)
		all.Go(func() {
			for !over.Load() {
				other.send(batch + "; COMMIT")
			}
		})
	}
	return func() {
		over.Store(true)
		all.Wait()
	}
}

// What the migration reads or writes first changes while its DDL waits for the table's writers, on every attempt.
func TestMigrationInOneBatchGetsThroughWritersOfAllThatItTouches(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_busy (k int PRIMARY KEY, n int); SELECT create_distributed_table('@t_busy', 'k'); INSERT INTO @t_busy VALUES (@0, 0), (@1, 0)")
	const busy, pause = "UPDATE @t_busy SET n = n + 1 WHERE k = ", "; SELECT pg_sleep(0.01)"
	defer s.beside("BEGIN;"+add(0, 1)+pause, "BEGIN;"+add(1, 1)+pause, "BEGIN;"+add(2, 1)+pause, "BEGIN;"+busy+"@0", "BEGIN;"+busy+"@1")()
	for i, first := range []string{"SELECT FROM @t_busy WHERE n < 0", "SELECT FROM @t WHERE n < 0", busy + "@1", "SELECT FROM @t_busy WHERE k = @0 AND n < 0"} {
		for j, ddl := range []string{"ALTER TABLE @t ADD %s int", "DO 'BEGIN ALTER TABLE @t ADD %s int; END'"} {
			column := fmt.Sprint("copy", i, "_", j)
			s.want(fmt.Sprintf("BEGIN; %s; %s; UPDATE @t SET %[3]s = n; SELECT count(*) FROM @t WHERE %[3]s = n; COMMIT", first, fmt.Sprintf(ddl, column), column), "3", "")
		}
	}
}

// Its snapshot comes after the lock. The last statement's row is nearly always locked, so only its turn gets it through.
func TestMigrationThatEndsWithBusyRowsGetsThrough(t *testing.T) {
	setUp(t, withTurns).migrateBesideBusyRows("PRIMARY KEY", "BEGIN;"+busyRow+"; SELECT pg_sleep(0.01)")
}

// Without a key the row has no turn, so the snapshot has to move for the last statement.
func TestMigrationThatEndsWithBusyRowsWithoutAKeyGetsThrough(t *testing.T) {
	setUp(t, withTurns).migrateBesideBusyRows("", busyRow+"; BEGIN; SELECT pg_sleep(0.01)")
}

func (s *session) migrateBesideBusyRows(key, writer string) {
	s.do("CREATE TABLE @t_busy (k int " + key + ", n int); SELECT create_distributed_table('@t_busy', 'k'); INSERT INTO @t_busy VALUES (@1, 0)")
	defer s.beside("BEGIN;"+add(0, 1), "BEGIN;"+add(1, 1), writer)()
	for i := range 5 {
		s.want(fmt.Sprintf("BEGIN; ALTER TABLE @t ADD c%d int; ALTER TABLE @t RENAME c%[1]d TO d%[1]d; UPDATE @t SET d%[1]d = n; %s; COMMIT", i, busyRow), "", "")
	}
}

func TestLockTableLetsAHolderGoOnToOtherShards(t *testing.T) {
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		holder := setUp(t, withTurns)
		locker := holder.another(1)
		holder.do("BEGIN ISOLATION LEVEL READ COMMITTED;" + add(2, 1))
		locker.do("SET lock_timeout = '1min'; BEGIN ISOLATION LEVEL " + level)
		id, locked := locker.ID(), start(func() { locker.want("LOCK @t", "", "") })
		// The first wait may be the short one, in which it still holds the other shards.
		for range 2 {
			holder.another(0).AwaitBlocked(id)
			holder.do("SELECT pg_sleep(0.2)")
		}
		holder.want(add(0, 1)+";"+add(1, 1)+"; COMMIT", "", "")
		locked()
		locker.want(values, "1 1 1", "")
		holder.want("BEGIN; LOCK @t IN ACCESS SHARE MODE NOWAIT", "", "55P03")
		locker.want("SELECT DISTINCT setting FROM pg_settings WHERE name = 'lock_timeout'; COMMIT", "60000", "")
	}
}

func TestDDLOnAnotherTableRestartsNoStatementAcrossShards(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_copies (n int); SELECT create_reference_table('@t_copies')")
	s.do("INSERT INTO @t_copies VALUES (0); CREATE TABLE @t_more (id int, n int); SELECT create_distributed_table('@t_more', 'id')")
	s.createOther("@t", "@t_copies", "@t_more")
	for name, statement := range map[string]string{
		"a slow update": "UPDATE @t SET n = (SELECT count(*) FROM generate_series(1, 50000 * (id % 3) + n * 0))",
		"an update":     "UPDATE @t SET n = n + 1",
		"an insert":     "INSERT INTO @t_more VALUES (@0, 0), (@1, 0), (@2, 0)",
		"a read":        "SELECT count(*) FROM @t",
		"copies":        "UPDATE @t_copies SET n = n + 1",
		"two steps":     "INSERT INTO @t_more SELECT id + 1, n FROM @t",
	} {
		s.do("BEGIN ISOLATION LEVEL READ COMMITTED;" + add(0, 1))
		migrator, runs, restarts := s.another(1), 0, 0
		var over atomic.Bool
		migrated := start(func() {
			defer over.Store(true)
			for range 10 {
				migrator.want("ALTER TABLE @t_other ADD x int", "", "")
				migrator.want("ALTER TABLE @t_other DROP x", "", "")
			}
		})
		for ; !over.Load(); runs++ {
			if _, code := s.send(statement); code != "" {
				restarts++
				s.do("ROLLBACK; BEGIN ISOLATION LEVEL READ COMMITTED;" + add(0, 1))
			}
		}
		migrated()
		s.do("COMMIT")
		if restarts > 0 {
			t.Errorf("%s: %d of %d failed", name, restarts, runs)
		}
	}
}
