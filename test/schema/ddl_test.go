package schema_test

import (
	"fmt"
	"sync"
	"testing"
)

func TestDDLCommitsOrRollsBackWithItsTransaction(t *testing.T) {
	a := begin(t)
	b := open(t, 1)
	a.RunEach("BEGIN", "CREATE TABLE t (k int PRIMARY KEY)", "SELECT create_distributed_table('t', 'k', colocate_with => 'none')",
		"INSERT INTO t VALUES (1), (2), (3), (4), (5), (6)",
		"SAVEPOINT s", "ALTER TABLE t ADD COLUMN gone int", "UPDATE t SET gone = 1", "ROLLBACK TO s",
		"ALTER TABLE t ADD COLUMN v int NOT NULL DEFAULT 7")
	a.Want("42", "SELECT sum(v) FROM t")
	b.Fails("42P01", "SELECT * FROM t")
	a.RunEach("COMMIT")
	b.Want("5|7", "SELECT * FROM t WHERE k = 5")

	a.RunEach("BEGIN", "TRUNCATE t", "DROP TABLE t", "ROLLBACK")
	b.placed("t", "k", 6)

	// Only the shard that holds key 3 fails.
	a.Fails("23514", "ALTER TABLE t ADD COLUMN w int, ADD CHECK (k <> 3)")
	for k := 1; k <= 6; k++ {
		b.Want(fmt.Sprintf("%d|7", k), fmt.Sprintf("SELECT * FROM t WHERE k = %d", k))
	}
	a.Want("TRUNCATE TABLE", "TRUNCATE t")
	b.Want("0", "SELECT count(*) FROM t")
}

