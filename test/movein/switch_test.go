package movein_test

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/testcluster"
)

// makeLargeObject does so as libpq and JDBC do, with no SQL. It returns the code of the error.
func makeLargeObject(s testcluster.Session) (code string) {
	const loCreat = 957
	s.PgConn().Frontend().Send(&pgproto3.FunctionCall{Function: loCreat, Arguments: [][]byte{[]byte("-1")}})
	testcluster.Check(s.T, s.PgConn().Frontend().Flush())
	for {
		m, err := s.PgConn().ReceiveMessage(s.T.Context())
		testcluster.Check(s.T, err)
		switch m := m.(type) {
		case *pgproto3.ErrorResponse:
			code = m.Code
		case *pgproto3.ReadyForQuery:
			return code
		}
	}
}

func TestASuperuserMakesNoLargeObjectAfterASwitch(t *testing.T) {
	m, old, _ := start(t, "CREATE TABLE t (id int PRIMARY KEY); PREPARE store AS SELECT lo_from_bytea(0, 'x')", "")
	m.must("--switch")
	old.Fails("25006", "SELECT lo_create(0)", "EXECUTE store", "SELECT lo_import('PG_VERSION')")
	if code := makeLargeObject(old); code != "25006" {
		t.Errorf("a driver's call gave %q", code)
	}
	dump(t, m.from)
	m.must("--back")
	old.Want("7; 0", "SELECT lo_create(7); SELECT count(*) FROM pg_class WHERE relname ~ 'sluice'")
}

func TestPasswordsAndSettingsGoBack(t *testing.T) {
	const md5 = "md500000000000000000000000000000000"
	m, old, cluster := start(t, `CREATE ROLE app LOGIN PASSWORD 'leaked'; CREATE ROLE leaver LOGIN CREATEROLE REPLICATION PASSWORD 'p';
		CREATE ROLE dated LOGIN PASSWORD '`+md5+`'; CREATE ROLE other LOGIN PASSWORD 'first'; CREATE ROLE before; ALTER ROLE before SET lock_timeout = '1s';
		ALTER ROLE app SET lock_timeout = '5s'; ALTER ROLE app IN DATABASE postgres SET statement_timeout = '66s'; ALTER DATABASE postgres SET app.kept = 1`, "")
	m.must("--switch")
	old.Run("ALTER ROLE other PASSWORD 'p'; ALTER ROLE before RENAME TO after; CREATE ROLE \"100%\" LOGIN")
	hash := old.Run("SELECT rolpassword FROM pg_authid WHERE rolname = 'other'")
	cluster.RunEach("ALTER ROLE app PASSWORD '"+hash+"'", "ALTER ROLE app RESET lock_timeout", "ALTER ROLE app SET statement_timeout = '77s'",
		`ALTER ROLE app SET search_path = "A, b", public`, "ALTER ROLE leaver NOCREATEROLE NOREPLICATION PASSWORD NULL", "ALTER ROLE dated VALID UNTIL '2999-06-01'",
		"ALTER DATABASE sluice SET timezone = 'Asia/Tokyo'", "ALTER DATABASE sluice SET application_name = '5%s'", "ALTER ROLE before RESET ALL", "ALTER ROLE before RENAME TO after",
		`CREATE ROLE "100%" LOGIN PASSWORD '`+hash+"'", "REVOKE TEMP ON DATABASE sluice FROM PUBLIC", "GRANT CREATE ON DATABASE sluice TO app")
	m.must("--back")
	login := func(role string) testcluster.Session { return testcluster.Dial(t, m.from+" user="+role) }
	login("app").Want(`0; 77s; "A, b", public; Asia/Tokyo; 1; f|t`, `SHOW lock_timeout; SHOW statement_timeout; SHOW search_path; SHOW timezone; SHOW app.kept;
		SELECT has_database_privilege('postgres', 'TEMP'), has_database_privilege('postgres', 'CREATE')`)
	login("other").Want("5%s", "SHOW application_name")
	old.Want(hash+"; "+hash+"; "+hash, "SELECT rolpassword FROM pg_authid WHERE rolname IN ('app', 'other', '100%')")
	old.Want("|f|f; "+md5+"|2999; 0", `SELECT rolpassword, rolcreaterole, rolreplication FROM pg_authid WHERE rolname = 'leaver';
		SELECT rolpassword, extract(year FROM rolvaliduntil) FROM pg_authid WHERE rolname = 'dated'; SELECT count(*) FROM pg_db_role_setting WHERE setrole = 'after'::regrole`)
	dialAs(t, m.to, "app").Fails("42501", "SELECT sluice.declared_roles()")
}

