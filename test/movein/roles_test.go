package movein_test

import (
	"net/url"
	"regexp"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

// moveIn returns what the command prints.
func moveIn(t *testing.T, old string, c *testcluster.Cluster) string {
	return move{t, old, c.DSNs()[0], "SELECT create_reference_table('users'), create_distributed_table('contacts', 'user_id')"}.must("--switch")
}

func dialAs(t *testing.T, dsn, role string) testcluster.Session {
	u, err := url.Parse(dsn)
	testcluster.Check(t, err)
	u.User = url.UserPassword(role, "p")
	return testcluster.Dial(t, u.String())
}

func TestMovingInFromOnePostgreSQL(t *testing.T) {
	c, old := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1}), plainpg.Start(t)
	testcluster.Dial(t, old).RunEach("CREATE ROLE reader LOGIN PASSWORD 'p'", `CREATE ROLE "the ""old"" owner"`,
		"ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO reader",
		`ALTER DEFAULT PRIVILEGES FOR ROLE "the ""old"" owner" GRANT USAGE ON SEQUENCES TO reader`,
		"CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE contacts (user_id int PRIMARY KEY REFERENCES users); CREATE TABLE notes (note text PRIMARY KEY)",
		"INSERT INTO users SELECT generate_series(1, 10); INSERT INTO contacts TABLE users",
		"INSERT INTO notes VALUES ('ALTER DEFAULT PRIVILEGES FOR ROLE x stays')",
		"CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM contacts")
	moveIn(t, old, c)
	c.Session(t, 0).Run("CREATE TABLE later AS SELECT 1")
	dialAs(t, c.DSNs()[0], "reader").Want("10|1|ALTER DEFAULT PRIVILEGES FOR ROLE x stays", "SELECT * FROM totals, later, notes")
}

