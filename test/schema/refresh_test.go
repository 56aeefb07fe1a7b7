package schema_test

import (
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// withTenant returns the default role's session and another role's, in a schema where both may create. Both may read its tables spread and plain.
func withTenant(t *testing.T) (admin, tenant session) {
	admin, role := begin(t), schemaOf(t)
	admin.RunEach("CREATE USER "+role+" PASSWORD 'p' ROLE sluice", "GRANT ALL ON SCHEMA "+role+" TO "+role)
	tenant = mustLogin(t, role, "p")
	tenant.RunEach("SET search_path = "+role, "CREATE TABLE spread (k int)", "SELECT create_distributed_table('spread', 'k')", "CREATE TABLE plain (k int)",
		"INSERT INTO spread SELECT generate_series(1, 9)", "INSERT INTO plain SELECT generate_series(1, 9)")
	return admin, tenant
}

func onlyAs(role string) string {
	return `CREATE FUNCTION watched() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN
		IF current_user <> '` + role + `' THEN RAISE 'ran as %', current_user; END IF; RETURN 0; END $$`
}

func TestRefreshRunsIndexCodeAsOwner(t *testing.T) {
	admin, tenant := withTenant(t)
	tenant.RunEach(onlyAs(schemaOf(t)), "CREATE MATERIALIZED VIEW m AS TABLE spread", "CREATE INDEX ON m (k) WHERE k > watched()", "REFRESH MATERIALIZED VIEW m")
	admin.RunEach("REFRESH MATERIALIZED VIEW m")
	tenant.Want("9", "SELECT count(*) FROM m")
}

func TestRefreshLendsNoRole(t *testing.T) {
	admin, tenant := withTenant(t)
	tenant.RunEach(onlyAs(schemaOf(t)), "CREATE FUNCTION outer_call() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN "+schemaOf(t)+".watched(); END'",
		"CREATE MATERIALIZED VIEW near AS SELECT outer_call() FROM plain", "CREATE MATERIALIZED VIEW far AS SELECT outer_call() FROM spread",
		"CREATE MATERIALIZED VIEW indexed AS TABLE spread", "CREATE MATERIALIZED VIEW planned AS SELECT k FROM plain WHERE k > 0")
	admin.RunEach("REFRESH MATERIALIZED VIEW near", "REFRESH MATERIALIZED VIEW far")
	tenant.RunEach("CREATE INDEX i ON indexed (k) WHERE k > watched()", "CREATE INDEX j ON plain (k) WHERE k > watched()", "ALTER FUNCTION watched SET role = none")
	defer tenant.RunEach("DROP FUNCTION watched CASCADE")
	admin.Fails("42501", "REFRESH MATERIALIZED VIEW near", "SELECT; REFRESH MATERIALIZED VIEW planned")
	admin.refuses("REFRESH MATERIALIZED VIEW far", "SELECT; REFRESH MATERIALIZED VIEW indexed")
	admin.RunEach("REFRESH MATERIALIZED VIEW planned", "REFRESH MATERIALIZED VIEW indexed")
}

// A function in any domain or operator would count, so this has a cluster of its own.
func TestRefreshRunsCodeOnlyUnderItsOwnersLogin(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 2})
	s := session{c.Session(t, 0)}
	c.Session(t, 1).RunEach("CREATE ROLE owners PASSWORD 'p' ROLE sluice; CREATE ROLE staff IN ROLE owners ROLE sluice; CREATE ROLE guests ROLE sluice",
		"GRANT ALL ON SCHEMA public TO owners", "SET ROLE owners",
		"CREATE TABLE t AS SELECT generate_series(1, 9) k", "SELECT create_distributed_table('t', 'k')", onlyAs("owners"),
		"CREATE FUNCTION login() RETURNS name LANGUAGE sql AS 'SELECT pg_get_userbyid(usesysid) FROM pg_stat_get_activity(sluice.backend_pid())'",
		"CREATE MATERIALIZED VIEW far AS SELECT count(*), login() FROM t WITH NO DATA", "CREATE MATERIALIZED VIEW bare AS TABLE t WITH NO DATA",
		"CREATE MATERIALIZED VIEW near AS SELECT watched(), session_user AS who WITH NO DATA",
		"CREATE TABLE unrelated (k int); CREATE INDEX ON unrelated (k) WHERE k > watched()")
	s.RunEach("REFRESH MATERIALIZED VIEW far", "REFRESH MATERIALIZED VIEW near", "SET ROLE staff", "REFRESH MATERIALIZED VIEW far")
	s.Want("9|owners|0|sluice|sluice|staff", "SELECT *, session_user, current_user FROM far, near")
	s.Run("SET ROLE guests")
	s.Fails("42501", "REFRESH MATERIALIZED VIEW bare")
	s.Run("RESET ROLE")
	s.refuses("SELECT; REFRESH MATERIALIZED VIEW far")
	s.Run("BEGIN; REFRESH MATERIALIZED VIEW bare; REFRESH MATERIALIZED VIEW near; COMMIT")

	s.Want("f", "SELECT rolcanlogin FROM pg_roles WHERE rolname = 'owners'")
	_, err := pgconn.Connect(t.Context(), dsn(t, c, 0, url.UserPassword("owners", "p")))
	testcluster.WantError(t, err, "28000")
	s.Run("ALTER ROLE owners LOGIN")
	testcluster.Dial(t, dsn(t, c, 0, url.UserPassword("owners", "p"))).Run("BEGIN; REFRESH MATERIALIZED VIEW far; COMMIT")
}

