package session

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestTransactionResumedAfterASkippedCommitUsesOneID(t *testing.T) {
	c := cluster.Session(t, 0)
	c.RunEach("create table resumed (n int primary key)", "insert into resumed values (1)")
	defer c.Run("drop table resumed")
	id := c.ID()
	c.Fails("23505", "begin; savepoint s; insert into resumed values (1); commit")
	c.Fails("23505", "rollback to s; insert into resumed values (1); insert into resumed values (2); commit")
	c.Run("rollback to s; commit; begin; insert into resumed values (3); commit")
	for i := range 2 {
		if got := c.Outcome(testcluster.Later(id, i)); got != "committed" {
			t.Errorf("transaction %d reads as %s", i, got)
		}
	}
}
