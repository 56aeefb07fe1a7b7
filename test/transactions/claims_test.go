package transactions

import (
	"fmt"
	"strings"
	"testing"
)

// These tests are of what a statement reads or locks without saying so: through defaults, views, triggers and cursors.

const readCommitted = "BEGIN ISOLATION LEVEL READ COMMITTED;"

// withRate adds the reference table @t_rates, whose one row the function @t_rate reads.
func (s *session) withRate() *session {
	s.do("CREATE TABLE @t_rates (rate int); SELECT create_reference_table('@t_rates'); INSERT INTO @t_rates VALUES (0)")
	s.do("CREATE FUNCTION @t_rate() RETURNS int STABLE LANGUAGE sql AS 'SELECT rate FROM @t_rates'")
	return s
}

// trigger gives a table a row trigger with this body.
func (s *session) trigger(when, table, body string) {
	s.do(fmt.Sprintf("CREATE FUNCTION %s_trigger() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; END $$", table, body))
	s.do(fmt.Sprintf("CREATE TRIGGER t %s ON %s FOR EACH ROW EXECUTE FUNCTION %[2]s_trigger()", when, table))
}

// wantOrRestart is want for a statement that may get 40001 in place of its rows.
func (s *session) wantOrRestart(sql, rows string) {
	s.T.Helper()
	if got, code := s.send(sql); code != "40001" && (got != rows || code != "") {
		s.T.Errorf("%s\n gave %q, %q\n want %q or 40001", sql, got, code, rows)
	}
}

// neighbor returns another key of a shard than the one that the test's table has.
func (s *session) neighbor(shard int) int {
	return s.int(fmt.Sprintf("SELECT max(g) FROM generate_series(1, 1000) g WHERE sluice.shard_of(g) = %d", shard))
}

func TestReadWithAnEffectIsNoLock(t *testing.T) {
	for _, effect := range []string{"nextval('@t_numbers') > 0", "pg_notify('nobody', '') IS NOT NULL"} {
		s := setUp(t, withTurns)
		other := s.another(1)
		s.do("CREATE SEQUENCE @t_numbers")
		other.do("SET lock_timeout = '10s'")
		read := "BEGIN; SELECT n, " + effect + " FROM @t WHERE id = @0"

		s.want(read, "0|t", "")
		other.want("UPDATE @t SET n = 0 WHERE id = @0", "", "")
		s.do("ROLLBACK")

		s.want(read, "0|t", "")
		other.do("UPDATE @t SET n = n + 1 WHERE id IN (@0, @1)")
		s.wantOrRestart("SELECT n FROM @t WHERE id = @1 FOR UPDATE", "0")
		s.do("ROLLBACK")
	}
}

func TestSnapshotCoversWhatStatementsReadUnseen(t *testing.T) {
	s := setUp(t, withTurns).withRate()
	other := s.another(1)
	s.do("CREATE TABLE @t_orders (id int, rate int DEFAULT @t_rate()); SELECT create_distributed_table('@t_orders', 'id')")
	s.do("CREATE VIEW @t_current AS SELECT * FROM @t_orders WHERE rate = @t_rate()")
	for _, read := range []string{
		"INSERT INTO @t_orders (id) VALUES (@0)",
		"INSERT INTO @t_orders (id) VALUES (@0), (@2)",
		"INSERT INTO @t_orders (id) SELECT unnest(ARRAY[@0, @2])",
		"DELETE FROM @t_current WHERE id = @0",
	} {
		before := s.do("SELECT n FROM @t WHERE id = @1")
		s.do("BEGIN;" + read)
		other.do("UPDATE @t_rates SET rate = rate + 1;" + add(1, 1))
		s.wantOrRestart("/* after "+read+" */ SELECT n FROM @t WHERE id = @1 FOR UPDATE", before)
		s.do("ROLLBACK")
	}
}