func TestRefreshKeepsItsFunctions(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE spread (k int, v varchar)", "SELECT create_distributed_table('spread', 'k')", "INSERT INTO spread VALUES (1, 'a')",
		"CREATE TABLE plain AS TABLE spread", "CREATE FUNCTION own(anyelement) RETURNS text LANGUAGE sql AS $$SELECT 'own'$$",
		"CREATE MATERIALIZED VIEW near AS SELECT concat(k), own(k) FROM plain", "CREATE MATERIALIZED VIEW far AS SELECT concat(k), 'n' || k AS n FROM spread",
		"CREATE MATERIALIZED VIEW owned AS SELECT own(k) FROM spread",
		"CREATE FUNCTION concat(int) RETURNS text LANGUAGE sql AS $$SELECT 'other'$$", "CREATE FUNCTION own(int) RETURNS text LANGUAGE sql AS $$SELECT 'other'$$",
		"CREATE FUNCTION joined(text, int) RETURNS text LANGUAGE sql AS $$SELECT 'other'$$", "CREATE OPERATOR || (FUNCTION = joined, LEFTARG = text, RIGHTARG = int)",
		"REFRESH MATERIALIZED VIEW near", "REFRESH MATERIALIZED VIEW far")
	defer s.RunEach("DROP FUNCTION joined CASCADE")
	s.Want("1|own|1|n1", "SELECT * FROM near, far")
	s.refuses("REFRESH MATERIALIZED VIEW owned")
}

func TestRefreshFindsAViewThatItsGatewayLacks(t *testing.T) {
	s, other := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 50)",
		"BEGIN", "CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM t WITH NO DATA")
	id := other.ID()
	wait := other.Start("REFRESH MATERIALIZED VIEW m")
	open(t, 1).AwaitBlocked(id)
	s.RunEach("COMMIT")
	_, err := wait()
	testcluster.Check(t, err)
	s.Want("50", "TABLE m")
}

func TestRefreshLendsNoRoleThroughSluicesOwnFunctions(t *testing.T) {
	admin, tenant := withTenant(t)
	tenant.RunEach(`CREATE FUNCTION who() RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM sluice.swap_settings('{"role": "none"}'); RETURN current_user; END $$`,
		"CREATE MATERIALIZED VIEW near AS SELECT who() FROM plain WITH NO DATA", "CREATE MATERIALIZED VIEW far AS SELECT who() FROM spread WITH NO DATA")
	admin.Fails("42501", "REFRESH MATERIALIZED VIEW near", "REFRESH MATERIALIZED VIEW far")
}