func TestConcurrentMigrations(t *testing.T) {
	begin(t).RunEach("CREATE TABLE shared (k int)", "SELECT create_distributed_table('shared', 'k')")
	var wg sync.WaitGroup
	for i := range 4 {
		s := open(t, i%2)
		wg.Go(func() {
			for j := range 3 {
				if _, err := s.Try(fmt.Sprintf(`ALTER TABLE shared ADD c%[1]d_%[2]d int; CREATE TABLE t%[1]d_%[2]d AS SELECT generate_series(1, 9) k;
					SELECT create_distributed_table('t%[1]d_%[2]d', 'k')`, i, j)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	s := open(t, 0)
	s.Want("13", "SELECT count(*) FROM pg_attribute WHERE attrelid = 'shared'::regclass AND attnum > 0")
	for i := range 12 {
		s.placed(fmt.Sprintf("t%d_%d", i%4, i/4), "k", 9)
	}
}

func TestMigrationStatements(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TYPE mood AS ENUM ('ok', 'sad')", "CREATE TYPE pair AS (a int, m mood)", "CREATE DOMAIN positive AS int CHECK (VALUE > 0)",
		"CREATE TABLE t (k positive PRIMARY KEY, name varchar(10), m mood DEFAULT 'ok', p pair)", "SELECT create_distributed_table('t', 'k')",
		"INSERT INTO t (k, name) VALUES (1, 'a'), (2, 'b'), (3, 'c'), (4, 'd')",
		"ALTER TYPE mood ADD VALUE 'glad' BEFORE 'ok'", "ALTER TYPE mood RENAME VALUE 'sad' TO 'low'",
		"ALTER TABLE t ALTER name TYPE text, ALTER name SET NOT NULL, ALTER k TYPE bigint", "ALTER TABLE t RENAME k TO id", "ALTER TABLE t RENAME TO u",
		"CREATE INDEX ON u (lower(name))", "COMMENT ON TABLE u IS 'hello'", "ALTER TABLE u ADD CONSTRAINT c CHECK (id < 99) NOT VALID",
		"ALTER TABLE u VALIDATE CONSTRAINT c", "CREATE EXTENSION pgcrypto", "CREATE VIEW v AS SELECT m, count(*) n FROM u GROUP BY m",
		"VACUUM ANALYZE u", "VACUUM FULL u", "ANALYZE", "REINDEX TABLE u", "BEGIN; LOCK u; ANALYZE u; COMMIT",
		"UPDATE u SET m = 'glad', p = (1, 'low') WHERE id > 1")
	s.placed("u", "id", 4)
	s.Want("glad|3; ok|1", "SELECT * FROM v ORDER BY m")
	s.RunEach("ALTER TABLE u ADD created timestamptz NOT NULL DEFAULT now()")
	s.Want("1", "SELECT count(DISTINCT created) FROM u")
	s.Want("4", "SELECT count(digest(name, 'md5')) FROM u")
	s.Want("SELECT 2", "CREATE TABLE copy AS SELECT * FROM v")
	s.Want("SELECT 4", "SELECT id INTO ids FROM u")
	s.RunEach("CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM ids", "DELETE FROM ids WHERE id = 4")
	s.Want("10", "TABLE total")
	s.RunEach("REFRESH MATERIALIZED VIEW total")
	s.Want("6", "TABLE total")
	s.RunEach("BEGIN")
	s.Fails("25001", "VACUUM u")
	s.RunEach("ROLLBACK")

	s.refuses("ALTER TABLE u DROP id CASCADE", "ALTER TABLE u ALTER id TYPE int USING id + 1",
		"DO $$ BEGIN CREATE UNLOGGED TABLE x (); END $$", "CREATE TEMP TABLE x ()", "CREATE DATABASE d", "ALTER SYSTEM SET fsync = off",
		"CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p", "CREATE RULE r AS ON DELETE TO u DO INSTEAD NOTHING")
	s.placed("u", "id", 4)
}

func TestBlocks(t *testing.T) {
	s := begin(t)
	const migration = `DO $$ BEGIN
		BEGIN CREATE TYPE e AS ENUM ('a'); EXCEPTION WHEN duplicate_object THEN NULL; END;
		IF to_regclass('t') IS NULL THEN
			CREATE TABLE t (k int, v e);
			PERFORM create_distributed_table('t', 'k');
			EXECUTE format('CREATE INDEX ON %I (v)', 't');
		END IF; END $$`
	s.RunEach(migration, migration, "INSERT INTO t VALUES (1, 'a'), (2, 'a'), (3, 'a'), (4, 'a')",
		"CREATE TABLE plain (n int)", "DO $$ BEGIN INSERT INTO plain VALUES (1); END $$")
	s.Want("1", "TABLE plain")
	for _, block := range []string{"DO $$ BEGIN DELETE FROM t; END $$", "DO $$ BEGIN EXECUTE 'DELETE FROM ' || 't'; END $$"} {
		s.RunEach("BEGIN", block)
		s.Want("0", "SELECT count(*) FROM t")
		s.RunEach("ROLLBACK")
	}
	s.refuses("DO $$ BEGIN IF EXISTS (SELECT FROM t) THEN DROP TABLE t; END IF; END $$",
		"DO $$ BEGIN CREATE TABLE x AS SELECT * FROM t; END $$")
	// Every shard must have shard 0's name, or the drop fails there.
	s.RunEach("DO $$ BEGIN EXECUTE format('CREATE TABLE %I ()', gen_random_uuid()); END $$")
	s.RunEach("DROP TABLE " + s.RunEach("SELECT oid::regclass FROM pg_class WHERE relnamespace = current_schema::regnamespace AND length(relname) = 36"))
	s.RunEach("CREATE FUNCTION make() RETURNS void LANGUAGE plpgsql AS $$ BEGIN CREATE TABLE lone (); END $$",
		"CREATE FUNCTION run(k int, q text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE q; END $$", "SELECT create_distributed_function('run(int, text)', 'k')")
	s.refuses("SELECT make() FROM t", "SELECT run(1, 'DELETE FROM t')",
		"CREATE FUNCTION yes(k int) RETURNS bool LANGUAGE sql AS 'SELECT run(k, ''CREATE TABLE IF NOT EXISTS lone ()'') IS NOT NULL';"+
			"SELECT create_distributed_function('yes(int)'); ALTER TABLE t ADD CHECK (yes(k))",
		"CREATE POLICY p ON t FOR UPDATE USING (k < (SELECT max(k) FROM t))")
	s.placed("t", "k", 4)
}

func TestConcurrentIndex(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t AS SELECT g k, g v FROM generate_series(1, 30) g", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t VALUES (7, 0)")
	const indexes = "SELECT string_agg(indexrelid::regclass || ' ' || indisvalid, ', ' ORDER BY indexrelid) FROM pg_index WHERE indrelid = 't'::regclass"
	s.refuses("CREATE UNIQUE INDEX CONCURRENTLY ON t ((v::oid))")
	s.Fails("23505", "CREATE UNIQUE INDEX CONCURRENTLY one ON t (k)")
	s.Want("", indexes)
	s.RunEach("DELETE FROM t WHERE v = 0", "CREATE UNIQUE INDEX CONCURRENTLY one ON t (k)", "CREATE INDEX CONCURRENTLY ON t (v)",
		"CREATE INDEX CONCURRENTLY IF NOT EXISTS one ON t (v)", "REINDEX INDEX CONCURRENTLY one")
	s.Want("t_v_idx true, one true", indexes)
	for k := 1; k <= 10; k++ {
		s.Fails("23505", fmt.Sprintf("INSERT INTO t VALUES (%d)", k))
	}
	s.RunEach("DROP INDEX CONCURRENTLY one", "INSERT INTO t SELECT k FROM t")
	s.Want("60", "SELECT count(*) FROM t")
}

func TestLockOrdersReadersToo(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')")
	var wg sync.WaitGroup
	for i := range 4 {
		w := open(t, i%2)
		wg.Go(func() {
			for range 5 {
				for _, sql := range []string{"BEGIN", "LOCK t IN EXCLUSIVE MODE", "INSERT INTO t SELECT count(*) + 1 FROM t", "COMMIT"} {
					if _, err := w.Try(sql); err != nil {
						t.Error(err)
					}
				}
			}
		})
	}
	wg.Wait()
	s.placed("t", "k", 20)
}

// A writer that takes no table lock commits while the reader waits for the first or second of its own.
func TestTheSnapshotFollowsLeadingLocks(t *testing.T) {
	s, w, watcher := begin(t), open(t, 1), open(t, 1)
	s.RunEach("CREATE TABLE t (k int)", "CREATE TABLE u (k int)", "CREATE TABLE other (k int)", "CREATE TABLE p (k int)",
		"SELECT create_distributed_table('t', 'k'), create_distributed_table('u', 'k'), create_distributed_table('other', 'k')")
	for _, locks := range [][]string{
		{"LOCK t"}, {"LOCK t IN SHARE MODE"}, {"LOCK u", "LOCK t IN EXCLUSIVE MODE"}, {"LOCK p"},
		{"SET LOCAL lock_timeout = '1min'", "SAVEPOINT a", "LOCK u", "SAVEPOINT b", "LOCK t", "SET LOCAL timezone = 'Asia/Tokyo'", "SAVEPOINT c"},
	} {
		const fill = "INSERT INTO t SELECT generate_series(1, 10); INSERT INTO p VALUES (1); INSERT INTO other SELECT generate_series(1, 10)"
		const count = "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM p), (SELECT count(*) FROM other)"
		w.RunEach("BEGIN", fill)
		locked, id := make(chan error), s.ID()
		go func() {
			_, err := s.Try("BEGIN")
			for i := 0; i < len(locks) && err == nil; i++ {
				_, err = s.PgConn().ExecParams(t.Context(), locks[i], nil, nil, nil, nil).Close()
			}
			locked <- err
		}()
		watcher.AwaitBlocked(id)
		w.RunEach("COMMIT")
		if err := <-locked; err != nil {
			t.Fatal(locks, err)
		}
		want := s.RunEach("SELECT count(*) FROM p")
		w.RunEach("INSERT INTO other SELECT generate_series(1, 10)")
		s.Want("10|1|10", count)
		s.RunEach("DELETE FROM t", "DELETE FROM p", "COMMIT", "DELETE FROM other")
		w.Want("0|0|0", count)
		if want != "1" {
			t.Errorf("after %q, the first query saw %s rows", locks, want)
		}
	}
	s.RunEach("BEGIN", "LOCK t", "COMMIT", "BEGIN READ ONLY", "LOCK t IN ACCESS SHARE MODE", "TABLE t", "COMMIT", "BEGIN", "LOCK t", "SET LOCAL timezone = 'Asia/Tokyo'")
	s.refuses("LOCK u")
}

func TestExtendedProtocol(t *testing.T) {
	begin(t)
	conn := cluster.Connect(t, 0)
	exec := func(sql string, args ...any) {
		t.Helper()
		if _, err := conn.Exec(t.Context(), sql, args...); err != nil {
			t.Fatalf("%s: %v", sql, err)
		}
	}
	exec("SET search_path = " + schemaOf(t))
	exec("CREATE TABLE t AS SELECT generate_series(1, $1::int) k, $2::text v", 9, "x")
	exec("ALTER TABLE t ADD id serial")
	exec("SELECT create_distributed_table($1, $2)", "t", "k")
	var value int64
	if err := conn.QueryRow(t.Context(), "SELECT setval($1, max(id) + $2) FROM t", "t_id_seq", 100).Scan(&value); err != nil || value != 109 {
		t.Errorf("setval gave %d, %v", value, err)
	}
	open(t, 1).placed("t", "k", 9)
}
