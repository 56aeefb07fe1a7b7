package calls

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// openLog makes a table whose trigger only adds a row to another.
func openLog(t *testing.T) testcluster.Session {
	s := join(t, cluster, 0)
	s.RunEach("DROP SCHEMA IF EXISTS "+schemaOf(t)+" CASCADE", "CREATE SCHEMA "+schemaOf(t), `
		CREATE TABLE notes (id int PRIMARY KEY, body text);
		CREATE TABLE log (n bigserial PRIMARY KEY, id int, body text, who name DEFAULT current_user);
		SELECT create_distributed_table('notes', 'id'), create_distributed_table('log', 'n');
		CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (id, body) VALUES (NEW.id, NEW.body); RETURN NULL; END $$;
		CREATE TRIGGER keep AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION keep()`)
	return s
}

// The posts are more than the gateway holds at once. A statement's rows on a shard share their command's number.
func TestTheRowsThatACopysTriggersPostAreStoredTogetherAndInOrder(t *testing.T) {
	s := openLog(t)
	var input strings.Builder
	for id := 1; id <= 3000; id++ {
		fmt.Fprintf(&input, "%d,%s\n", id, strings.Repeat("x", 2500))
	}
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(input.String()), "COPY notes FROM STDIN CSV WHERE id % 3 > 0")
	testcluster.Check(t, err)
	s.Want("2000|0|2500", "SELECT count(*), count(*) FILTER (WHERE id <> n + (n - 1) / 2), min(length(body)) FROM log")
	if commands := s.Int("SELECT count(DISTINCT cmin::text) FROM log"); commands > 50 {
		t.Errorf("%d commands have stored them", commands)
	}
}

func TestAPostHasTheRightsOfItsCode(t *testing.T) {
	owner := openLog(t)
	clerk, role := asClerk(t, owner)
	owner.Run("GRANT INSERT ON notes TO %s", role)
	const insert = "INSERT INTO notes SELECT generate_series(1, 20)"
	clerk.Fails("42501", insert)
	owner.Run("ALTER FUNCTION keep SECURITY DEFINER SET search_path = %s, pg_temp", schemaOf(t))
	clerk.Run("CREATE TABLE log (id int, body text)")
	clerk.Run(insert)
	owner.Want("sluice|20", "SELECT who, count(*) FROM log GROUP BY who")
	clerk.Want("0", "SELECT count(*) FROM log")
}
