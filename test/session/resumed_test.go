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

func TestABlockWhoseOnlyWriteFailedInTheGatewayIsRecorded(t *testing.T) {
	c := cluster.Session(t, 0)
	c.Run("create table undone (k int); select create_distributed_table('undone', 'k')")
	defer c.Run("drop table undone")
	id := c.ID()
	c.Fails("22P02", "begin; savepoint s; insert into undone values ('x')")
	c.Run("rollback to s; commit")
	c.Want("committed", "select sluice.transaction_outcome('%s')", id)
}

func TestARollbackToThatFailsStaysInItsTransaction(t *testing.T) {
	c := cluster.Session(t, 0)
	c.RunEach("create table stays (n int primary key)", "insert into stays values (1)")
	defer c.Run("drop table stays")
	for batch, want := range map[string]struct {
		code string
		used int
	}{
		"rollback to absent; insert into stays values (2); commit":                     {"3B001", 1},
		"select 1; rollback to s; insert into stays values (2); commit":                {"25P02", 1},
		"begin; savepoint t; rollback to t; insert into stays values (2); commit":      {"25P02", 2},
		"rollback to absent; commit; insert into stays values (2); commit; begin; end": {"3B001", 3},
	} {
		next := testcluster.Later(c.ID(), want.used)
		c.Fails("23505", "begin; savepoint s; insert into stays values (1); commit")
		c.Fails(want.code, batch)
		if c.Run("rollback"); c.ID() != next {
			t.Errorf("after %q the id is %s, and not %s", batch, c.ID(), next)
		}
	}
}
