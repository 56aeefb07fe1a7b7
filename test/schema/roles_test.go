package schema_test

import (
	"context"
	"net/url"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func login(t *testing.T, role, password string) (session, error) {
	conn, err := pgx.Connect(t.Context(), dsn(t, cluster, 1, url.UserPassword(role, password)))
	if err == nil {
		t.Cleanup(func() { _ = conn.Close(context.Background()) })
	}
	return session{testcluster.Session{Conn: conn, T: t}}, err
}

func mustLogin(t *testing.T, role, password string) session {
	t.Helper()
	s, err := login(t, role, password)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestRolesAndGrants(t *testing.T) {
	admin := begin(t)
	admin.RunEach("CREATE TABLE t (k int, id serial)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 9)", "CREATE TABLE plain ()",
		"CREATE ROLE readers", "CREATE USER ann PASSWORD 'first' IN ROLE readers", "GRANT USAGE ON SCHEMA "+schemaOf(t)+" TO readers", "GRANT SELECT ON t TO readers",
		"ALTER ROLE ann SET search_path = "+schemaOf(t), "ALTER ROLE ann SET timezone = 'Asia/Tokyo'")
	ann := mustLogin(t, "ann", "first")
	ann.Want("9|ann", "SELECT count(*), current_user FROM t")
	ann.Want("Asia/Tokyo", "SELECT current_setting('timezone') FROM t WHERE k = 2")
	ann.Fails("42501", "DELETE FROM t", "DROP TABLE t", "SELECT create_reference_table('plain')", "CREATE ROLE bob", "ALTER ROLE sluice PASSWORD 'x'", "SELECT setval('t_id_seq', 1)")
	admin.RunEach("CREATE TABLE keyed (id int GENERATED ALWAYS AS IDENTITY)", "SELECT create_distributed_table('keyed', 'id')")
	ann.Fails("42501", "INSERT INTO keyed DEFAULT VALUES", "SELECT sluice.nextval('keyed_id_seq')")
	admin.RunEach("GRANT SELECT, INSERT ON keyed TO readers")
	ann.Want("1", "INSERT INTO keyed DEFAULT VALUES RETURNING id")
	ann.RunEach("ALTER ROLE ann PASSWORD 'second'", "ALTER ROLE ann RESET timezone")
	if _, err := login(t, "ann", "first"); err == nil {
		t.Error("the old password still works")
	}
	if zone := mustLogin(t, "ann", "second").RunEach("SELECT current_setting('timezone') FROM t WHERE k = 2"); zone == "Asia/Tokyo" {
		t.Error("a default outlived its RESET")
	}

	admin.RunEach("ALTER ROLE ann CREATEROLE")
	ann.RunEach("CREATE ROLE bob", "DROP ROLE bob")
	admin.RunEach("ALTER ROLE ann NOCREATEROLE", "REVOKE readers FROM ann")
	ann.Fails("42501", "CREATE ROLE bob", "SELECT * FROM "+schemaOf(t)+".t")
	for _, change := range []string{"ALTER ROLE ann VALID UNTIL '2001-01-01'", "ALTER ROLE ann VALID UNTIL 'infinity' NOLOGIN", "DROP ROLE ann"} {
		admin.RunEach(change)
		if _, err := login(t, "ann", "second"); err == nil {
			t.Errorf("login works after %s", change)
		}
	}
	admin.RunEach("CREATE USER ann PASSWORD 'third' IN ROLE readers")
	mustLogin(t, "ann", "third").Want("9", "SELECT count(*) FROM "+schemaOf(t)+".t")
}

func TestTheDefaultRoleGainsNoRights(t *testing.T) {
	// Only a cluster of plain tables lets a function run SQL that the gateway cannot see.
	own := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s := session{own.Session(t, 0)}
	s.RunEach("CREATE FUNCTION run(k int, q text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE q; RETURN 'ran'; END $$", "CREATE TABLE t (k int)")
	s.refuses("SELECT run(1, 'CREATE TABLE lone ()')", "SELECT run(1, 'CREATE INDEX ON t (k)')", "SELECT run(1, 'SELECT create_reference_table(''t'')')")
	s.Want("ran", "SELECT run(1, 'SELECT 1')")
	if _, err := s.Try("SELECT run(1, $q$INSERT INTO sluice.commits VALUES ('', 1, 1, 1, 1, 1, 1, NULL)$q$)"); testcluster.SQLState(err) != "23502" {
		t.Errorf("an outcome row without the token: got %v, want it refused for its missing key", err)
	}
	for _, sql := range []string{
		"ALTER ROLE sluice SUPERUSER", "ALTER ROLE sluice NOREPLICATION", "SELECT pg_create_physical_replication_slot('s')", "ALTER ROLE sluice BYPASSRLS", "GRANT postgres TO sluice", "SET ROLE postgres",
		"GRANT pg_write_all_data TO sluice", "GRANT pg_read_all_data TO sluice", "GRANT pg_signal_backend TO sluice",
		"GRANT pg_execute_server_program TO sluice", "CREATE ROLE helper IN ROLE pg_read_server_files",
		"ALTER DATABASE postgres SET work_mem = 99", "ALTER DATABASE sluice SET session_replication_role = replica", "SET session_replication_role = replica",
		"DELETE FROM sluice.outcomes", "UPDATE sluice.schema_version SET changing = 'roles'", "SELECT * FROM sluice.objects", "SELECT sluice.changes(0)",
		"TABLE sluice.commits", "DELETE FROM sluice.commits", "SELECT sluice.begin_change('roles', '', '')", "SELECT sluice.begin_move(NULL)",
		"SELECT sluice.lock_schema(0, '')", "SELECT sluice.recompile('')", "SELECT sluice.lend_role_rights(true)", "SELECT sluice.put_label('pg_class', 1, 0, 'reference')",
		"SELECT sluice.set_clock('1,1', '')", "SET backtrace_functions = '1,1'", "SELECT sluice.replace_body('', '', '')", "SELECT sluice.node_tree('<>')",
		"CREATE TABLE sluice.mine ()", "DROP EVENT TRIGGER sluice_guard_ddl", "DROP EXTENSION plpgsql CASCADE",
	} {
		for _, form := range []string{sql, "SELECT run(1, $q$" + sql + "$q$)", "DO $$ BEGIN CREATE TABLE x (); EXECUTE $q$" + sql + "$q$; END $$"} {
			_, err := s.Try(form)
			if e, ok := err.(*pgconn.PgError); !ok || e.Code != "42501" && e.Code != "0A000" { //nolint:errorlint // pgconn returns it bare
				t.Errorf("%s: got %v, want a refusal", form, err)
			}
		}
	}
	// PostgreSQL lets a role change its own defaults, even from a function.
	s.refuses("SELECT run(1, 'ALTER ROLE sluice SET synchronous_commit = off')")
	s.RunEach("ALTER ROLE sluice SET synchronous_commit = off")
	own.Session(t, 0).Want("on", "SELECT current_setting('synchronous_commit')")

	// A default of the database must reach no backend, and may not be set on one shard alone.
	const weaken = "ALTER DATABASE sluice SET synchronous_commit = off"
	s.Fails("42501", "SELECT run(1, '"+weaken+"')", "DO $$ BEGIN CREATE TABLE x (); EXECUTE '"+weaken+"'; END $$")
	s.RunEach(weaken, "CREATE ROLE newcomer") // after which shards start new backends
	own.Session(t, 0).Want("on; 0", "SELECT setting FROM pg_settings WHERE name = 'synchronous_commit'; SELECT count(*) FROM pg_db_role_setting WHERE setrole = 0")
}
