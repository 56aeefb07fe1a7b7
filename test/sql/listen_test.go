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
