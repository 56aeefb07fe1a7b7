package catalog_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestInstallReplacesWhatAnotherReleaseDefined(t *testing.T) {
	dsn := plainpg.Start(t)
	testcluster.Dial(t, dsn).Run("CREATE DATABASE sluice")
	config, err := pgxpool.ParseConfig(dsn)
	testcluster.Check(t, err)
	config.ConnConfig.Database = "sluice"
	db, err := pgxpool.NewWithConfig(t.Context(), config)
	testcluster.Check(t, err)
	defer db.Close()
	conn, err := db.Acquire(t.Context())
	testcluster.Check(t, err)
	defer conn.Release()
	s := testcluster.Session{Conn: conn.Conn(), T: t}
	site := catalog.Site{Shards: 2, Token: []byte("token"), Password: "password"}
	testcluster.Check(t, catalog.Install(t.Context(), db, site))

	const objects = `SELECT (SELECT md5(string_agg(pg_get_functiondef(oid), '' ORDER BY pg_get_functiondef(oid))) FROM pg_proc WHERE pronamespace = 'sluice'::regnamespace),
		(SELECT array_agg(relname ORDER BY relname) FROM pg_class WHERE relnamespace = 'sluice'::regnamespace), 'sluice.shard_of(text)'::regprocedure::oid`
	want := s.Run(objects)
	s.Run(`CREATE FUNCTION sluice.gone() RETURNS int RETURN 1;
		CREATE VIEW sluice.gone_too AS SELECT sluice.gone();
		ALTER EXTENSION plpgsql DROP FUNCTION sluice.digest;
		DROP FUNCTION sluice.digest;
		CREATE FUNCTION sluice.digest() RETURNS text RETURN 'another type';
		CREATE OR REPLACE FUNCTION sluice.shard_of(v text) RETURNS integer RETURN 7;
		UPDATE sluice.release SET installed = 'another'`)
	testcluster.Check(t, catalog.Install(t.Context(), db, site))
	s.Want(want, objects)

	s.Run(`CREATE VIEW public.mine AS SELECT shard FROM sluice.sizes;
		CREATE FUNCTION public.counters() RETURNS bigint RETURN (SELECT count(*) FROM sluice.additive_columns);
		UPDATE sluice.release SET installed = 'another'`)
	const users = "SELECT pg_get_viewdef('mine'), pg_get_function_sqlbody('counters'::regproc), (TABLE mine)"
	written := s.Run(users)
	testcluster.Check(t, catalog.Install(t.Context(), db, site))
	s.Want(want, objects)
	s.Want(written, users)

	s.Run("UPDATE sluice.release SET steps = steps || '{9_future.sql}'")
	if err := catalog.Install(t.Context(), db, site); err == nil || !strings.Contains(err.Error(), "later release") {
		t.Errorf("a shard of a later release gave %v", err)
	}
}

// Under a client's role these describe the cluster, and not the backend that runs the script.
func TestScriptsDoNotAskTheClustersViews(t *testing.T) {
	names, err := filepath.Glob("sql/*.sql")
	testcluster.Check(t, err)
	use := regexp.MustCompile(`(?m)^[^-\n]*(-[^-\n]+)*\b(pg_locks|pg_stat_activity|pg_backend_pid\()`)
	for _, name := range names {
		script, err := os.ReadFile(name)
		testcluster.Check(t, err)
		if line := use.Find(script); line != nil && name != "sql/6_views_of_activity.sql" {
			t.Errorf("%s must use pg_lock_status(), pg_stat_get_activity() or sluice.backend_pid() in: %s", name, line)
		}
	}
}
