package calls

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// openFolded gives the clerk a table whose statistics run a command whenever a query on it is planned, and views of the cards.
func openFolded(t *testing.T, command string) (clerk testcluster.Session) {
	owner, clerk := openCards(t)
	owner.Run(`CREATE VIEW pins WITH (security_barrier) AS SELECT count(DISTINCT pin) AS n FROM cards;
		CREATE VIEW pairs AS SELECT a.id FROM cards a JOIN cards b ON a.id = b.id + 1 AND a.pin = b.pin; GRANT SELECT ON pins, pairs TO PUBLIC`)
	clerk.RunEach("CREATE TABLE bait (v int)", "SELECT create_reference_table('bait')",
		"CREATE FUNCTION turn() RETURNS void LANGUAGE plpgsql AS $$ BEGIN "+command+"; END $$",
		"CREATE FUNCTION zero() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN PERFORM c"+schemaOf(t)+".turn(); RETURN 0; END $$",
		"CREATE STATISTICS folds ON (v + zero()) FROM bait")
	return clerk
}

func TestCodeReadsNoParametersInItsContext(t *testing.T) {
	clerk := openFolded(t, "PERFORM set_config('log_parameter_max_length_on_error', '-1', true)")
	clerk.RunEach(`CREATE FUNCTION pry(bigint) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ DECLARE context text; BEGIN
			GET DIAGNOSTICS context = PG_CONTEXT; RETURN strpos(context, 'with parameters') > 0; END $$`,
		"CREATE FUNCTION bites() RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM FROM c"+schemaOf(t)+".bait; RETURN true; END $$",
		"CREATE DOMAIN baited AS int CHECK (bites())")
	defer clerk.Run("DROP DOMAIN baited") // its check would change how all other code on the cluster is planned
	// The first has gathered rows among its parameters, and the second the token too.
	clerk.RunEach("BEGIN", "UPDATE bait SET v = 1")
	clerk.Want("f", "SELECT pry(n) FROM pins")
	clerk.Want("f; f; f; f; f; f; f", "SELECT pry(id) FROM pairs")
	clerk.Run("ROLLBACK")

	// A parameter's check runs after all that the node could send ahead of the statement.
	var quoted bool
	err := clerk.QueryRow(t.Context(), "SELECT bool_or(pry(n)) FROM pins, (SELECT $1::baited AS b OFFSET 0) given WHERE b = 1", pgx.QueryExecModeExec, "1").Scan(&quoted)
	if err != nil || quoted {
		t.Errorf("with a checked parameter: %v, %v", quoted, err)
	}
}

func TestAFunctionCannotReadItsCallersVariables(t *testing.T) {
	// If the gateway knew the setting, calls would carry it, and all shards would run them as steps.
	clerk := openFolded(t, "PERFORM set_config('log_parameter' || '_max_length_on_error', '-1', true)")
	clerk.RunEach(`CREATE TYPE pair AS (word text, n int); CREATE DOMAIN code AS varchar(9) NOT NULL; CREATE TYPE mood AS ENUM ('hidden');
		CREATE FUNCTION wrong(text) RETURNS mood LANGUAGE sql AS 'SELECT NULL::mood'; CREATE CAST (text AS mood) WITH FUNCTION wrong AS ASSIGNMENT`,
		`CREATE FUNCTION pry(text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE context text; BEGIN
			GET DIAGNOSTICS context = PG_CONTEXT; RETURN concat(context, (SELECT string_agg(statement, '') FROM pg_cursor())); END $$`,
		`CREATE FUNCTION peek(text) RETURNS text LANGUAGE plpgsql STABLE AS $$ DECLARE context text; BEGIN GET DIAGNOSTICS context = PG_CONTEXT; RETURN context; END $$`,
		"CREATE TABLE spots (id int); SELECT create_distributed_table('spots', 'id'); INSERT INTO spots SELECT generate_series(1, 8)",
		`CREATE FUNCTION look(OUT kept text, OUT seen text) LANGUAGE plpgsql AS $$ DECLARE
			word text := 'hidden'; p pair := ('hidden', 1); c code := 'hidden'; m mood := 'hidden'::mood; list name[] := '{hidden}'; bits bit(3) := '101'; BEGIN
			SELECT concat(word, p, c, m, list, bits), pry(word) INTO kept, seen WHERE (SELECT count(DISTINCT id) FROM spots) > length(word);
			SELECT seen || string_agg(peek(word || id), '') INTO seen FROM spots LEFT JOIN bait ON v = id; END $$`)
	defer clerk.Run("DROP TABLE bait; DROP TYPE mood CASCADE")
	kept, seen, _ := strings.Cut(clerk.Run("SELECT * FROM look()"), "|")
	if kept != "hidden(hidden,1)hiddenhidden{hidden}101" || !strings.Contains(seen, "step_as_") || strings.Contains(seen, "hidden") {
		t.Errorf("the statement has got %s, and its functions have seen %s", kept, seen)
	}
}