func TestMovingInKeepsRolesAndSettingsOrSaysThatItDoesNot(t *testing.T) {
	c, old := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1}), plainpg.Start(t)
	source := testcluster.Dial(t, old)
	source.RunEach("ALTER SYSTEM SET datestyle = 'SQL, DMY'", "ALTER SYSTEM SET timezone = 'Asia/Tokyo'", `
		ALTER DATABASE postgres SET timezone = 'America/New_York'; ALTER DATABASE postgres SET app.motto = E'it''s a=b, \\c\n\\q';
		ALTER DATABASE postgres SET log_statement = ddl; ALTER ROLE ALL SET intervalstyle = iso_8601;
		CREATE ROLE staff; CREATE ROLE "Night shift"; COMMENT ON ROLE staff IS 'who''s in';
		CREATE ROLE clerk LOGIN PASSWORD 'p' VALID UNTIL '2999-01-02 00:00Z' IN ROLE staff, pg_monitor CONNECTION LIMIT 5;
		CREATE ROLE boss LOGIN PASSWORD 'p' NOINHERIT CREATEROLE CREATEDB BYPASSRLS; GRANT "Night shift" TO boss WITH ADMIN OPTION;
		CREATE ROLE leaver LOGIN PASSWORD 'p' VALID UNTIL '2020-01-01' IN ROLE staff; CREATE ROLE stranger LOGIN PASSWORD 'p';
		CREATE ROLE dated LOGIN PASSWORD 'md500000000000000000000000000000000';
		ALTER ROLE clerk SET search_path = "$user", "A, ""b", public; ALTER ROLE boss SET search_path = '';
		ALTER ROLE clerk IN DATABASE postgres SET statement_timeout = '77s'; ALTER ROLE clerk SET statement_timeout = '66s';
		ALTER ROLE clerk IN DATABASE template1 SET lock_timeout = '55s'; ALTER ROLE clerk SET default_transaction_read_only = on;
		REVOKE ALL ON DATABASE postgres FROM PUBLIC; GRANT CONNECT ON DATABASE postgres TO staff; GRANT ALL ON DATABASE postgres TO boss;
		GRANT SET ON PARAMETER log_statement TO boss;
		CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE contacts (user_id int PRIMARY KEY);
		CREATE MATERIALIZED VIEW closing AS SELECT extract(day FROM timestamptz '2026-11-30 21:00-05'); GRANT SELECT ON closing TO staff;
		ALTER DATABASE postgres SET default_transaction_read_only = on`)
	grantsHaveOptions := source.Int("SHOW server_version_num") >= 160000
	if grantsHaveOptions {
		source.Run(`GRANT "Night shift" TO clerk WITH INHERIT false, SET false`)
	}

	said := regexp.MustCompile(`left behind: .*`).FindAllString(moveIn(t, old, c), -1)
	want := []string{
		"left behind: CONNECTION LIMIT of clerk", "left behind: CREATEDB of boss", "left behind: the MD5 password of dated",
		"left behind: the comment of the database", "left behind: the membership of clerk in pg_monitor", "left behind: the rights on parameter log_statement",
		"left behind: the setting default_transaction_read_only of the database", "left behind: the setting log_statement of the database",
		"left behind: the whole superuser role of " + source.Run("SELECT current_user"),
	}
	if slices.Sort(said); !slices.Equal(said, want) {
		t.Errorf("the commands said\n%q\nand not\n%q", said, want)
	}

	clerk, boss := dialAs(t, c.DSNs()[0], "clerk"), dialAs(t, c.DSNs()[0], "boss")
	for name, value := range map[string]string{
		"timezone": "America/New_York", "datestyle": "SQL, DMY", "intervalstyle": "iso_8601", "app.motto": "it's a=b, \\c\n\\q",
		"search_path": `"$user", "A, ""b", public`, "statement_timeout": "77s", "lock_timeout": "0", "transaction_read_only": "on",
	} {
		clerk.Want(value, "SHOW "+name)
	}
	clerk.Want(source.Run("TABLE closing"), "TABLE closing")
	c.Session(t, 0).Run("REFRESH MATERIALIZED VIEW closing")
	clerk.Want("30|f|who's in", "SELECT *, has_database_privilege('sluice', 'TEMP'), shobj_description('staff'::regrole, 'pg_authid') FROM closing")
	clerk.Want("t", "SELECT rolvaliduntil = '2999-01-02 00:00Z' FROM pg_roles WHERE rolname = 'clerk'")
	if grantsHaveOptions {
		clerk.Want("t|f", "SELECT pg_has_role('Night shift', 'MEMBER'), pg_has_role('Night shift', 'USAGE, SET')")
	}
	boss.Want("f|t|t|{}", `SELECT pg_has_role('Night shift', 'USAGE'), pg_has_role('Night shift', 'MEMBER WITH ADMIN OPTION'), rolbypassrls,
		current_schemas(false) FROM pg_roles WHERE rolname = 'boss'`)
	boss.RunEach("CREATE ROLE hired", "CREATE SCHEMA plans")
	for role, code := range map[string]string{"leaver": "28P01", "stranger": "42501"} {
		address, err := url.Parse(c.DSNs()[0])
		testcluster.Check(t, err)
		address.User = url.UserPassword(role, "p")
		if _, err := pgx.Connect(t.Context(), address.String()); testcluster.SQLState(err) != code {
			t.Errorf("the login of %s gave %v", role, err)
		}
	}
}

func TestRightsThatPublicHasLostAreAnObstacle(t *testing.T) {
	m, old, _ := start(t, "CREATE EXTENSION pgcrypto; CREATE ROLE guest; CREATE TABLE t (id int PRIMARY KEY); GRANT ALL ON ALL FUNCTIONS IN SCHEMA public TO guest", "")
	m.must("--check")
	old.Run("REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC; REVOKE SELECT ON pg_proc FROM PUBLIC; REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC")
	m.fails("--check", "--accept 'rights in pgcrypto'", "--accept 'rights in pg_catalog'", "--accept 'rights in plpgsql'")
	m.must("--switch", "--accept=rights in pgcrypto", "--accept=rights in pg_catalog", "--accept=rights in plpgsql")
}

func TestAPlacementFileCommitsNoCheck(t *testing.T) {
	m, _, cluster := start(t, "CREATE TABLE t (id int PRIMARY KEY)", "BEGIN; SELECT create_distributed_table('t', 'id'); COMMIT;")
	m.must("--check")
	cluster.Want("t", "SELECT to_regclass('t') IS NULL")
	m.must("--switch")
	cluster.Want("1", "SELECT count(*) FROM pg_seclabels WHERE objoid = 't'::regclass")
}
