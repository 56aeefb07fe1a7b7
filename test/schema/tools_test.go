package schema_test

import (
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func inSchema(t *testing.T) []string { return []string{"PGOPTIONS=-c search_path=" + schemaOf(t)} }

const shop = `
	CREATE TYPE state AS ENUM ('new', 'paid');
	CREATE TABLE country (id serial PRIMARY KEY, name text);
	CREATE TABLE customer (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, country int REFERENCES country);
	CREATE TABLE orders (customer bigint REFERENCES customer, id serial, state state[], day int, PRIMARY KEY (customer, id, day)) PARTITION BY LIST (day);
	CREATE TABLE orders_rest PARTITION OF orders DEFAULT;
	CREATE TABLE notes (note text);
	CREATE TABLE former () INHERITS (country);
	CREATE VIEW totals AS SELECT count(*) FROM orders;
	CREATE FUNCTION spent(who bigint, OUT n bigint) LANGUAGE sql AS 'SELECT count(*) FROM orders WHERE customer = who';
	INSERT INTO country (name) VALUES ('a'), ('b');
	INSERT INTO customer (country) SELECT 1 + g % 2 FROM generate_series(1, 50) g;
	INSERT INTO notes VALUES (E'two\nlines');
	SELECT create_reference_table('country'), create_distributed_table('customer', 'id'), create_distributed_table('orders', 'customer'),
		create_distributed_function('spent(bigint)', 'who');
	INSERT INTO orders (customer, state, day) SELECT id, '{new,paid}', 1 FROM customer`

func dumpRestoresIntoAnotherShardCount(t *testing.T, source *testcluster.Cluster) {
	target := begin(t)
	from := session{source.Session(t, 0)}
	from.RunEach("CREATE SCHEMA "+schemaOf(t), "SET search_path = "+schemaOf(t), shop)
	target.RunEach("DROP SCHEMA " + schemaOf(t))
	dump := filepath.Join(t.TempDir(), "dump.sql")
	tool(t, nil, "pg_dump", "-f", dump, dsn(t, source, 0, nil))
	tool(t, nil, "psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump, dsn(t, cluster, 0, nil))

	for _, query := range []string{"TABLE notes", "TABLE totals", "SELECT * FROM orders ORDER BY id", "SELECT spent(17)",
		"SELECT name, count(*) FROM customer c JOIN country ON country.id = c.country GROUP BY 1 ORDER BY 1",
		"SELECT objname, label FROM pg_seclabels WHERE objname !~ '\\.\\w+\\.|^t_' ORDER BY 1"} {
		target.Want(from.RunEach(query), query)
	}
	target.placed("orders", "customer", 50)
	target.Want("51", "INSERT INTO customer (country) VALUES (2) RETURNING id")
	target.RunEach("INSERT INTO orders (customer, day) SELECT id, 2 FROM customer")
	target.Want("101", "SELECT count(DISTINCT id) FROM orders")
}

func TestPsqlDescribes(t *testing.T) {
	begin(t).RunEach(shop)
	address := dsn(t, cluster, 1, nil)
	for command, want := range map[string]string{
		`\d`: "orders_rest", `\d+ orders`: "orders_customer_fkey", `\d customer`: "generated always as identity", `\dt+`: "notes", `\di`: "country_pkey",
		`\d+ totals`: "count(*)", `\d orders_id_seq`: "Owned by", `\df+`: "spent", `\sf spent`: "CREATE OR REPLACE", `\dT+`: "paid", `\dn+`: "public",
		`\du`: "sluice", `\l`: "sluice", `\dx`: "plpgsql", `\dp`: "customer", `\dP`: "orders",
	} {
		if out := tool(t, inSchema(t), "psql", "-X", "-c", command, address); !strings.Contains(out, want) {
			t.Errorf("%s lacks %q:\n%s", command, want, out)
		}
	}
}

func TestPgbench(t *testing.T) {
	s, address := begin(t), dsn(t, cluster, 0, nil)
	tool(t, inSchema(t), "pgbench", "-i", "-q", "--foreign-keys", address)
	s.RunEach(`SELECT create_reference_table('pgbench_branches'), create_reference_table('pgbench_tellers'),
		create_distributed_table('pgbench_accounts', 'aid'), create_distributed_table('pgbench_history', 'aid')`)
	s.placed("pgbench_accounts", "aid", 100000)
	tool(t, inSchema(t), "pgbench", "-c", "2", "-t", "20", "--max-tries", "1000", address)
	s.Want("40|t", "SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts) FROM pgbench_history")
}

// libpq returns the environment in which a client reaches the test's schema.
func libpq(t *testing.T) []string {
	u, _ := url.Parse(dsn(t, cluster, 0, nil))
	password, _ := u.User.Password()
	return append(inSchema(t), "PGHOST="+u.Hostname(), "PGPORT="+u.Port(), "PGUSER=sluice", "PGDATABASE=sluice", "PGPASSWORD="+password, "PYTHONDONTWRITEBYTECODE=1")
}

func TestSysbench(t *testing.T) {
	s, env := begin(t), libpq(t)
	args := []string{"oltp_read_write", "--db-driver=pgsql", "--table-size=1000", "--threads=2", "--events=40", "--pgsql-db=sluice", "--pgsql-user=sluice"}
	for _, variable := range env {
		if name, value, _ := strings.Cut(variable, "="); name == "PGHOST" || name == "PGPORT" || name == "PGPASSWORD" {
			args = append(args, "--pgsql-"+strings.ToLower(name[2:])+"="+value)
		}
	}
	tool(t, env, "sysbench", append(args, "prepare")...)
	s.RunEach("SELECT create_distributed_table('sbtest1', 'id')")
	tool(t, env, "sysbench", append(args, "run")...)
	s.placed("sbtest1", "id", 1000)
}

// The applications check their own answers.
func TestApplications(t *testing.T) {
	for _, name := range []string{"django", "sqlalchemy"} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			tool(t, libpq(t), "/usr/bin/python3", filepath.Join("testdata", name+"_shop.py"))
			s.placed("shop_customer", "id", 20)
		})
	}
}