func TestDefaultKeepsTheLockRule(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_bills (no int); CREATE FUNCTION @t_next() RETURNS int LANGUAGE plpgsql
		AS 'BEGIN PERFORM pg_advisory_xact_lock(71); RETURN (SELECT count(*) FROM @t_bills); END'; ALTER TABLE @t_bills ALTER no SET DEFAULT @t_next()`)
	const insert = "INSERT INTO @t_bills DEFAULT VALUES RETURNING no"
	s.do("BEGIN; SELECT FROM @t")
	s.another(1).want(insert, "0", "")
	s.wantOrRestart(insert, "1")
	s.do("ROLLBACK")
}

// A commit in doubt may have been acknowledged, so whatever reads its rows waits for it.
func TestUnseenReadsWaitForACommitThatMayBeAcknowledged(t *testing.T) {
	s := setUp(t, withTurns).withRate()
	s.do("CREATE TABLE @t_orders (id int, rate int DEFAULT @t_rate()); SELECT create_distributed_table('@t_orders', 'id')")
	s.do("CREATE VIEW @t_current AS SELECT * FROM @t WHERE n = @t_rate()")
	s.do("CREATE TABLE @t_items (id int PRIMARY KEY); SELECT create_distributed_table('@t_items', 'id')")
	s.trigger("AFTER INSERT", "@t_items", "UPDATE @t SET n = @t_rate() WHERE id = NEW.id; RETURN NEW")
	statements := []string{
		"INSERT INTO @t_orders (id) VALUES (@1)",
		"INSERT INTO @t_orders (id) VALUES (@1), (@2)",
		"DELETE FROM @t_current WHERE id = @1",
		"INSERT INTO @t_items VALUES (@1), (@2) ON CONFLICT DO NOTHING RETURNING id",
	}
	other := s.another(1)
	for _, sql := range statements { // so that they need no description from shard 0
		other.do(readCommitted + sql + "; ROLLBACK")
	}
	other.do("SET statement_timeout = '200ms'")
	s.inDoubt("UPDATE @t_rates SET rate = 1", "shard-1-a", func() {
		for _, sql := range statements {
			other.want(readCommitted+sql, "", "57014")
			other.do("ROLLBACK")
		}
	})
}

func TestDeferredKeyWaitsForACommitThatMayBeAcknowledged(t *testing.T) {
	s := setUp(t, withTurns)
	key := s.neighbor(1)
	s.do("CREATE TABLE @t_children (id int REFERENCES @t DEFERRABLE INITIALLY DEFERRED); SELECT create_distributed_table('@t_children', 'id')")
	t.Cleanup(func() { s.do("DROP TABLE @t_children") }) // a deferrable constraint anywhere adds a step to later tests' commits
	var commits []func()
	for _, end := range []string{"COMMIT", "SELECT FROM @t WHERE id = @1; COMMIT"} {
		child := s.another(1)
		child.do("SET statement_timeout = '200ms'; SET sluice.retry_timeout = '1ms'")
		child.do(fmt.Sprintf(readCommitted+"INSERT INTO @t_children VALUES (%d); SELECT FROM @t WHERE id = @1", key))
		commits = append(commits, func() {
			if _, code := child.send(end); code != "57014" && code != "40001" {
				t.Errorf("%s gave %q", end, code)
			}
		})
	}
	s.inDoubt(fmt.Sprintf(add(0, 1)+"; INSERT INTO @t VALUES (%d, 0)", key), "shard-1-a", func() {
		for _, commit := range commits {
			commit()
		}
		commits = nil
	})
}

// The checks are those of earlier statements, so they read what the code that sets them off does not name.
func TestChecksThatCodeSetsOffWaitForACommitThatMayBeAcknowledged(t *testing.T) {
	s := setUp(t, withTurns).withRate()
	key := s.neighbor(1)
	s.do(`CREATE TABLE @t_children (id int REFERENCES @t DEFERRABLE INITIALLY DEFERRED); CREATE TABLE @t_watched (id int);
		SELECT create_distributed_table('@t_children', 'id'), create_distributed_table('@t_watched', 'id');
		CREATE FUNCTION @t_watch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN ASSERT EXISTS (SELECT FROM @t WHERE id = NEW.id); RETURN NULL; END $$;
		CREATE CONSTRAINT TRIGGER watch AFTER INSERT ON @t_watched INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION @t_watch();
		CREATE FUNCTION @t_settle() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET CONSTRAINTS ALL IMMEDIATE; RETURN @t_rate(); END $$`)
	t.Cleanup(func() { s.do("DROP TABLE @t_children, @t_watched") })
	const settle = "SELECT @t_settle() FROM @t WHERE id = @1"
	var waiting []*session
	for _, table := range []string{"@t_children", "@t_watched"} {
		child := s.another(1)
		child.do(readCommitted + settle + "; ROLLBACK") // so that it needs no description from shard 0
		child.do(fmt.Sprintf(readCommitted+"INSERT INTO %s VALUES (%d); SELECT FROM @t WHERE id = @1", table, key))
		child.do("SET statement_timeout = '200ms'")
		waiting = append(waiting, child)
	}
	s.inDoubt(fmt.Sprintf(add(0, 1)+"; INSERT INTO @t VALUES (%d, 0)", key), "shard-1-a", func() {
		for _, child := range waiting {
			child.want(settle, "", "57014")
			child.do("ROLLBACK")
		}
		waiting = nil
	})
}

func TestSnapshotDoesNotPassARowThatGotTheKey(t *testing.T) {
	s := setUp(t, withTurns)
	other, key := s.another(1), s.neighbor(0)
	s.do("CREATE TABLE @t_users (id int PRIMARY KEY); SELECT create_distributed_table('@t_users', 'id'); INSERT INTO @t_users VALUES (@0)")
	s.do("CREATE TABLE @t_notes (id int REFERENCES @t_users); SELECT create_distributed_table('@t_notes', 'id')") // so the row is updated in place
	s.do("CREATE TABLE @t_moved (id int); SELECT create_distributed_table('@t_moved', 'id')")
	s.do(fmt.Sprintf("CREATE PROCEDURE @t_move(INOUT id int) LANGUAGE plpgsql AS 'BEGIN id := %d; END'", key))
	s.trigger("BEFORE INSERT", "@t_moved", "CALL @t_move(NEW.id); RETURN NEW")
	for table, write := range map[string]string{
		"@t_users": fmt.Sprintf("UPDATE @t_users SET id = id - @0 + %d WHERE id = @0", key),
		"@t_moved": "INSERT INTO @t_moved VALUES (@0)",
	} {
		before := s.do("SELECT n FROM @t WHERE id = @1")
		s.want(fmt.Sprintf("BEGIN; SELECT id FROM %s WHERE id = %d", table, key), "", "")
		other.do(write + ";" + add(1, 1))
		s.wantOrRestart("/* after "+write+" */ SELECT n FROM @t WHERE id = @1 FOR UPDATE", before)
		s.do("ROLLBACK")
	}
}

// The second row is sent to meet the first, which is then left out. Rows are sent together only if two or more repeat a value.
func TestSnapshotDoesNotPassARowThatWasStoredInAnothersPlace(t *testing.T) {
	s := setUp(t, withTurns)
	key := s.neighbor(0)
	s.do("CREATE TABLE @t_users (id int PRIMARY KEY, address text UNIQUE); SELECT create_distributed_table('@t_users', 'id'); INSERT INTO @t_users VALUES (@0, 'old')")
	read := fmt.Sprintf("SELECT address FROM @t_users WHERE id = %d", key)
	s.want("BEGIN;"+read, "", "")
	s.another(1).do(fmt.Sprintf("INSERT INTO @t_users VALUES (@0, 'new'), (%d, 'new'), (@2, 'far'), (@2, 'far') ON CONFLICT DO NOTHING;", key) + add(1, 1))
	s.wantOrRestart("SELECT n FROM @t WHERE id = @1 FOR UPDATE", "0")
	s.do("ROLLBACK")
	s.want(read, "new", "")
}

func TestLockingCursorKeepsToTheSnapshot(t *testing.T) {
	s := setUp(t, withoutTurns)
	s.do("INSERT INTO @t VALUES (@0, 1)")
	// After this lock, shard 0's branch has no snapshot of its own.
	s.do("BEGIN; SELECT pg_advisory_xact_lock(72)")
	s.do("DECLARE c CURSOR FOR SELECT n FROM @t WHERE id = @0 ORDER BY n FOR UPDATE")
	s.want("FETCH c", "0", "")
	s.another(1).do("UPDATE @t SET n = 2 WHERE id = @0 AND n = 1")
	s.want("FETCH c", "", "40001")
	s.do("ROLLBACK")
}

func TestKeyShareGivesEachRowOnce(t *testing.T) {
	eachKind(t, func(t *testing.T, s *session) {
		holder, watcher := s.another(1), s.another(0)
		for _, clause := range []string{"ORDER BY id = @0", "ORDER BY id = @0 LIMIT 9"} {
			holder.do("BEGIN; SELECT FROM @t WHERE id = @0 FOR UPDATE;" + add(0, 1))
			s.do(readCommitted)
			var rows string
			locked := start(func() { rows, _ = s.send("SELECT id FROM @t " + clause + " FOR KEY SHARE") })
			watcher.awaitBlocked()
			holder.do(add(1, 1) + "; COMMIT")
			locked()
			if len(strings.Fields(rows)) != shards {
				t.Errorf("%s gave %q", clause, rows)
			}
			s.do("COMMIT")
		}
	})
}

func TestWriteThatOnlyLocksKeepsTheLockRule(t *testing.T) {
	s := setUp(t, withTurns)
	other := s.another(1)
	s.do("CREATE TABLE @t_sold (id int); CREATE TABLE @t_kept (id int PRIMARY KEY); INSERT INTO @t_kept VALUES (1)")
	s.trigger("BEFORE UPDATE", "@t_kept", "RETURN NULL")
	const upsert = "INSERT INTO @t VALUES (%s, 0) ON CONFLICT (id) DO UPDATE SET n = 1 WHERE false"
	s.do(fmt.Sprintf("CREATE FUNCTION @t_take(k int) RETURNS bool LANGUAGE sql AS '"+upsert+"; SELECT false'", "k"))
	const count = "SELECT count(*) FROM @t_sold"
	for sold, lock := range []string{fmt.Sprintf(upsert, "@0"), "SELECT 1 WHERE @t_take(@0)", "UPDATE @t_kept SET id = 1"} {
		s.want("BEGIN;"+count, fmt.Sprint(sold), "")
		other.do("BEGIN;" + lock + "; INSERT INTO @t_sold VALUES (1); COMMIT")
		s.wantOrRestart(lock+";"+count, fmt.Sprint(sold+1))
		s.do("ROLLBACK")
	}
}