// stalledBack starts --back, and returns once it has compared every table. The last, gate, is read on the old server until resume.
func (m move) stalledBack(old testcluster.Session) (resume func() (said string)) {
	keeper := testcluster.Dial(m.t, m.from)
	keeper.Run("BEGIN; REINDEX INDEX gate_pkey") // a lock on the table would hold up an earlier step
	_, wait := m.until("switched", "--back", "--jobs", "1")
	old.Await("t", "SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'relation' AND query ~ '^SELECT .*sluice_rows'")
	return func() string {
		keeper.Run("ROLLBACK")
		return wait()
	}
}

func TestTheWayBackNoticesAMigrationAfterItsComparison(t *testing.T) {
	m, old, cluster := start(t, `CREATE TYPE mood AS ENUM ('up', 'down'); CREATE TABLE a (id int PRIMARY KEY, x int, y int, m mood); INSERT INTO a VALUES (1, 5, 7, 'up');
		CREATE TABLE b (id int PRIMARY KEY); CREATE TABLE gate (id int PRIMARY KEY)`, "SELECT create_distributed_table('a', 'id');")
	m.must("--switch")
	// Each undoes itself when it is run again.
	for _, migration := range []string{
		"ALTER TABLE a ALTER x TYPE int USING -x",
		"ALTER TABLE a RENAME x TO z; ALTER TABLE a RENAME y TO x; ALTER TABLE a RENAME z TO y",
		"ALTER TYPE mood RENAME VALUE 'up' TO 'odd'; ALTER TYPE mood RENAME VALUE 'down' TO 'up'; ALTER TYPE mood RENAME VALUE 'odd' TO 'down'",
	} {
		resume := m.stalledBack(old)
		cluster.Run(migration)
		if said := resume(); !strings.Contains(said, "a migration has changed") {
			t.Fatalf("after %s: %s", migration, said)
		}
		cluster.Run(migration)
	}

	cluster.Run("DROP TABLE b; CREATE TABLE b (id int PRIMARY KEY)")
	resume := m.stalledBack(old)
	cluster.RunEach("TRUNCATE b", "INSERT INTO b VALUES (2)")
	if said := resume(); !strings.Contains(said, "switched back") {
		t.Fatal(said)
	}
	old.Want("1|5|7|up; 2", "TABLE a; TABLE b")
	cluster.Fails("25006", "CREATE TABLE c (id int)", "ALTER TABLE a ALTER x TYPE int USING 0", "DROP TABLE b", "CREATE ROLE late", "SELECT 1 INTO d")
	m.must("--finish")
	cluster.Run("CREATE TABLE c (id int)")
}

func TestAnImportOfTheLastReleaseGoesOn(t *testing.T) {
	const page = `E'\n\n<a/>'::xml`
	m, old, cluster := start(t, "CREATE TABLE t (id serial PRIMARY KEY, one xml, many xml[])", "")
	asItWas := func() {
		cluster.Run(`UPDATE sluice_import.state SET script = (script::jsonb - 'ClusterRoles')::json,
			tables = replace(replace(replace(tables::text, '"XML":null', '"XML":false'), '"XML":[[]]', '"XML":true'), '"XML":[[0]]', '"XML":false')::json`)
		cluster.RunEach("SET application_name = 'sluice import'", "DROP TABLE sluice_import.turn; DROP FUNCTION sluice_import.hold_turn", "RESET application_name")
		cluster.Want("t", `SELECT tables::text ~ '"XML":true' FROM sluice_import.state`)
	}
	m.pause()
	asItWas()
	old.Run("INSERT INTO t (one, many) VALUES (%s, ARRAY[%[1]s])", page)
	m.must("--switch")
	cluster.Want(old.Run("TABLE t"), "TABLE t")

	asItWas()
	old.Run(`SET session_replication_role = replica; SET application_name = 'sluice import'; REVOKE EXECUTE ON FUNCTION lo_create FROM PUBLIC;
		DO $$ BEGIN EXECUTE format('COMMENT ON FUNCTION sluice_import.frozen IS %L',
			obj_description('sluice_import.frozen'::regproc, 'pg_proc')::jsonb || '{"Name": "", "Undo": "GRANT EXECUTE ON FUNCTION lo_create TO PUBLIC"}'); END $$; RESET ALL`)
	m.must("--back")
	old.Want("t; 2", "SELECT has_function_privilege('public', 'lo_create(oid)', 'EXECUTE'); SELECT nextval('t_id_seq')")
	asItWas()
	m.must("--finish")
	cluster.Want("0", traces)
}

