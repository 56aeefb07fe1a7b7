package calls

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// cards has a column that the clerk may not read, and a trigger that sees it.
const cards = `
	CREATE TABLE cards (id int PRIMARY KEY, label text, pin text); CREATE TABLE edits (how_many bigint);
	SELECT create_distributed_table('cards', 'id');
	INSERT INTO cards SELECT i, 'old', 'hidden' FROM generate_series(1, 8) i;
	CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$ BEGIN
		INSERT INTO edits SELECT count(*) FROM changed; RETURN NULL; END $$;
	CREATE TRIGGER tally AFTER UPDATE ON cards REFERENCING NEW TABLE changed EXECUTE FUNCTION tally()`

func openCards(t *testing.T) (owner, clerk testcluster.Session) {
	owner = join(t, cluster, 0)
	owner.RunEach("CREATE SCHEMA "+schemaOf(t), cards)
	clerk, role := asClerk(t, owner)
	owner.Run("GRANT SELECT (id, label), UPDATE (label) ON cards TO %s", role)
	return owner, clerk
}

func TestOnlyItsTriggerReadsATransitionTable(t *testing.T) {
	_, clerk := openCards(t)
	clerk.RunEach("CREATE TABLE notes (id int PRIMARY KEY, seen text); SELECT create_distributed_table('notes', 'id')",
		`INSERT INTO notes SELECT generate_series(1, 8);
		CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SELECT min(pin) FROM ' || 'changed' INTO NEW.seen; RETURN NULL; END $$;
		CREATE TRIGGER look AFTER UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION look()`)
	clerk.Fails("42P01", "WITH w AS (UPDATE cards SET label = 'new' RETURNING id) UPDATE notes SET seen = 'yes' WHERE id IN (TABLE w)")
}

func TestOnlyPostgresBeginsAFiring(t *testing.T) {
	owner, clerk := openCards(t)
	// The clerk's trigger has the name, the depth and the function's name of the owner's.
	clerk.RunEach("CREATE TABLE notes (id int PRIMARY KEY); SELECT create_distributed_table('notes', 'id'); INSERT INTO notes VALUES (1)",
		`CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			IF sluice.begin_firing('cards'::regclass, 'tally', 'UPDATE', '{"changed": "{}"}') IS NULL THEN END IF; EXECUTE 'SELECT' || ''; RETURN OLD; END $$`,
		"CREATE TRIGGER tally BEFORE DELETE ON notes FOR EACH ROW EXECUTE FUNCTION tally()")
	clerk.Fails("0A000", "WITH w AS (UPDATE cards SET label = 'new') DELETE FROM notes")

	// A function cannot pass for one of Sluice's, which would let the trigger fire once for both its statements.
	owner.Run(`CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$ BEGIN
			INSERT INTO edits VALUES (0); RETURN NULL; END $$;
		CREATE TRIGGER note BEFORE UPDATE ON cards EXECUTE FUNCTION note()`)
	for _, name := range []string{"run_for_key", `"sluice.x"`} {
		clerk.Run("CREATE FUNCTION %s(k int) RETURNS int LANGUAGE sql AS $$ UPDATE cards SET label = 'x' WHERE id = k RETURNING id $$", name)
		clerk.Run("SELECT %s(1), %[1]s(1)", name)
	}
	clerk.RunEach("CREATE FUNCTION twice(k int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN FOR i IN 1..2 LOOP "+
		"UPDATE cards SET label = '\nPL/pgSQL function pg_sluice.step_as_' WHERE id = k; END LOOP; END $$", "SELECT twice(1)")
	owner.Want("0|6; 1|6", "SELECT how_many, count(*) FROM edits GROUP BY 1 ORDER BY 1")
}

func TestCodeIsSentNoPrintedTrees(t *testing.T) {
	owner, clerk := openCards(t)
	owner.Run("CREATE VIEW pins WITH (security_barrier) AS SELECT count(DISTINCT pin) AS n FROM cards; GRANT SELECT ON pins TO PUBLIC")
	config := clerk.Config()
	var heard []string
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { heard = append(heard, n.Message) }
	conn, err := pgconn.ConnectConfig(t.Context(), &config.Config)
	testcluster.Check(t, err)
	defer conn.Close(t.Context())
	for _, setting := range []string{"plan", "parse", "rewritten"} {
		clerk.Run(`CREATE OR REPLACE FUNCTION look() RETURNS bigint LANGUAGE plpgsql SET debug_print_%s = on SET client_min_messages = log SET search_path FROM CURRENT
			AS $$ BEGIN RAISE LOG 'looking'; RETURN (SELECT n FROM pins); END $$`, setting)
		_, err = conn.Exec(t.Context(), "SELECT c"+schemaOf(t)+".look()").ReadAll()
		testcluster.Check(t, err)
	}
	if got := strings.Join(heard, ","); got != "looking,looking,looking" {
		t.Errorf("the client has heard %.200s", got)
	}
}

