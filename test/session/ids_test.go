package session

import (
	"context"
	"fmt"
	"strconv"
	"testing"

	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/test/testcluster"
)

// An idle session renews its id, which must neither bring back one that was stopped nor hide a commit from the old spelling.
func TestIDsOutliveTheRetention(t *testing.T) {
	flags := []string{"--retention=3s"}
	brief := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, ShardFlags: flags, GatewayFlags: flags})
	stopped, idle, asker := brief.Session(t, 0), brief.Session(t, 0), brief.Session(t, 0)
	asker.Run("create table t (k int)")
	stoppedID, idleID := stopped.ID(), idle.ID()
	asker.Want("aborted", "select sluice.transaction_outcome('%s')", stoppedID)
	for range 3 { // by the last, the shards have purged what is as old as the first
		asker.Await("expired", "select sluice.transaction_outcome('%s')", asker.Run("select sluice.transaction_id()"))
	}
	stopped.Fails("40001", "insert into t values (1)")
	idle.Run("insert into t values (2)")
	asker.Want("committed", "select sluice.transaction_outcome('%s')", idleID)
	stopped.Want("2; 3", "insert into t values (3); select k from t order by k")
}

// A lookup that comes too late leaves fences on the other shards, and those have no timestamp to sort by.
func TestFencesLeaveNotificationsInOrder(t *testing.T) {
	sender, listener := connect(t, 0), connect(t, 1)
	listener.Run("listen heralds")
	last := testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, 2)))
	sender.Run("create table heralds (n int)") // on shard 0
	defer sender.Run("drop table heralds")
	const count = 40
	var sql string
	for n := range count {
		if id, _ := txid.Parse(testcluster.Later(sender.ID(), n)); n%2 == 1 {
			last.Run("insert into sluice.outcomes (session, seq, issued) values (%d, %d, %d)", int64(id.Session), id.Seq, id.Issued)
		}
		sql += fmt.Sprintf("begin; insert into heralds values (%d) returning pg_notify('heralds', n::text); commit;", n)
	}
	sender.Run(sql)
	for n := range count {
		hear(listener, strconv.Itoa(n))
	}
}

func hear(listener testcluster.Session, payload string) {
	listener.T.Helper()
	ctx, cancel := context.WithTimeout(listener.T.Context(), testcluster.Patience)
	defer cancel()
	heard, err := listener.WaitForNotification(ctx)
	if testcluster.Check(listener.T, err); heard.Payload != payload {
		listener.T.Fatalf("heard %q in place of %q", heard.Payload, payload)
	}
}
