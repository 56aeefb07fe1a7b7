package schema_test

import (
	"net/url"
	"path/filepath"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const application = `
	GRANT CREATE ON SCHEMA public TO app;
	SET ROLE app;
	CREATE TYPE mood AS ENUM ('good');
	CREATE TABLE entry (tenant int, id bigint GENERATED ALWAYS AS IDENTITY (INCREMENT 5), n serial, mood mood);
	SELECT create_distributed_table('entry', 'tenant');
	INSERT INTO entry (tenant) SELECT generate_series(1, 30);
	CREATE FUNCTION entries(who int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM entry WHERE tenant = who';
	CREATE TABLE secret (tenant int, note text);
	SELECT create_distributed_table('secret', 'tenant');
	INSERT INTO secret SELECT generate_series(1, 30), 'hidden';
	ALTER TABLE secret ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
	CREATE POLICY own ON secret USING (tenant = 7);
	CREATE MATERIALIZED VIEW totals AS SELECT count(*), current_user::text AS who FROM entry;
	RESET ROLE`

// The commands are those of docs/operations.md. Each restore is dumped again, since an error could grow with each.
func TestAnApplicationSurvivesDumpAndRestore(t *testing.T) {
	const roles = `CREATE ROLE app; GRANT app TO sluice; CREATE ROLE backup LOGIN PASSWORD 'p' BYPASSRLS IN ROLE sluice`
	source := testcluster.Start(t, testcluster.Options{Shards: 3, Gateways: 1})
	s := source.Session(t, 0)
	s.RunEach(roles, application, "ALTER DATABASE sluice SET timezone = 'Asia/Tokyo'")
	s.Fails("42501", "CREATE ROLE admin CREATEROLE; GRANT admin TO sluice; SET ROLE admin; CREATE ROLE peek BYPASSRLS")
	const rights = "SELECT nspacl FROM pg_namespace WHERE nspname = 'public'"
	wantRights := s.Run(rights)

	for round, format := range []string{"plain", "custom"} {
		dump := filepath.Join(t.TempDir(), "dump")
		tool(t, nil, "pg_dump", "--format", format, "-f", dump, dsn(t, source, 0, url.UserPassword("backup", "p")))
		target := testcluster.Start(t, testcluster.Options{Shards: 2 + 2*round, Gateways: 1})
		target.Session(t, 0).Run(roles)
		if format == "plain" {
			tool(t, nil, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump, dsn(t, target, 0, nil))
		} else {
			tool(t, nil, "pg_restore", "--single-transaction", "-d", dsn(t, target, 0, nil), dump)
		}

		s := target.Session(t, 0)
		s.Want("Asia/Tokyo", "SHOW timezone")
		s.Want(wantRights, rights)
		s.Want("30|app", "TABLE totals")
		s.Want("app|5; app|1", "SELECT sequenceowner, increment_by FROM pg_sequences ORDER BY sequencename")
		s.Want("app", "SELECT DISTINCT tableowner FROM pg_tables WHERE schemaname = 'public'")
		s.Want([]string{"151|31", "156|32"}[round], "BEGIN; INSERT INTO entry (tenant) VALUES (2) RETURNING id, n; ROLLBACK")
		s.Want("1", "SELECT count(*) FROM secret")
		testcluster.Dial(t, dsn(t, target, 0, url.UserPassword("backup", "p"))).Want("30", "SELECT count(*) FROM secret")
		source = target
	}
}