func TestARefusalQuotesNoValueOfACall(t *testing.T) {
	owner, clerk := openCards(t)
	owner.Run(`CREATE FUNCTION due() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$ DECLARE n bigint; BEGIN
		EXECUTE 'SELECT count(*) FROM cards WHERE $1::tstzrange IS NOT NULL' INTO n USING '[2001-02-03,tomorrow)'::text; RETURN n; END $$`)
	if _, err := clerk.Try("SELECT due()"); testcluster.SQLState(err) != "0A000" || strings.Contains(err.Error(), "2001") {
		t.Error(err)
	}
}

func TestACallSeesTheSessionsOfItsRole(t *testing.T) {
	owner, clerk := openCards(t)
	clerk.Run(`CREATE FUNCTION ask(query text, OUT n int) LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN EXECUTE query INTO n; END $$`)
	const shown = "SELECT count(query) FROM sluice.sessions WHERE pid = pg_backend_pid()"
	owner.Want("1", shown)
	owner.Want("0", "SELECT c%s.ask('%s')", schemaOf(t), shown)
	owner.Fails("42501", "SELECT c"+schemaOf(t)+".ask('SELECT count(*) FROM sluice.lock_waits')")
}

// A role can call these, and so disturb only the order of its own statement's triggers.
func TestForgedCuesDropNoPosts(t *testing.T) {
	owner, clerk := openCards(t)
	owner.Run(`CREATE TABLE notes (id int PRIMARY KEY, ok boolean); SELECT create_distributed_table('notes', 'id'); GRANT INSERT ON notes TO PUBLIC;
		CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$ BEGIN
			INSERT INTO edits VALUES (NEW.id); RETURN NULL; END $$;
		CREATE TRIGGER note AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION note()`)
	clerk.Run(`CREATE FUNCTION forge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.ok := sluice.admit_row(false) OR sluice.enter_block(0); RETURN NEW; END $$`)
	owner.Run("CREATE TRIGGER forge BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION c%s.forge()", schemaOf(t))
	clerk.Run("INSERT INTO notes VALUES (1), (2), (3), (4), (5), (6), (7), (8) ON CONFLICT DO NOTHING")
	owner.Want("8|36", "SELECT count(*), sum(how_many) FROM edits")
}

func TestACopysTriggerActsBeforeItsDefaults(t *testing.T) {
	s := openBank(t, cluster)
	s.Run(`CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM setval('outbox_id_seq', 100); RETURN NULL; END $$;
		CREATE TRIGGER skip BEFORE INSERT ON outbox EXECUTE FUNCTION skip()`)
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n2\n3\n"), "COPY outbox (leg) FROM STDIN")
	testcluster.Check(t, err)
	s.Want("101; 102; 103", "SELECT id FROM outbox ORDER BY leg")
	s.Want("104", "SELECT nextval('outbox_id_seq')")
	s.RunEach("DELETE FROM outbox", "EXPLAIN ANALYZE INSERT INTO outbox (leg) VALUES (1), (2)")
	s.Want("101; 102", "SELECT id FROM outbox ORDER BY leg")
}

func TestAStepsTextHasNoGatheredRows(t *testing.T) {
	owner, clerk := openCards(t)
	owner.Run(`CREATE VIEW pins WITH (security_barrier) AS SELECT count(DISTINCT pin) AS n FROM cards; GRANT SELECT ON pins TO PUBLIC;
		CREATE FUNCTION relabel(new text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path FROM CURRENT AS $$ DECLARE secret text := 'hidden'; BEGIN
			UPDATE cards SET label = 1 / (length(secret) - length(pin)) || new; END $$`)
	// The block and the function both run on shard 0, so the block's backend runs the last step.
	clerk.RunEach(`CREATE TABLE seen (what text); CREATE FUNCTION pry(n bigint, OUT stack text) LANGUAGE plpgsql AS $$ BEGIN
			PERFORM FROM seen; GET DIAGNOSTICS stack = PG_CONTEXT; stack := concat(n, stack, (SELECT string_agg(statement, '') FROM pg_cursor())); END $$`,
		"DO $$ DECLARE stack text := (SELECT pry(n) FROM pins); BEGIN INSERT INTO seen VALUES (stack); END $$")
	if seen := clerk.Run("TABLE seen"); !strings.Contains(seen, "step_as_") || strings.Contains(seen, "hidden") {
		t.Errorf("the clerk's function has seen %s", seen)
	}
	// Only the part for the code's own shard is a step.
	for id := range 8 {
		_, err := clerk.Try(`SELECT relabel('SQL statement "') FROM cards WHERE id = %d + 1`, id)
		if e := testcluster.WantError(t, err, "22012"); strings.Contains(e.Where, "hidden") {
			t.Errorf("the error's context is %s", e.Where)
		}
	}
}

func TestACopyThatSkipsRowsFiresNoTriggersOutOfOrder(t *testing.T) {
	s := openBank(t, cluster)
	if s.Int("SHOW server_version_num") < 170000 {
		t.Skip("ON_ERROR is new in PostgreSQL 17")
	}
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader("1\t0\n2\tbad\n"), "COPY legs (account, amount) FROM STDIN (ON_ERROR ignore)")
	testcluster.WantError(t, err, "0A000")
	_, err = s.PgConn().CopyFrom(t.Context(), strings.NewReader("8\t0\n9\tbad\n"), "COPY accounts FROM STDIN (ON_ERROR ignore)")
	testcluster.Check(t, err)
}
