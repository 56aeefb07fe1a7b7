package calls

import (
	"io"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Until a table is placed, dynamic SQL is no call, and a shared backend runs it.
func TestDynamicSQLKeepsNothingForItsSession(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1}).Session(t, 0)
	s.Run(`CREATE TABLE notes (said text);
		CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';
		CREATE FUNCTION add(rest text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('INSERT INTO notes VALUES (NULL)%s', rest); END $$`)
	s.Fails("0A000", "SELECT run('NOTIFY news')", "SELECT run('/* now */ listen \"News\"')", "SELECT add('; NOTIFY news')", "SELECT run('DO $$ BEGIN NOTIFY news; END $$')",
		"DO $$ DECLARE command text := 'NOTIFY news'; BEGIN EXECUTE command; END $$", "DO $$ BEGIN CREATE TABLE more (); LISTEN news; END $$",
		"SELECT run('SELECT pg_try_advisory_lock(1)')", "SELECT add('; SELECT pg_advisory_lock(1), pg_advisory_lock(2), pg_advisory_unlock(1)')")
	s.Fails("0A000", "SELECT run('DEALLOCATE ALL')", "SELECT add('; PREPARE mine AS SELECT')")
	s.Want("0", "SELECT count(*) FROM notes")
	s.RunEach("SELECT run('SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock(1)')", "SELECT run('SELECT pg_advisory_lock(1); SELECT pg_advisory_unlock_all()')",
		"SELECT run('INSERT INTO notes VALUES (''; notify me''), (E''\\''; listen here'')')", "SELECT run('SELECT pg_notify(''news'', ''do listen'')')")
	s.RunEach("BEGIN", "SAVEPOINT s")
	s.Fails("0A000", "SELECT add('; SELECT pg_advisory_lock(1)')")
	s.RunEach("ROLLBACK TO s", "SELECT add('')", "COMMIT")
	s.Want("3", "SELECT count(*) FROM notes")
	_, err := s.PgConn().CopyTo(t.Context(), io.Discard, "COPY (SELECT pg_try_advisory_lock(3)) TO STDOUT")
	testcluster.Check(t, err)
	s.Fails("0A000", "SELECT run('SELECT pg_advisory_unlock(3)')")
	s.Want("t", "SELECT pg_advisory_unlock(3)")
}
