package profiles_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

var startedMetric = regexp.MustCompile(`(?m)^sluice_backends_started_total (\d+)$`)

func backendsStarted(t *testing.T, c *testcluster.Cluster) (total int) {
	for shard := range 2 {
		response, err := http.Get("http://" + c.Primary(t, shard).HTTPAddr + "/metrics")
		testcluster.Check(t, err)
		text, err := io.ReadAll(response.Body)
		testcluster.Check(t, errors.Join(err, response.Body.Close()))
		n, err := strconv.Atoi(string(startedMetric.FindSubmatch(text)[1]))
		testcluster.Check(t, err)
		total += n
	}
	return total
}

func TestOrdinarySessionsShareBackends(t *testing.T) {
	const sessions = 30
	c := testcluster.Start(t, crowded)
	admin := c.Session(t, 0)
	admin.Run(`CREATE TABLE notes (id int PRIMARY KEY, tenant text); SELECT create_distributed_table('notes', 'id');
		CREATE TABLE stamped (id int PRIMARY KEY, tenant text, at timestamptz); SELECT create_distributed_table('stamped', 'id');
		CREATE TABLE numbered (id serial, note text); GRANT ALL ON notes, stamped TO PUBLIC;
		CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS $$
			DECLARE who stamped.tenant%TYPE := current_setting('desk.tenant', true);
			BEGIN NEW.tenant := who; NEW.at := now(); RETURN NEW; END $$;
		CREATE TRIGGER stamp BEFORE INSERT ON stamped FOR EACH ROW EXECUTE FUNCTION stamp();
		CREATE FUNCTION twice(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2 * n; END';
		CREATE FUNCTION loosely(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('desk.last', n::text, false); END $$`)
	for n := range sessions {
		admin.Run("CREATE ROLE desk%[1]d ROLE sluice; CREATE SCHEMA desk%[1]d", n)
	}
	for name, script := range map[string]string{
		"triggers":            "SET desk.tenant = '#'; INSERT INTO stamped VALUES (#)",
		"roles with triggers": "SET ROLE desk#; SET search_path = desk#, public; SET timezone = 'UTC+#'; INSERT INTO stamped VALUES (100 + #)",
		"functions":           "SELECT twice(#)",
		"sequences":           "INSERT INTO numbered (note) VALUES ('#')",
		"roles":               "BEGIN; SET LOCAL ROLE desk#; INSERT INTO notes VALUES (#); SELECT count(*) FROM notes; COMMIT",
		"search paths":        "SET search_path = desk#, public; SELECT count(*) FROM notes",
		"late settings":       "BEGIN; DELETE FROM notes WHERE id = #; SET LOCAL timezone = 'Asia/Dubai'; SELECT count(*) FROM notes; COMMIT",
		"savepoints":          "BEGIN; SAVEPOINT a; INSERT INTO notes VALUES (100 + #); ROLLBACK TO a; RELEASE a; COMMIT",
		"notifications":       "NOTIFY desk, '#'",
		"descriptions":        "PREPARE p AS SELECT id + # FROM notes ORDER BY 1; EXECUTE p; SHOW work_mem; EXPLAIN SELECT * FROM notes",
		"cursors and COPY":    "BEGIN; DECLARE c CURSOR FOR SELECT * FROM notes; FETCH 1 FROM c; COPY notes TO STDOUT; COMMIT",
	} {
		before := backendsStarted(t, c)
		for n := range sessions {
			c.Session(t, 0).Run(strings.ReplaceAll(script, "#", fmt.Sprint(n)))
		}
		if started := backendsStarted(t, c) - before; started > sessions/3 {
			t.Errorf("%s: %d sessions started %d backends", name, sessions, started)
		}
	}

	s, before := c.Session(t, 0), backendsStarted(t, c)
	for n := range sessions {
		s.Want(fmt.Sprint(n), "SELECT loosely(%d)", n)
	}
	if started := backendsStarted(t, c) - before; started > sessions/3 {
		t.Errorf("one session's unproved code started %d backends", started)
	}
}
