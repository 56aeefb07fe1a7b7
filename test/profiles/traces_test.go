package profiles_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestFoldedSettingStaysWithItsSession(t *testing.T) {
	newSession(t, `CREATE TABLE letters (id int PRIMARY KEY, house text); SELECT create_distributed_table('letters', 'id');
		INSERT INTO letters SELECT n, 'house ' || n % 3 FROM generate_series(1, 30) n;
		CREATE FUNCTION my_house() RETURNS text LANGUAGE sql IMMUTABLE RETURN current_setting('post.house');
		CREATE POLICY mine ON letters USING (house = my_house());
		ALTER TABLE letters ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	for range 3 {
		for _, house := range []string{"house 0", "house 1", "house 2"} {
			s := newSession(t, "SET post.house = '"+house+"'")
			s.Want(house, "SELECT max(house) FROM letters")
			s.Want(house+"; house 2", "BEGIN; DELETE FROM letters WHERE id < 0; SELECT max(house) FROM letters; "+
				"SET LOCAL post.house = 'house 2'; SELECT max(house) FROM letters; ROLLBACK")
		}
	}
}

func TestCompiledTypesStayWithTheirSearchPath(t *testing.T) {
	newSession(t, `CREATE SCHEMA whole; CREATE TABLE whole.rates (rate int); INSERT INTO whole.rates VALUES (3);
		CREATE SCHEMA exact; CREATE TABLE exact.rates (rate numeric); INSERT INTO exact.rates VALUES (2.25);
		SET search_path = whole;
		CREATE FUNCTION public.rate() RETURNS numeric LANGUAGE plpgsql AS
			'DECLARE r rates.rate%TYPE := (SELECT rate FROM rates); BEGIN RETURN r; END'`)
	for range 3 {
		newSession(t, "SET search_path = whole").Want("3", "SELECT public.rate()")
		newSession(t, "SET search_path = exact").Want("2.25", "SELECT public.rate()")
	}

	// The path changes once the transaction has its backend. The write shows no result, so it can be retried.
	newSession(t, "SET search_path = whole").Want("3", "SELECT public.rate()")
	newSession(t, "SET search_path = whole").Want("2.25",
		"BEGIN; DELETE FROM rates WHERE false; SET LOCAL search_path = exact; SELECT public.rate(); COMMIT")
}

func TestMigrationDoesNotMeetOthersCompiledTypes(t *testing.T) {
	newSession(t, `CREATE TABLE tolls (toll int); INSERT INTO tolls VALUES (1);
		CREATE FUNCTION toll() RETURNS numeric LANGUAGE plpgsql AS 'DECLARE t tolls.toll%TYPE := 1.25; BEGIN RETURN t; END'`)
	newSession(t).Want("1", "SELECT toll()")
	newSession(t).Want("1.25", "BEGIN; ALTER TABLE tolls ALTER toll TYPE numeric; SELECT toll(); COMMIT")
	newSession(t).Want("1.25", "SELECT toll()")
}

func TestSeedStaysWithItsSession(t *testing.T) {
	newSession(t, `CREATE FUNCTION reseed() RETURNS void LANGUAGE plpgsql AS 'BEGIN PERFORM setseed(0.5); END'`)
	seen := map[string]bool{}
	for range 4 {
		if _, err := newSession(t).Try("SELECT reseed()"); err != nil {
			testcluster.WantError(t, err, "0A000")
		}
		drawn := newSession(t).Run("SELECT random()")
		if seen[drawn] {
			t.Fatalf("two sessions drew %s", drawn)
		}
		seen[drawn] = true
	}
}

func TestExtensionsSettingStaysWithItsSession(t *testing.T) {
	s := newSession(t, `CREATE EXTENSION IF NOT EXISTS pg_trgm; CREATE TABLE bounds (id int PRIMARY KEY, bound real);
		SELECT create_distributed_table('bounds', 'id'); INSERT INTO bounds SELECT generate_series(1, 4), 0`)
	s.Run("UPDATE bounds SET bound = set_limit(0.75) WHERE id = 1")
	newSession(t).Want("0.3", "UPDATE bounds SET bound = show_limit() WHERE id = 1 RETURNING bound")
	s.Want("0.75", "SELECT DISTINCT show_limit() FROM bounds")
	s.Run("SELECT set_limit(0.5)")
	s.Want("0.5", "SELECT DISTINCT show_limit() FROM bounds")
}

func TestTemporaryTableLeavesOthersFreeToSizeBuffers(t *testing.T) {
	const temporary = "BEGIN; CREATE TEMPORARY TABLE scratch ON COMMIT DROP AS SELECT 1 AS n; COMMIT"
	newSession(t, temporary)
	s := newSession(t, "SET temp_buffers = '24MB'", temporary)
	s.Want("24MB", "SELECT current_setting('temp_buffers')")
}

func TestSequencesLastValueStaysWithItsSession(t *testing.T) {
	first := newSession(t, "CREATE SEQUENCE stubs CACHE 50; CREATE SEQUENCE slips")
	second := newSession(t)
	first.Want("1", "SELECT nextval('stubs')")
	first.Want("2", "SELECT nextval('stubs')")
	second.Fails("0A000", "SELECT currval('stubs')", "SELECT lastval()")
	first.Run("SELECT nextval('stubs')")
	second.Want("1; 1", "SELECT nextval('slips'); SELECT currval('slips')")
	second.Fails("0A000", "SELECT nextval('slips'); SELECT currval('stubs')")
}

func TestSequencesLastValueIsNeverOutdated(t *testing.T) {
	s := newSession(t, "CREATE SEQUENCE chits")
	recall := func(want string) {
		t.Helper()
		if got, err := s.Try("SELECT currval('chits')"); err != nil {
			testcluster.WantError(t, err, "0A000")
		} else if got != want {
			t.Errorf("currval is %s, want %s", got, want)
		}
	}
	// While another session holds the backend that was used last, this one draws on the other.
	for range 3 {
		s.Run("SELECT nextval('chits')")
		other := newSession(t, "BEGIN", "SELECT pg_advisory_xact_lock(77)")
		last := s.Run("SELECT nextval('chits')")
		other.Run("COMMIT")
		recall(last)
	}
	for _, discard := range []string{"DISCARD SEQUENCES", "DISCARD ALL"} {
		s.RunEach("SELECT nextval('chits')", discard)
		recall("an error")
	}
	s.Fails("0A000", "BEGIN; SELECT nextval('chits'); DISCARD SEQUENCES; SELECT lastval()")
	s.Run("ROLLBACK")
	s.Fails("0A000", "SELECT pg_listening_channels()")
}
