package sql_test

import (
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestShowAllHasTheSessionsValues(t *testing.T) {
	conn := cluster.Connect(t, 0)
	results, err := conn.PgConn().Exec(t.Context(), "SET statement_timeout = '7min'; SHOW ALL").ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	shown := map[string]string{}
	for _, row := range results[1].Rows {
		shown[string(row[0])] = string(row[1])
	}
	if tag := results[1].CommandTag.String(); tag != "SHOW" || shown["statement_timeout"] != "7min" || shown["default_transaction_isolation"] != "repeatable read" {
		t.Errorf("%s gave %v", tag, shown)
	}
}

func TestPrivilegesAndWarningsOfTheDatabase(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	admin := testcluster.Dial(t, c.DSNs()[0])
	admin.RunEach("CREATE ROLE visitor", "CREATE TABLE own (k int)", "GRANT visitor TO sluice")
	const ask = `SELECT concat(has_database_privilege('visitor', 'sluice', 'CONNECT'), has_database_privilege('public', oid, 'connect'),
		has_database_privilege('visitor'::regrole::oid, oid, 'CONNECT, TEMP'), has_database_privilege('sluice', 'CONNECT')) FROM pg_database WHERE datname = 'sluice'`
	admin.Want("tttt", ask)
	admin.RunEach("REVOKE CONNECT ON DATABASE sluice FROM PUBLIC")
	admin.Want("fftt", ask)
	admin.RunEach("GRANT CONNECT ON DATABASE sluice TO visitor")
	admin.Want("tftt", ask)

	config, err := pgx.ParseConfig(c.DSNs()[0])
	if err != nil {
		t.Fatal(err)
	}
	var warnings []string
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { warnings = append(warnings, n.Message) }
	conn, err := pgx.ConnectConfig(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	for _, sql := range []string{"ANALYZE", "VACUUM", "SET ROLE visitor", "ANALYZE"} {
		if _, err := conn.Exec(t.Context(), sql); err != nil {
			t.Fatal(err)
		}
	}
	if len(warnings) != 1 {
		t.Errorf("only the visitor should be warned, of one table: %q", warnings)
	}
}

func TestCodeSeesTheConnection(t *testing.T) {
	conn := cluster.Connect(t, 0)
	_, err := conn.Exec(t.Context(), `CREATE TABLE callers (k int, ends text); SELECT create_distributed_table('callers', 'k');
		CREATE FUNCTION note_caller() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			NEW.ends := format('%s:%s %s:%s', inet_client_addr(), inet_client_port(), inet_server_addr(), inet_server_port()); RETURN NEW; END $$;
		CREATE TRIGGER note BEFORE INSERT ON callers FOR EACH ROW EXECUTE FUNCTION note_caller(); INSERT INTO callers SELECT generate_series(1, 12)`)
	if err != nil {
		t.Fatal(err)
	}
	socket := conn.PgConn().Conn()
	want := socket.LocalAddr().String() + " " + socket.RemoteAddr().String()
	var got string
	if err := conn.QueryRow(t.Context(), "SELECT string_agg(DISTINCT ends, ',') FROM callers").Scan(&got); err != nil || got != want {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}