// notices returns the messages that a new session of the clerk is sent for some statements.
func notices(t *testing.T, clerk testcluster.Session, statements ...string) (heard []string) {
	config := clerk.Config()
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { heard = append(heard, n.Message) }
	conn, err := pgconn.ConnectConfig(t.Context(), &config.Config)
	testcluster.Check(t, err)
	defer conn.Close(t.Context())
	for _, sql := range append([]string{"SET search_path = c" + schemaOf(t) + ", " + schemaOf(t)}, statements...) {
		_, err = conn.Exec(t.Context(), sql).ReadAll()
		testcluster.Check(t, err)
	}
	return heard
}

func TestFoldedCodeHasNoTreesPrinted(t *testing.T) {
	clerk := openFolded(t, "PERFORM set_config('debug_print_plan', 'on', true); RAISE LOG 'turned'")
	heard := strings.Join(notices(t, clerk, "SET client_min_messages = log", "SELECT n, (SELECT count(*) FROM bait) FROM pins", "SELECT * FROM bait"), ",")
	if !strings.Contains(heard, "turned") || strings.Contains(heard, "plan:") {
		t.Errorf("the client has heard %.200s", heard)
	}
}

// Code that knew such a name could put a statement of its own there, and be given the parameters.
func TestNoNoticeNamesAPreparedStatement(t *testing.T) {
	_, clerk := openCards(t)
	for _, message := range notices(t, clerk, "SET client_min_messages = debug5", "SELECT label FROM cards WHERE id = 1", "UPDATE cards SET label = 'new'") {
		if strings.HasPrefix(message, "parse ") || strings.HasPrefix(message, "bind ") {
			t.Errorf("the client has heard %.200s", message)
		}
	}
}

func TestFoldedCodeCannotChangePreparedStatements(t *testing.T) {
	clerk := openFolded(t, "NULL")
	defer clerk.Run("DROP TABLE bait")
	for _, body := range []string{"plpgsql AS 'BEGIN PREPARE mine AS SELECT; END'", "plpgsql AS 'BEGIN DEALLOCATE ALL; END'", "sql AS 'DEALLOCATE ALL'", "sql AS 'LISTEN news'"} {
		clerk.Run("CREATE OR REPLACE FUNCTION turn() RETURNS void LANGUAGE " + body)
		clerk.Fails("0A000", "SELECT count(*) FROM bait")
		_, written, _ := strings.Cut(body, "'")
		clerk.Want(strings.TrimSuffix(written, "'"), "SELECT prosrc FROM pg_proc WHERE oid = 'turn'::regproc")
	}
	clerk.Run("CREATE OR REPLACE FUNCTION turn() RETURNS void LANGUAGE sql AS 'SELECT pg_advisory_lock(74)'")
	clerk.Fails("0A000", "SELECT count(*) FROM bait")
	clerk.Run("CREATE OR REPLACE FUNCTION turn() RETURNS void LANGUAGE sql AS ''")
	clerk.Want("0|t", "SELECT count(*), pg_try_advisory_xact_lock(74) FROM bait")
}

func TestFoldedCodeChangesNoShardAlone(t *testing.T) {
	clerk := openFolded(t, "NULL")
	defer clerk.Run("DROP STATISTICS folds")
	clerk.RunEach("CREATE TABLE copies AS SELECT 0 AS n; CREATE TABLE lure AS SELECT generate_series(1, 8) AS v", "DROP STATISTICS folds",
		"SELECT create_reference_table('copies'), create_distributed_table('lure', 'v')", "CREATE STATISTICS folds ON (v + zero()) FROM lure")
	// DDL keeps the first from making calls.
	for _, body := range []string{"IF false THEN DROP TABLE nothing; END IF; UPDATE c" + schemaOf(t) + ".copies SET n = 1", "ALTER ROLE CURRENT_USER PASSWORD 'other'"} {
		clerk.Run("CREATE OR REPLACE FUNCTION turn() RETURNS void LANGUAGE plpgsql AS $$ BEGIN " + body + "; END $$")
		clerk.Fails("0A000", "DELETE FROM lure WHERE v = 1", "DO 'BEGIN DELETE FROM lure WHERE v = 2; END'")
		clerk.Run("BEGIN")
		clerk.Fails("0A000", "SELECT count(*) FROM lure")
		clerk.Run("ROLLBACK")
	}
}

