package sql_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// inSchema returns a session in a schema that lasts as long as the test.
func inSchema(t *testing.T, name string) testcluster.Session {
	s := cluster.Session(t, 0)
	s.Run("CREATE SCHEMA %s; SET search_path = %[1]s", name)
	t.Cleanup(func() {
		_, err := s.Exec(context.Background(), "ROLLBACK; DROP SCHEMA "+name+" CASCADE")
		testcluster.Check(t, err)
	})
	return s
}

func TestAnAuditTriggerGetsTheClientsText(t *testing.T) {
	s := inSchema(t, "audited")
	s.RunEach("CREATE TABLE asked (k int, n serial, q text DEFAULT current_query()); CREATE TABLE trail (k int, q text)",
		"SELECT create_distributed_table('asked', 'k'), create_distributed_table('trail', 'k')",
		"CREATE FUNCTION trace() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO trail VALUES (NEW.k, current_query()); RETURN NULL; END'",
		"CREATE TRIGGER trace AFTER INSERT OR UPDATE ON asked FOR EACH ROW EXECUTE FUNCTION trace()",
		"PREPARE ask AS INSERT INTO asked VALUES ($1)")
	wantTrail := func(texts ...string) {
		t.Helper()
		s.Want(strings.Join(texts, "/"), "SELECT string_agg(DISTINCT q, '/' ORDER BY q) FROM trail")
		s.Run("DELETE FROM trail")
	}
	for _, sql := range []string{
		"INSERT INTO asked (k) VALUES (1), (2), (3), (4), (5), (6)",
		"INSERT INTO asked VALUES (7)", "INSERT INTO asked VALUES (8)", "INSERT INTO asked VALUES (9)",
		"/* by <Zoë> */ UPDATE asked SET n = 0; -- all", "BEGIN; EXECUTE ask (5 + 5); INSERT INTO asked SELECT generate_series(11, 19); COMMIT",
		"INSERT INTO asked VALUES (20), (21) -- " + strings.Repeat("long ", 2<<20),
	} {
		s.Run(sql)
		wantTrail(sql)
	}
	s.Want("INSERT INTO asked VALUES (9)", "SELECT q FROM asked WHERE k = 9")

	texts := []string{"INSERT INTO asked VALUES ($1)", "UPDATE asked SET n = 1 WHERE k = $1"}
	var batch pgconn.Batch
	for i := range 8 {
		batch.ExecParams(texts[i/2%2], [][]byte{fmt.Append(nil, i)}, nil, nil, nil)
	}
	testcluster.Check(t, s.PgConn().ExecBatch(t.Context(), &batch).Close())
	wantTrail(texts...)

	const load = "copy asked (k) from stdin"
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n2\n3\n"), load)
	testcluster.Check(t, err)
	wantTrail(load)
}

func TestCurrentQueryInOtherStatements(t *testing.T) {
	s := inSchema(t, "echoed")
	s.RunEach("CREATE TABLE echoes (q text DEFAULT current_query())", "SELECT create_reference_table('echoes')", "CREATE VIEW echo AS SELECT current_query()")
	for _, sql := range []string{
		"SELECT  current_query() WHERE now() > '2000-01-01'", "TABLE  echo;", "BEGIN; DECLARE c CURSOR FOR TABLE echo; FETCH c",
		"BEGIN; INSERT INTO echoes DEFAULT VALUES; TABLE echoes", "SELECT set_config('echo.q', current_query(), true)",
		"BEGIN; DO 'BEGIN PERFORM set_config(''echo.q'', current_query(), true); END'; SHOW echo.q",
		"BEGIN; CREATE TEMP TABLE said (q text DEFAULT current_query()); INSERT INTO said DEFAULT VALUES; TABLE said",
		"BEGIN; CREATE TABLE said AS TABLE echo; TABLE said",
		"BEGIN; INSERT INTO echoes VALUES (''); ALTER TABLE echoes ADD again text DEFAULT current_query(); SELECT again FROM echoes",
	} {
		for _, text := range []string{sql, sql + " -- " + strings.Repeat("long ", 2000)} {
			s.Want(text, text)
			s.Run("ROLLBACK")
		}
	}
}

func TestCurrentQueryInDynamicSQL(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1}).Session(t, 0)
	s.Run("CREATE FUNCTION run(q text, OUT got text) LANGUAGE plpgsql AS 'BEGIN EXECUTE q INTO got; END'")
	const sql = "SELECT run('SELECT current_query()'); -- "
	s.Want(sql, sql)
	s.Fails("0A000", sql+strings.Repeat("long ", 2000))
}

// Each call of now() or current_query() takes apart all that its shard was told, so that must stay short.
func TestALongTextIsNotDecodedForEachRow(t *testing.T) {
	s := inSchema(t, "lengthy")
	s.RunEach("CREATE TABLE said (k int, q text); SELECT create_distributed_table('said', 'k')",
		`CREATE FUNCTION say() RETURNS boolean LANGUAGE plpgsql AS $$ DECLARE told int := length(current_setting('backtrace_functions')); BEGIN
			FOR k IN 1..8 LOOP INSERT INTO said VALUES (k, current_query()); END LOOP;
			RETURN told + length(current_setting('backtrace_functions')) < length(current_query()); END $$`,
		"CREATE FUNCTION forged() RETURNS text LANGUAGE sql AS $$ SELECT set_config('sluice.long_text', 'harmless', true); SELECT current_query() $$")
	long := " -- " + strings.Repeat("Zoë_, ", 4000)
	s.Want("t", "SELECT say()"+long)
	s.Want("SELECT say()"+long, "SELECT DISTINCT q FROM said")
	s.Fails("0A000", "SELECT forged()"+long)
}