// VACUUM holds the view while it writes the view's row in pg_class, so a refresh must take them in the same order.
func TestRefreshWaitsForMaintenanceBeforeItTakesAnything(t *testing.T) {
	s, maintenance := begin(t), onShard(t, cluster, 0)
	s.RunEach("CREATE MATERIALIZED VIEW m WITH (fillfactor = 70) AS SELECT generate_series(1, 9) k")
	view := schemaOf(t) + ".m"
	maintenance.Run("BEGIN; COMMENT ON MATERIALIZED VIEW %s IS 'this takes the lock that VACUUM does'", view)
	refreshed := s.Start("REFRESH MATERIALIZED VIEW m")
	onShard(t, cluster, 0).Await("1", "SELECT count(*) FROM pg_locks WHERE relation = '%s'::regclass AND NOT granted", view)
	maintenance.Run("SELECT FROM pg_class WHERE oid = '%s'::regclass FOR UPDATE NOWAIT; ANALYZE %[1]s; ROLLBACK", view)
	_, err := refreshed()
	testcluster.Check(t, err)
	s.Want("9|{fillfactor=70}", "SELECT count(*), (SELECT reloptions FROM pg_class WHERE oid = 'm'::regclass) FROM m")
}

// A function attached anywhere in the database would count, so this has a cluster of its own.
func TestRefreshOfAGroupsViewWithoutCodeIsNoDDL(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s, other := c.Session(t, 0), c.Session(t, 0)
	s.RunEach("CREATE ROLE owners ROLE sluice", "GRANT ALL ON SCHEMA public TO owners", "SET ROLE owners", "CREATE TABLE t AS SELECT generate_series(1, 9) k",
		"CREATE TABLE gate AS TABLE t", "SELECT create_distributed_table('t', 'k'), create_distributed_table('gate', 'k')",
		"CREATE MATERIALIZED VIEW m AS SELECT count(*), current_user::text AS who FROM gate JOIN t USING (k) WITH NO DATA", "RESET ROLE",
		"BEGIN", "REFRESH MATERIALIZED VIEW m")
	other.RunEach("SET lock_timeout = '10s'", "CREATE TABLE unrelated ()")
	s.Want("9|owners", "TABLE m; COMMIT")
	s.RunEach("BEGIN", "CREATE TEMP TABLE scratch ()", "REFRESH MATERIALIZED VIEW m", "COMMIT", "DROP TABLE scratch")

	// Code that comes while the refresh waits has not been checked.
	obstacle := onShard(t, c, 1)
	obstacle.Run("BEGIN; LOCK public.gate")
	refreshed := s.Start("REFRESH MATERIALIZED VIEW m")
	onShard(t, c, 1).Await("1", "SELECT count(*) FROM pg_locks WHERE relation = 'public.gate'::regclass AND NOT granted")
	other.RunEach("SET ROLE owners", onlyAs("owners"), "CREATE INDEX ON t (k) WHERE k > watched()", "ALTER FUNCTION watched SET role = none")
	obstacle.Run("ROLLBACK")
	if _, err := refreshed(); testcluster.SQLState(err) != "40001" { // if it had no time left for a silent retry
		testcluster.Check(t, err)
	}
}

func TestRefreshLendsNoRoleThroughADefault(t *testing.T) {
	const leave = "DEFAULT set_config('role', 'none', true)"
	admin, tenant := withTenant(t)
	for _, table := range []string{
		"CREATE TABLE noted (s text " + leave + ")",
		"CREATE DOMAIN leaving text " + leave + "; CREATE TABLE noted (s leaving)",
		"CREATE TABLE under (s text); CREATE VIEW noted AS TABLE under; ALTER VIEW noted ALTER s SET " + leave,
		"CREATE FUNCTION leave() RETURNS text LANGUAGE plpgsql AS 'BEGIN SET LOCAL ROLE NONE; RETURN 1; END'; CREATE TABLE noted (s text DEFAULT leave())",
	} {
		tenant.RunEach(table, "CREATE FUNCTION note_who() RETURNS text LANGUAGE plpgsql AS 'BEGIN INSERT INTO "+schemaOf(t)+".noted DEFAULT VALUES; RETURN current_user; END'",
			"CREATE MATERIALIZED VIEW near AS SELECT note_who() FROM plain WITH NO DATA", "CREATE MATERIALIZED VIEW far AS SELECT note_who() FROM spread WITH NO DATA")
		admin.Fails("42501", "REFRESH MATERIALIZED VIEW near")
		admin.refuses("REFRESH MATERIALIZED VIEW far")
		tenant.RunEach("DROP FUNCTION note_who CASCADE", "DROP TABLE IF EXISTS under CASCADE", "DROP TABLE IF EXISTS noted")
	}
}

func TestASessionKeepsWhatADefaultSetsInAFunction(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE marked (s text DEFAULT set_config('app.mark', 'mine', false))",
		"CREATE FUNCTION add_mark() RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO marked DEFAULT VALUES; END'", "SELECT add_mark()")
	s.Want("mine", "SHOW app.mark")
}