func TestTheWayBackFromTheLastReleasesSwitchKeepsNewerPasswords(t *testing.T) {
	m, old, cluster := start(t, "CREATE ROLE here LOGIN PASSWORD 'first'; CREATE ROLE there LOGIN PASSWORD 'first'", "")
	m.must("--switch")
	cluster.Run("UPDATE sluice_import.state SET script = (script::jsonb - 'ClusterRoles')::json")
	const password = "SELECT rolpassword FROM pg_authid WHERE rolname = '%s'"
	old.Run("ALTER ROLE here PASSWORD 'second'")
	second := old.Run(password, "here")
	cluster.Run("ALTER ROLE there PASSWORD '%s'", second)
	m.fails("--back", "overwriting role here")
	old.Want(second, password, "here")

	cluster.Run("ALTER ROLE here PASSWORD '%s'", second)
	m.must("--back", "--accept", "overwriting role here")
	old.Want(second, password, "here")
	old.Want(second, password, "there")
}

func TestTheLimitsOfASequenceGoBack(t *testing.T) {
	m, old, cluster := start(t, "CREATE SEQUENCE s MAXVALUE 2 CYCLE", "")
	m.must("--switch")
	cluster.Run("ALTER SEQUENCE s NO MAXVALUE NO CYCLE")
	m.must("--back")
	old.Want("1; 2; 3", "SELECT nextval('s') FROM generate_series(1, 3)")
}

func TestASwitchPassesAWriterOfAnotherDatabase(t *testing.T) {
	m, old, cluster := start(t, "CREATE TABLE t0 (id serial PRIMARY KEY, k int, n int)", "")
	m.pause()
	old.Run("CREATE DATABASE other")
	testcluster.Dial(t, m.from+" dbname=other").Run("BEGIN; CREATE TABLE open ()")
	stop := generated{inserts: []string{"INSERT INTO t0 (k, n) VALUES ($n % 20, 0)"}}.write(t, m.from, 0)
	m.must("--switch")
	stop()
	cluster.Want(old.Run("TABLE t0 ORDER BY id"), "TABLE t0 ORDER BY id")
}

func TestBlankLinesOfNestedXMLComeAlong(t *testing.T) {
	const insert = `INSERT INTO t SELECT 1, ARRAY[[x, NULL], ['<b c="\"/>', x]], ROW(E'\n', x, ARRAY[x::page])::letter, ARRAY[ROW(E'\n,"', x, NULL)::letter, NULL], ARRAY[x::page]
		FROM CAST(E'\n\n\n<a b="c,\\"/>' AS xml) x`
	m, old, cluster := start(t, `CREATE DOMAIN page AS xml; CREATE TYPE letter AS (gone int, note text, body xml, pages page[]); ALTER TYPE letter DROP ATTRIBUTE gone;
		CREATE TABLE t (n int, a xml[], b letter, c letter[], d page[]); ALTER TABLE t REPLICA IDENTITY FULL;`+insert, "")
	m.pause()
	old.RunEach("UPDATE t SET n = 2", insert)
	m.must("--switch")
	cluster.Want(old.Run("TABLE t ORDER BY n"), "TABLE t ORDER BY n")
	cluster.Run("UPDATE t SET n = n + 2")
	m.must("--back")
	old.Want(cluster.Run("TABLE t ORDER BY n"), "TABLE t ORDER BY n")
}

func TestRightsOnTemporaryObjectsEndNoImport(t *testing.T) {
	m, old, _ := start(t, "CREATE TABLE t (id int PRIMARY KEY); CREATE ROLE app", "")
	m.pause()
	old.RunEach("CREATE TEMP TABLE scratch (id serial); CREATE FUNCTION pg_temp.f() RETURNS int RETURN 1",
		"TRUNCATE t; GRANT SELECT, UPDATE (id) ON scratch TO app; GRANT USAGE ON SEQUENCE scratch_id_seq TO app; REVOKE ALL ON FUNCTION pg_temp.f FROM PUBLIC")
	m.must("--switch")
	old.Run("REVOKE ALL ON scratch FROM app")
	old.Fails("25006", "GRANT SELECT ON scratch, t TO app", "GRANT SELECT (id) ON t TO app", "GRANT CREATE ON SCHEMA public TO app")
}

// The last release stored such functions as they were written, so its import has no excuse for what an upgrade adds.
func TestFunctionsThatLockPassAfterAnUpgrade(t *testing.T) {
	m, _, cluster := start(t, `CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION in_sql() RETURNS void LANGUAGE sql AS 'TRUNCATE t';
		CREATE FUNCTION in_plpgsql() RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK t; TRUNCATE t; END';
		CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'`, "")
	m.pause()
	cluster.Run(`UPDATE sluice_import.state SET script = (script::jsonb #- '{Built,function public.in_sql()}' #- '{Built,function public.in_plpgsql()}'
		#- '{Built,function public.run(pg_catalog.text)}')::json`)
	cluster.Want("0", "SELECT strpos(script::jsonb ->> 'Built', 'public.run') FROM sluice_import.state")
	m.must("--switch")
	cluster.Run("CREATE OR REPLACE FUNCTION in_sql() RETURNS void LANGUAGE sql AS 'LOCK t'")
	m.fails("--back", "public.in_sql() has another definition")
}
