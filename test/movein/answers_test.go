package movein_test

import (
	"net/url"
	"os"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

func loginError(t *testing.T, dsn, role, password string) string {
	address, err := url.Parse(dsn)
	testcluster.Check(t, err)
	address.User = url.UserPassword(role, password)
	conn, err := pgx.Connect(t.Context(), address.String())
	if err == nil {
		testcluster.Check(t, conn.Close(t.Context()))
	}
	return testcluster.SQLState(err)
}

func TestWhatWouldChangeAnAnswerMustBeAcceptedByName(t *testing.T) {
	m, server, cluster := start(t, "CREATE ROLE app LOGIN PASSWORD 'p'; CREATE ROLE former LOGIN PASSWORD 'p'; CREATE ROLE near LOGIN PASSWORD 'p'", "")
	server.Run("CREATE DATABASE shop TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en'")
	m.from += " dbname=shop"
	old := testcluster.Dial(t, m.from)
	old.Run(`CREATE TABLE sales (id int PRIMARY KEY, seller name, amount int); INSERT INTO sales VALUES (1, 'app', 10), (2, 'other', 20);
		ALTER TABLE sales ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY own ON sales USING (seller = current_user); GRANT ALL ON sales TO app;
		CREATE VIEW turnover AS SELECT sum(amount) FROM sales; CREATE VIEW mine WITH (security_invoker) AS TABLE sales;
		CREATE FUNCTION sold() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM sales'`)
	testcluster.Check(t, os.WriteFile(old.Run("SHOW hba_file"), []byte(`local all all trust
		host all former all reject
		host all all 10.0.0.0/8 scram-sha-256
		host shop app,former 192.168.0.0/16 scram-sha-256
		host all all all reject
`), 0o600))
	names := []string{"collation", "view public.turnover", "function public.sold()", "login former", "login near"}
	var accept []string
	for _, name := range names {
		accept = append(accept, "--accept="+name)
	}
	m.fails("--switch", "--accept 'collation'", "--accept 'view public.turnover'", "--accept 'function public.sold()'", "--accept 'login former'", "--accept 'login near'")
	m.fails(accept[0], "--accept 'login near'", "nothing was changed")
	m.pause(accept...)
	m.must("--switch")

	// Forced row security hides no row from the comparison.
	dialAs(t, m.to, "app").Want("2", "INSERT INTO sales VALUES (3, 'app', 5); SELECT count(*) FROM sales")
	m.must("--compare")
	cluster.Run("CREATE INDEX later ON sales (seller)")
	m.fails("--back", "--accept 'index public.later'")
	m.must("--back", "--accept=index public.later")
	old.Want("35", "TABLE turnover")
	m.must("--finish")
	cluster.Want("0; 0", traces+"; SELECT count(*) FROM pg_roles WHERE rolname ~ 'import'")
}

func TestOwnersKeepExactlyTheirRights(t *testing.T) {
	m, server, _ := start(t, "CREATE ROLE app LOGIN PASSWORD 'p'", "SELECT create_distributed_table('ledger', 'id')")
	server.Run("CREATE DATABASE shop OWNER app")
	m.from += " dbname=shop"
	old := testcluster.Dial(t, m.from)
	old.Run(`REVOKE ALL ON SCHEMA public FROM PUBLIC; SET ROLE app; CREATE TABLE ledger (id int PRIMARY KEY); INSERT INTO ledger VALUES (1), (2);
		REVOKE UPDATE, DELETE, TRUNCATE ON ledger FROM app; CREATE TABLE jpg_temp (id serial PRIMARY KEY); RESET ROLE`)
	m.pause()
	old.Run("DELETE FROM ledger WHERE id = 2")
	m.must("--switch")
	app := dialAs(t, m.to, "app")
	app.Fails("42501", "DELETE FROM ledger")
	app.Want("1", "TABLE ledger")
	app.RunEach("CREATE TABLE orders (id int)", "INSERT INTO jpg_temp DEFAULT VALUES")
}

func TestRolesAndMaterializedViewsComeAsTheyAreAtTheSwitch(t *testing.T) {
	m, old, cluster := start(t, `CREATE ROLE staff; CREATE ROLE app LOGIN PASSWORD 'old' IN ROLE staff; CREATE ROLE leaver LOGIN PASSWORD 'p';
		ALTER ROLE app SET lock_timeout = '5s'; ALTER DATABASE postgres SET app.motto = 'old';
		CREATE TABLE t (id int PRIMARY KEY); CREATE FUNCTION twice(bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN 2 * $1; END'; GRANT SELECT ON t TO app;
		CREATE MATERIALIZED VIEW total AS SELECT twice(count(*)) AS n FROM t; ALTER MATERIALIZED VIEW total OWNER TO app; CREATE UNIQUE INDEX ON total (n);
		CREATE MATERIALIZED VIEW emptied AS TABLE t; CREATE MATERIALIZED VIEW filled AS TABLE t WITH NO DATA`, "SELECT create_distributed_table('t', 'id')")
	m.pause()
	old.Run(`ALTER ROLE app PASSWORD 'p'; REVOKE staff FROM app; DROP ROLE leaver; CREATE ROLE hired LOGIN PASSWORD 'p' IN ROLE staff;
		ALTER ROLE app RESET ALL; ALTER DATABASE postgres SET app.motto = 'new'; ALTER DATABASE postgres SET timezone = 'Asia/Tokyo';
		INSERT INTO t VALUES (1); REFRESH MATERIALIZED VIEW total; REFRESH MATERIALIZED VIEW filled; REFRESH MATERIALIZED VIEW emptied WITH NO DATA; INSERT INTO t VALUES (2)`)
	m.must("--switch")
	dialAs(t, m.to, "app").Want("f|t|0|Asia/Tokyo|new", `SELECT pg_has_role('staff', 'MEMBER'), pg_has_role('hired', 'staff', 'MEMBER'),
		current_setting('lock_timeout'), current_setting('timezone'), current_setting('app.motto', true)`)
	for role, password := range map[string]string{"app": "old", "leaver": "p"} {
		if code := loginError(t, m.to, role, password); code != "28P01" {
			t.Errorf("the login of %s gave %q", role, code)
		}
	}
	cluster.Want("2; 1", "TABLE total; TABLE filled")
	cluster.Fails("55000", "TABLE emptied")
	cluster.RunEach("REFRESH MATERIALIZED VIEW total", "REFRESH MATERIALIZED VIEW filled", "INSERT INTO t VALUES (3)", "REFRESH MATERIALIZED VIEW total")
	m.fails("--back", "--accept 'rows of public.filled'")
	cluster.Run("REFRESH MATERIALIZED VIEW filled")
	m.must("--back")
	old.Want("6; 3", "TABLE total; SELECT count(*) FROM filled")
}
