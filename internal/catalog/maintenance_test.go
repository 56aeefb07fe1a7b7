package catalog_test

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

// installed returns the superuser's session on a server of its own that has schema sluice.
func installed(t *testing.T) testcluster.Session {
	dsn := plainpg.Start(t)
	testcluster.Dial(t, dsn).Run("CREATE DATABASE sluice")
	config, err := pgxpool.ParseConfig(dsn)
	testcluster.Check(t, err)
	config.ConnConfig.Database = "sluice"
	db, err := pgxpool.NewWithConfig(context.Background(), config)
	testcluster.Check(t, err)
	t.Cleanup(db.Close)
	testcluster.Check(t, catalog.Install(t.Context(), db, catalog.Site{Shards: 2, Token: []byte("token"), Password: "password"}))
	conn, err := db.Acquire(t.Context())
	testcluster.Check(t, err)
	t.Cleanup(conn.Release)
	return testcluster.Session{Conn: conn.Conn(), T: t}
}

func TestMaintenanceHasOnlyTheOwnersRights(t *testing.T) {
	s := installed(t)
	s.Run(`CREATE ROLE tenant; CREATE SCHEMA closed; CREATE TABLE closed.t AS SELECT generate_series(1, 5) AS k; ALTER TABLE closed.t OWNER TO tenant;
		CREATE FUNCTION public.attempt(sql text) RETURNS text LANGUAGE plpgsql AS 'BEGIN EXECUTE sql; RETURN current_user; END'`)
	const attempt = "SELECT sluice.as_owner('closed.t', $$SELECT attempt('%s')$$, 'token')"
	s.Want("tenant", attempt, "SELECT")
	for _, sql := range []string{
		"RESET ROLE", "SET ROLE postgres", "RESET SESSION AUTHORIZATION", "TABLE pg_authid", "CREATE TEMP TABLE pg_class ()",
		"PREPARE p AS SELECT", "DEALLOCATE ALL", "DECLARE c CURSOR WITH HOLD FOR SELECT", "LISTEN c",
	} {
		if _, err := s.Try(attempt, sql); testcluster.SQLState(err) != "42501" && testcluster.SQLState(err) != "0A000" {
			t.Errorf("%s gave %v", sql, err)
		}
	}
	s.Run(attempt, "SET search_path = closed; SET datestyle = german")
	s.Want(`"$user", public|ISO, MDY`, "SELECT current_setting('search_path'), current_setting('datestyle')")
	s.Fails("42501", "SELECT sluice.as_owner('closed.t', 'SELECT 1', 'guess')", "SET ROLE tenant; SELECT sluice.run_as_owner('closed.t', 'SELECT 1', '')")

	s.Run("ALTER TABLE closed.t ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; REVOKE ALL ON closed.t FROM tenant")
	const state = `SELECT relforcerowsecurity, relacl, nspacl, (SELECT count(*) FROM pg_class), (SELECT count(*) FROM pg_proc)
		FROM pg_class, pg_namespace WHERE relname = 't' AND nspname = 'closed'`
	before := s.Run(state)
	s.Want("4", "SELECT sluice.as_owner('closed.t', 'DELETE FROM closed.t WHERE k = 1; SELECT count(*) FROM closed.t', 'token')")
	s.Want(before, state)
}
