package session

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// No rollback undoes what is done to a sequence. Each test has a first round, in which the gateway learns the statements.

func TestASetvalBehindAnErrorDoesNotRun(t *testing.T) {
	distribute(t, "tickets", "k int primary key, n serial")
	c := connect(t, 0)
	batch := fmt.Sprintf("begin; insert into tickets values (%d, 0); select setval('tickets_n_seq', 1, false); commit", keyOn(c, 1))
	c.Run(batch)
	for range 5 {
		c.Run("select setval('tickets_n_seq', 50)")
		c.Fails("23505", batch)
		c.Run("rollback")
		c.Want("51", "select nextval('tickets_n_seq')")
	}
}

func TestAReadOfASequenceFollowsTheInsertBeforeIt(t *testing.T) {
	distribute(t, "tickets", "k int, n serial")
	c := connect(t, 0)
	key, n := keyOn(c, 1), 0
	for _, read := range []string{
		"select last_value from tickets_n_seq",
		"select last_value from pg_sequences where sequencename = 'tickets_n_seq'",
		"select pg_sequence_last_value('tickets_n_seq')",
	} {
		for range 20 {
			n++
			c.Want(fmt.Sprintf("%d; %[1]d", n), "begin; insert into tickets values (%d) returning n; %s; commit", key, read)
		}
	}
}

func TestASerialIsDrawnAfterTheLockBeforeIt(t *testing.T) {
	distribute(t, "events", "k int, n serial, who text")
	holder, waiter, watcher := connect(t, 0), connect(t, 0), connect(t, 1)
	key := keyOn(holder, 1)
	for range 3 {
		holder.Run("delete from events")
		holder.Run("begin; select pg_advisory_xact_lock(7)")
		waiter.Run("begin; select 1")
		id := waiter.ID()
		wait := waiter.Start("select pg_advisory_xact_lock(7); insert into events (k, who) values (%d, 'waiter')", key)
		watcher.AwaitBlocked(id)
		holder.Run("insert into events (k, who) values (%d, 'holder'); commit", key)
		_, err := wait()
		testcluster.Check(t, err)
		waiter.Run("commit")
		watcher.Want("holder; waiter", "select who from events order by n")
	}
}

func TestACopyDrawsAfterItHasItsTable(t *testing.T) {
	distribute(t, "events", "k int, n serial")
	holder, w := connect(t, 0), dial(t, cluster.DSNs()[0])
	holder.Run("begin; lock events in share row exclusive mode")
	w.send("Q copy events (k) from stdin", "d 1", "d 2", "d 3", "d 4", "c")
	connect(t, 1).AwaitBlocked(w.id)
	holder.Run("insert into events values (0); commit")
	w.until("Z")
	holder.Want("0; 1; 2; 3; 4", "select k from events order by n")
}

func TestACopyThatDrawsPassesOverOthersDDL(t *testing.T) {
	distribute(t, "events", "k bigserial, n int")
	c, w := connect(t, 0), dial(t, cluster.DSNs()[0])
	w.send("Q begin; select 1", "Q copy events (n) from stdin", "d 1")
	w.until("G")
	c.Run("create table unrelated (n int)")
	defer c.Run("drop table unrelated")
	w.send("d 2", "c", "Q commit")
	w.expect("C COPY 2", "Z T", "C COMMIT", "Z I")
}
