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

// The join folds the function twice, so its second PREPARE meets the first on any backend. A call of it gets 0A000.
func TestWhatFoldedCodeLeavesOnABackend(t *testing.T) {
	clerk := openFolded(t, "PREPARE mine AS SELECT")
	clerk.RunEach("CREATE TABLE lure (v int)", "CREATE STATISTICS again ON (v + zero()) FROM lure")
	_, err := clerk.Try("SELECT count(*) FROM lure a, lure b")
	testcluster.KnownBug(t, "folded-code-leaves-traces", testcluster.SQLState(err) == "42P05")
}