func TestRefreshLeavesNoCodeToTheCommit(t *testing.T) {
	admin, tenant := withTenant(t)
	tenant.RunEach(strings.Replace(onlyAs(schemaOf(t)), "()", "(int)", 1), "CREATE TABLE deferring (k int, EXCLUDE ((k + watched(k)) WITH =) INITIALLY DEFERRED)",
		"CREATE FUNCTION clash() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO "+schemaOf(t)+".deferring VALUES (1), (1); RETURN 1; END'",
		"CREATE MATERIALIZED VIEW near AS SELECT clash() WITH NO DATA", "CREATE MATERIALIZED VIEW far AS SELECT clash() FROM spread WITH NO DATA")
	admin.Fails("42501", "SELECT; REFRESH MATERIALIZED VIEW near")
	admin.refuses("SELECT; REFRESH MATERIALIZED VIEW far")
	admin.Fails("23P01", "REFRESH MATERIALIZED VIEW near", "REFRESH MATERIALIZED VIEW far") // so the commit's check ran as the owner
}

// These concern a whole database, and the domain is allowed only while all tables are plain.
func TestRefreshLendsNoRoleThroughCodeThatIsNotRead(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1}).Session(t, 0)
	s.RunEach("CREATE ROLE owners ROLE sluice", "GRANT ALL ON SCHEMA public TO owners")
	const hidden = `PERFORM 'a\' , ' , set_config($x$role$x$, $x$none$x$, true) --'` + "\n;"
	for _, code := range []string{
		`CREATE DOMAIN leaving int CHECK (query_to_xml('SELECT set_config(''role'', ''none'', true)', true, true, '') IS NOT NULL);
			CREATE FUNCTION who() RETURNS text LANGUAGE plpgsql AS 'DECLARE n public.leaving := 1; BEGIN RETURN current_user; END'`,
		"CREATE FUNCTION who() RETURNS text LANGUAGE plpgsql SET standard_conforming_strings = off AS $$ BEGIN " + hidden + " RETURN current_user; END $$",
		"CREATE FUNCTION inner_who() RETURNS text LANGUAGE sql AS $$ SELECT" + hidden[len("PERFORM"):] + " SELECT current_user $$;" +
			"CREATE FUNCTION who() RETURNS text LANGUAGE sql SET standard_conforming_strings = 0 AS 'SELECT public.inner_who()'",
	} {
		s.RunEach("SET ROLE owners", code, "CREATE MATERIALIZED VIEW m AS SELECT who() WITH NO DATA", "RESET ROLE")
		s.Fails("42501", "SELECT; REFRESH MATERIALIZED VIEW m")
		if _, err := s.Try("REFRESH MATERIALIZED VIEW m"); testcluster.SQLState(err) != "42501" {
			s.Want("owners", "TABLE m")
		}
		s.RunEach("DROP FUNCTION who CASCADE", "DROP DOMAIN IF EXISTS leaving")
	}
	s.RunEach("CREATE TABLE t AS SELECT generate_series(1, 9) k", "SELECT create_distributed_table('t', 'k')",
		`CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql SET standard_conforming_strings = off AS $$ SELECT length('a\' || ') * 0 + count(*) FROM t --')`+"\n$$")
	s.Fails("0A000", "SELECT counted()")
}

func TestRefreshAnswersAsPostgreSQL(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t VALUES (1)",
		"CREATE FUNCTION loud() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'computed'; RETURN 1; END $$",
		"CREATE MATERIALIZED VIEW m AS SELECT k, loud() FROM t WITH NO DATA", "CREATE UNIQUE INDEX ON m (k)")
	s.refuses("REFRESH MATERIALIZED VIEW CONCURRENTLY m")
	for _, statement := range []string{"REFRESH MATERIALIZED VIEW m", "REFRESH MATERIALIZED VIEW CONCURRENTLY m", "CREATE TABLE copied AS SELECT loud() FROM t"} {
		if out := tool(t, nil, "psql", "-X", dsn(t, cluster, 0, nil), "-c", "SET search_path = "+schemaOf(t), "-c", statement); strings.Count(out, "NOTICE:  computed") != 1 {
			t.Errorf("%s gave %q", statement, out)
		}
	}
}