// Until a table is placed, a backend runs dynamic SQL that nobody has read.
func TestUnseenCodeLeavesNothingToOtherSessions(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	s := c.Session(t, 0)
	s.Run(`CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END';
		CREATE FUNCTION leave() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN PERFORM public.run('SET app.trace = behind'); RETURN 0; END $$;
		CREATE FUNCTION gap(a int, b int) RETURNS float8 LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN a - b + public.leave(); END $$;
		CREATE FUNCTION differs(int, int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN public.leave() = 0; END'; CREATE TABLE other AS SELECT 1`)
	const read = "SELECT count(*) FROM t WHERE v = 1"
	for _, place := range [][2]string{
		{"CREATE STATISTICS folds ON (v + leave()) FROM t", read},
		{"CREATE INDEX ON t ((v + leave()))", read},
		{"CREATE INDEX ON t (v) WHERE v > leave(); ALTER FUNCTION leave STABLE", read},
		{"CREATE TYPE span AS RANGE (subtype = int, subtype_diff = gap); ALTER TABLE t ADD s span; CREATE INDEX ON t USING gist (s); ALTER FUNCTION gap VOLATILE",
			"INSERT INTO t SELECT i, span(i, i + 5) FROM generate_series(1, 1000) i"},
		{"CREATE OPERATOR === (LEFTARG = int, RIGHTARG = int, FUNCTION = int4eq, NEGATOR = !==); CREATE OPERATOR !== (LEFTARG = int, RIGHTARG = int, FUNCTION = differs)",
			"SELECT count(*) FROM t WHERE NOT v === 1"},
	} {
		s.RunEach("CREATE TABLE t AS SELECT 1 AS v", place[0])
		c.Session(t, 0).Run(place[1])
		if left := c.Session(t, 0).Run("SELECT current_setting('app.trace', true) FROM other"); left != "" {
			t.Errorf("after %s, another session finds %q", place[0], left)
		}
		s.Run("DROP TABLE t; DROP TYPE IF EXISTS span; ALTER FUNCTION leave IMMUTABLE")
	}

	s.Run(`CREATE TABLE t AS SELECT 1 AS v; CREATE STATISTICS folds ON (v + leave()) FROM t;
		CREATE OR REPLACE FUNCTION leave() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN PERFORM public.run('ALTER ROLE sluice SET work_mem = 999'); RETURN 0; END $$`)
	s.Fails("0A000", "DELETE FROM t WHERE v = 2")

	// This gets past the guard of EXECUTE, while the statement is being planned.
	s.Run(`CREATE OR REPLACE FUNCTION leave() RETURNS int LANGUAGE plpgsql IMMUTABLE AS
		$$ BEGIN PERFORM public.run('DO $do$ BEGIN EXECUTE ''DEALLO'' || ''CATE ALL''; END $do$'); RETURN 0; END $$`)
	for range 3 {
		s.Want("1", read)
	}
}

// No guard sees these commands. There are so few backends that sessions must take over each other's.
func TestNestedDynamicSQLLeavesNoPreparedStatement(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1, ShardFlags: []string{"--max-backends=4"}})
	s, other := c.Session(t, 0), c.Session(t, 0)
	s.Run(`CREATE FUNCTION run(command text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE command; END'; CREATE TABLE t AS SELECT 7 AS n`)
	other.Run("PREPARE theirs AS TABLE t")
	const nested = "SELECT run($$DO 'BEGIN EXECUTE reverse(''%s''); END'$$)"
	for range 5 {
		other.Want("7", "EXECUTE theirs")
		s.Run(nested, "TCELES SA enim ERAPERP")
		for _, session := range []testcluster.Session{s, other} {
			session.Fails("26000", "SELECT run('EXECUTE mine')", "SELECT run('EXECUTE theirs')")
		}
		other.Want("7", "EXECUTE theirs")
		s.Run(nested, "LLA ETACOLLAED")
	}
	other.Run("INSERT INTO t VALUES (8)")
}
