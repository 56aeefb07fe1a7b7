package session

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A driver reads no announcement while it is idle, so its application notes a spelling that has expired.
func TestALongIdleSessionsIDCanBeLookedUp(t *testing.T) {
	flags := []string{"--retention=6s"}
	brief := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, ShardFlags: flags, GatewayFlags: flags})
	running, unused, asker := brief.Session(t, 0), brief.Session(t, 0), brief.Session(t, 0)
	asker.Run("create table t (k int)")
	runningID, unusedID := running.ID(), unused.ID()
	old := asker.Run("select sluice.transaction_id()")
	asker.Await("expired", "select sluice.transaction_outcome('%s')", old)
	asker.Want("expired", "select sluice.transaction_outcome('%s')", unusedID)
	unused.Fails("40001", "insert into t values (1)")
	running.RunEach("begin", "insert into t values (2)")
	asker.Want("aborted", "select sluice.transaction_outcome('%s')", runningID)
	running.Fails("40001", "commit")
	asker.Want("0", "select count(*) from t")
}

// JDBC gives up a connection that sends a ParameterStatus while it waits for notifications.
func TestARenewedIDComesWithTheNextAnswer(t *testing.T) {
	dsn := restartGateway(t, "--retention=5s")
	c, w := testcluster.Dial(t, dsn), dial(t, dsn)
	w.send("Q listen renewals")
	w.until("Z")
	noted := w.id
	c.Await("f", "select transaction_id = '%s' from sluice.sessions where pid = %d", noted, w.pid)
	c.Run("notify renewals")
	if w.until("A"); w.id != noted {
		t.Errorf("an idle session was told %s", w.id)
	}
	w.send("Q select 1")
	if w.until("Z"); w.id == noted {
		t.Error("the answer has not brought the renewed id")
	}
}
