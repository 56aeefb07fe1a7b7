package sql_test

import (
	"context"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// hears waits for these payloads, in order.
func (c client) hears(want string) {
	c.T.Helper()
	ctx, cancel := context.WithTimeout(c.T.Context(), time.Minute)
	defer cancel()
	for payload := range strings.FieldsSeq(want) {
		n, err := c.WaitForNotification(ctx)
		if testcluster.Check(c.T, err); n.Payload != payload {
			c.T.Fatalf("heard %q in place of %q", n.Payload, payload)
		}
	}
}

// A statement trigger runs on each shard, and may do nothing by which that could be told.
func TestCopyFiresAStatementTriggerAsInsertDoes(t *testing.T) {
	c, listener := connect(t), connect(t)
	c.RunEach("CREATE TABLE announced (k serial, n int); SELECT create_distributed_table('announced', 'k')",
		"CREATE TABLE announced_copies (k serial, n int); SELECT create_reference_table('announced_copies')",
		"CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('loads', TG_WHEN); RETURN NULL; END $$",
		"CREATE FUNCTION announce_aloud() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('loads', count(*)::text) FROM announced_copies; RETURN NULL; END $$",
		"CREATE TRIGGER before BEFORE INSERT ON announced EXECUTE FUNCTION announce(); CREATE TRIGGER after AFTER INSERT ON announced EXECUTE FUNCTION announce()",
		"CREATE TRIGGER after AFTER INSERT ON announced_copies EXECUTE FUNCTION announce_aloud()")
	listener.Run("LISTEN loads")
	for _, load := range []struct {
		table string
		rows  int
		heard string
	}{{"announced", 0, "BEFORE AFTER"}, {"announced", 20, "BEFORE AFTER"}, {"announced", 120000, "BEFORE AFTER"}, {"announced_copies", 120000, "120000"}} {
		_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(strings.Repeat("1000000000\n", load.rows)), "COPY "+load.table+" (n) FROM STDIN")
		testcluster.Check(t, err)
		c.Run("NOTIFY loads, 'end'")
		listener.hears(load.heard + " end")
	}
	c.Run("DROP TABLE announced, announced_copies")
}

func TestNotifications(t *testing.T) {
	c, slow, listener := connect(t), connect(t), connect(t)
	c.table("noisy", 0)
	c.RunEach("CREATE TABLE noisy_copies (id int)", "SELECT create_reference_table('noisy_copies')",
		"CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_notify('news', NEW.id::text); NOTIFY news, 'row'; RETURN NEW; END $$",
		"CREATE TRIGGER tell AFTER INSERT ON noisy FOR EACH ROW EXECUTE FUNCTION tell()",
		"CREATE TRIGGER tell AFTER INSERT ON noisy_copies FOR EACH ROW EXECUTE FUNCTION tell()", "NOTIFY news, 'early'")
	listener.RunEach("BEGIN; LISTEN other; ROLLBACK", "LISTEN news; NOTIFY news, 'own'")
	listener.hears("own")

	slow.Run("BEGIN; NOTIFY news, 'slow'")
	c.RunEach("NOTIFY other, 'unheard'", "BEGIN; NOTIFY news, 'undone'; ROLLBACK", "BEGIN; SAVEPOINT s; NOTIFY news, 'undone'; ROLLBACK TO s; NOTIFY news, 'kept'; COMMIT",
		"INSERT INTO noisy SELECT generate_series(1, 20), 1", "INSERT INTO noisy_copies VALUES (2)")
	slow.Run("COMMIT")
	listener.hears("kept 1 row 2 row slow")

	var want []string
	for k := range 30 {
		c.Run("INSERT INTO noisy VALUES (%d, %[1]d)", k)
		want = append(want, strconv.Itoa(k), "row")
	}
	listener.hears(strings.Join(want, " "))

	listener.Run("UNLISTEN *; LISTEN other")
	c.RunEach("NOTIFY news, 'unheard'", "DO $$ BEGIN NOTIFY other, 'last'; END $$")
	n, err := listener.WaitForNotification(t.Context())
	if err != nil || n.Payload != "last" || n.PID != c.PgConn().PID() {
		t.Errorf("got %+v, %v", n, err)
	}
}
