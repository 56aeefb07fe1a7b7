package sql_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestManyNotificationsEndOnlyTheSessionsThatTheyWaitFor(t *testing.T) {
	c, flooded, other := connect(t), connect(t), connect(t)
	flooded.Run("LISTEN flood")
	other.Run("LISTEN trickle")
	const send = "SELECT count(pg_notify('flood', lpad(%s, 7000))) FROM generate_series(1, 5000) n; NOTIFY trickle, '%s'"

	c.Run(send, "'same'", "first")
	other.hears("first")
	_, err := flooded.WaitForNotification(t.Context())
	testcluster.Check(t, err)

	c.Run(send, "n::text", "second")
	other.hears("second")
	_, err = flooded.WaitForNotification(t.Context())
	testcluster.WantError(t, err, "54000")
}
