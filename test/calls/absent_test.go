package calls

import (
	"strings"
	"testing"
)

// A COPY whose triggers may call takes only so much input, and each call takes a round trip.
func TestATriggerMakesNoCallsWhileItsTemporaryTableIsAbsent(t *testing.T) {
	s := openBank(t, cluster)
	s.RunEach("CREATE TABLE notes (id int, body text, who text, stack text); SELECT create_distributed_table('notes', 'id')",
		`CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			NEW.body := NULL;
			SELECT name INTO NEW.who FROM actor;
			RETURN NEW;
		EXCEPTION WHEN undefined_table THEN
			GET STACKED DIAGNOSTICS NEW.stack = PG_EXCEPTION_CONTEXT;
			RETURN NEW;
		END $$`,
		"CREATE TRIGGER stamp BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION stamp()",
		"BEGIN", "CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT generate_series(1, 20) AS id", "INSERT INTO notes SELECT id FROM staged", "COMMIT")
	s.Want("20|0", "SELECT count(*), count(*) FILTER (WHERE strpos(stack, 'sluice') > 0) FROM notes")
	rows := strings.Repeat("1\t"+strings.Repeat("x", 1<<20)+"\n", 65)
	if _, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(rows), "COPY notes (id, body) FROM STDIN"); err != nil {
		t.Fatal(err)
	}
}
