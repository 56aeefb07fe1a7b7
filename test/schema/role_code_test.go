package schema_test

import (
	"net/url"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestNoFunctionChangesARoleUnseen(t *testing.T) {
	// Only a cluster of plain tables lets a function run SQL that the gateway cannot see.
	own := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	own.Session(t, 0).RunEach("CREATE FUNCTION run(q text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE q; END $$",
		"CREATE ROLE staff", "CREATE ROLE member", "CREATE USER lead PASSWORD 'old'", "GRANT staff TO lead WITH ADMIN OPTION", "GRANT CREATE ON SCHEMA public TO lead")
	s := session{testcluster.Dial(t, dsn(t, own, 0, url.UserPassword("lead", "old")))}
	s.refuses("SELECT run('ALTER ROLE lead PASSWORD ''new''')", "SELECT run('GRANT staff TO member')")
	s.refuses("CREATE TABLE t (); SELECT run('ALTER ROLE lead PASSWORD ''new''')")
	s.RunEach("ALTER ROLE lead PASSWORD 'next'; SELECT run('SELECT 1')")
	s.RunEach(inBlock("EXECUTE format('ALTER ROLE %I PASSWORD %L', 'lead', 'new')"))
	testcluster.Dial(t, dsn(t, own, 0, url.UserPassword("lead", "new"))).Want("f", "SELECT pg_has_role('member', 'staff', 'MEMBER')")
}

func TestARoleWithoutRightsChangesItsPasswordInATransaction(t *testing.T) {
	own := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	admin := own.Session(t, 0)
	admin.RunEach("CREATE USER clerk PASSWORD 'first'", "CREATE TABLE t (k int)", "GRANT INSERT ON t TO clerk", "SET statement_timeout = '1min'")
	as := func(password string) session {
		return session{testcluster.Dial(t, dsn(t, own, 0, url.UserPassword("clerk", password)))}
	}
	s := as("first")
	s.RunEach("BEGIN", "ALTER ROLE clerk PASSWORD 'undone'", "ROLLBACK", "BEGIN ISOLATION LEVEL READ COMMITTED")
	s.Want("ALTER ROLE", "ALTER ROLE clerk PASSWORD 'second'")
	s.RunEach("SAVEPOINT a", "ALTER ROLE clerk PASSWORD 'undone'", "ROLLBACK TO a")
	admin.Run("COMMENT ON TABLE t IS 'the schema is not locked'")
	as("first")
	s.Run("COMMIT")
	as("second").Run("BEGIN; ALTER ROLE CURRENT_USER PASSWORD 'third'; INSERT INTO t VALUES (1); COMMIT")
	as("third").Fails("42501", "BEGIN; ALTER ROLE sluice PASSWORD 'mine'")
	admin.Want("1", "TABLE t")
}

// The name of a prepared transaction holds its session's secret, from which all that session's later ids follow.
func TestNoClientSeesAPreparedTransactionsName(t *testing.T) {
	s, first := begin(t), onShard(t, cluster, 0)
	first.RunEach("BEGIN", "PREPARE TRANSACTION 'secret'")
	defer first.Run("ROLLBACK PREPARED 'secret'")
	first.Want("1", "SELECT count(*) FROM pg_prepared_xacts WHERE gid = 'secret'")
	s.Want("t|0", "SELECT count(prepared) > 0, count(*) FILTER (WHERE gid ~ 'secret') FROM pg_prepared_xacts")
	s.Fails("42501", "SELECT pg_prepared_xact()")
}

func TestNoFunctionChangesOwnersOrDefaultsUnseen(t *testing.T) {
	own := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	admin := session{own.Session(t, 0)}
	admin.RunEach("CREATE FUNCTION run(q text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE q; END $$",
		"CREATE ROLE staff", "CREATE USER lead PASSWORD 'p' IN ROLE staff", "GRANT CREATE ON SCHEMA public TO lead, staff")
	s := session{testcluster.Dial(t, dsn(t, own, 0, url.UserPassword("lead", "p")))}
	s.RunEach("CREATE TABLE t (k int)")
	s.refuses("SELECT run('REASSIGN OWNED BY lead TO staff')", "SELECT run('ALTER ROLE lead SET work_mem = 77')",
		"CREATE TABLE u (); SELECT run('REASSIGN OWNED BY lead TO staff')")
	admin.refuses("SELECT run('REVOKE CONNECT ON DATABASE sluice FROM PUBLIC')", "SELECT run('GRANT CREATE ON DATABASE sluice TO lead')")
	s.RunEach("REASSIGN OWNED BY lead TO staff; SELECT run('SELECT 1')",
		"BEGIN", "CREATE TEMP TABLE scratch (id serial)", "SELECT lo_create(0), run('SELECT 1')", "COMMIT")
	admin.RunEach("GRANT CREATE ON DATABASE sluice TO lead; SELECT run('SELECT 1')")
	onShard(t, own, 1).Want("staff", "SELECT tableowner FROM pg_tables WHERE tablename = 't'")
}

func TestOnlyTheDefaultRoleMakesTheMonitoringRole(t *testing.T) {
	own := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1})
	admin := own.Session(t, 0)
	admin.Run("CREATE USER lead PASSWORD 'p' CREATEROLE")
	s := testcluster.Dial(t, dsn(t, own, 0, url.UserPassword("lead", "p")))
	s.Fails("42501", "CREATE ROLE sluice_monitor ROLE lead", "CREATE ROLE mine ROLE lead; ALTER ROLE mine RENAME TO sluice_monitor")
	admin.Run("CREATE ROLE sluice_monitor")
	s.Run("CREATE ROLE mine")
}

func TestIdentitiesGoByTheRoleThatCodeRunsAs(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 2}).Session(t, 0)
	s.RunEach("CREATE ROLE clerk", "GRANT clerk TO sluice", "CREATE SCHEMA own AUTHORIZATION clerk",
		"CREATE TABLE t (k int GENERATED ALWAYS AS IDENTITY, v int)", "SELECT create_distributed_table('t', 'k')",
		"CREATE FUNCTION add() RETURNS int LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO t (v) VALUES (1) RETURNING k'", "SET ROLE clerk",
		"CREATE FUNCTION own.burn() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS $$SELECT sluice.nextval('public.t_k_seq')$$")
	s.Want("1", "SELECT add()")
	s.Run("RESET ROLE")
	s.Fails("42501", "SELECT own.burn()")
}
