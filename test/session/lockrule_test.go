package session

import (
	"strconv"
	"sync"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The buyer's snapshot may be older than the sale that the lock's last holder made, on any shard.
func TestAnAdvisoryLockShowsWhatItsHoldersCommitted(t *testing.T) {
	c := connect(t, 0)
	c.Run("create table sales (gig int); select create_distributed_table('sales', 'gig')")
	defer c.Run("drop table sales")
	for name, buyer := range map[string]struct {
		before, lock string
		// works says that the buyer may not be told to start again.
		works bool
	}{
		"first":                     {"begin", "select pg_advisory_lock(hashtext('sale'))", true},
		"without a block":           {";", "select pg_advisory_lock(hashtext('sale'))", true},
		"after another read":        {"begin; select 1", "select pg_advisory_lock(hashtext('sale'))", false},
		"after a count":             {"begin; select count(*) from sales", "select pg_advisory_lock(hashtext('sale'))", false},
		"for the transaction":       {"begin", "select pg_advisory_xact_lock(hashtext('sale'))", true},
		"for it, and after a count": {"begin; select count(*) from sales", "select pg_advisory_xact_lock(hashtext('sale'))", false},
	} {
		t.Run(name, func(t *testing.T) {
			holder, next := connect(t, 0), connect(t, 1)
			for gig := range 6 {
				holder.Run("delete from sales; select pg_advisory_lock(hashtext('sale'))")
				next.Run(buyer.before)
				counted := next.Start("%s; select count(*) from sales where gig = %d", buyer.lock, gig)
				connect(t, 1).Await("1", "select count(*) from sluice.sessions where pid = %d and state = 'active'", next.PgConn().PID())
				holder.Run("insert into sales values (%d)", gig)
				holder.Run("select pg_advisory_unlock_all()")
				if got, err := counted(); err != nil && !buyer.works {
					testcluster.WantError(t, err, "40001")
				} else if got != "; 1" || err != nil {
					t.Errorf("under the lock, gig %d has the count %q, %v", gig, got, err)
				}
				next.Run("rollback; select pg_advisory_unlock_all()")
			}
		})
	}
}

// A write across shards must wait for the small ones and go on, where the session asks for READ COMMITTED.
func TestAutocommitFollowsTheSessionsIsolation(t *testing.T) {
	const rounds = 30
	c := connect(t, 0)
	c.Run("create table tallies (k int primary key, n int); select create_distributed_table('tallies', 'k'); insert into tallies select generate_series(1, 9), 0")
	defer c.Run("drop table tallies")
	var small sync.WaitGroup
	for k := 1; k <= 3; k++ {
		writer := connect(t, 1)
		small.Go(func() {
			for range 10 * rounds {
				if _, err := writer.Try("update tallies set n = n + 1 where k = %d", k); err != nil {
					t.Error(err)
				}
			}
		})
	}
	c.Run("set default_transaction_isolation = 'read committed'; set sluice.retry_timeout = 0")
	for range rounds {
		c.Run("update tallies set n = n + 1")
	}
	small.Wait()
	c.Want("1170", "select sum(n) from tallies")
}

func TestLockTimeoutEndsAWaitForARow(t *testing.T) {
	c, holder := connect(t, 0), connect(t, 1)
	c.Run("create table seats (id int primary key, n int); select create_distributed_table('seats', 'id'); insert into seats values (1, 0)")
	defer c.Run("drop table seats")
	holder.Run("begin; update seats set n = 1 where id = 1")
	defer holder.Run("rollback")
	c.Run("set lock_timeout = '50ms'")
	c.Fails("55P03", "update seats set n = 2 where id = 1", "update seats set n = 2", "select from seats where id = 1 for update")
	c.Run("reset lock_timeout; begin; select 1; set local lock_timeout = '50ms'")
	c.Fails("55P03", "update seats set n = 2 where id = 1")
	c.Run("rollback")
}

// Only the statement that waited behind the DDL is planned again.
func TestAStatementGoesOnAfterWaitingForDDL(t *testing.T) {
	c, admin := connect(t, 0), connect(t, 1)
	c.Run("create table altered (k int primary key, v int); select create_distributed_table('altered', 'k'); insert into altered values (2, 0); create table other (k int)")
	defer c.Run("drop table altered, other")
	for i, before := range []string{"select 1", "insert into other values (1)", "table other"} {
		const update = "update altered set v = v + 1 where k = 2 returning v"
		c.Run("begin isolation level read committed; %s; rollback", update)
		admin.Run("begin; alter table altered add c%d int", i)
		c.Run("begin isolation level read committed; %s", before)
		id := c.ID()
		updated := c.Start(update)
		connect(t, 1).AwaitBlocked(id)
		admin.Run("commit")
		if got, err := updated(); got != strconv.Itoa(i+1) || err != nil {
			t.Errorf("after %s, the update gave %q, %v", before, got, err)
		}
		c.Run("commit")
	}
}
