package session

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// keyOn returns the lowest positive key that a shard holds.
func keyOn(c testcluster.Session, shard int) int {
	return c.Int("select min(k) from generate_series(1, 99) k where sluice.shard_of(k) = %d", shard)
}

// distribute makes a table that is spread by its column k, and drops it when the test ends.
func distribute(t *testing.T, name, columns string) {
	c := connect(t, 0)
	c.Run("create table %s (%s); select create_distributed_table('%[1]s', 'k')", name, columns)
	t.Cleanup(func() { c.Run("drop table %s cascade", name) })
}

// Such a COPY waits for a tick, whose arrival must wake the session that has its input.
func TestCopyIntoATableWhoseTriggerReads(t *testing.T) {
	distribute(t, "tallies", "k int primary key, n int")
	distribute(t, "tallied", "k int")
	c := connect(t, 0)
	c.Run(`insert into tallies values (1, 0);
		create function tally() returns trigger language plpgsql as 'begin update tallies set n = n + 1 where k = new.k; return new; end';
		create trigger tally after insert on tallied for each row execute function tally()`)
	defer c.Run("drop function tally cascade")
	w := dial(t, cluster.DSNs()[0]+"?statement_timeout=20s")
	for range 20 {
		w.send("Q copy tallied from stdin", "d 1", "c")
		if got := w.until("Z"); got[1] != "C COPY 1" {
			t.Fatalf("got %q", got)
		}
	}
	c.Want("20", "select n from tallies")
}

// The snapshot moves only once every shard has answered, so rows that nobody reads yet must be taken in.
func TestLargeReadsWhileTheSnapshotMoves(t *testing.T) {
	distribute(t, "bulky", "k int primary key, n int, pad text")
	distribute(t, "slight", "k int primary key")
	other := connect(t, 0)
	other.Run("insert into bulky select k, 0, repeat('x', 200) from generate_series(1, 9000) k; insert into slight values (1)")
	for name, read := range map[string][]string{
		"sorted": {"select k, pad from bulky order by k"},
		"cursor": {"declare c cursor for select k, pad from bulky order by k", "fetch all from c"},
	} {
		t.Run(name, func(t *testing.T) {
			c := connect(t, 0)
			c.RunEach("set statement_timeout = '20s'", "begin", "select pg_advisory_xact_lock(1)", "select count(*) from slight")
			other.Run("update bulky set n = n + 1 where k = %d", keyOn(other, 0))
			if got := strings.Count(c.RunEach(read...), "; ") + 1; got != 9000 {
				t.Errorf("got %d rows", got)
			}
			c.Run("commit")
		})
	}
}

// A savepoint keeps a failed transaction's locks, which the search for the error's position must not wait for.
func TestABadRowUnderOwnLockGivesItsError(t *testing.T) {
	distribute(t, "intake", "k int primary key, n int")
	insert := "insert into intake values (0, 0)"
	for k := 1; k < 1000; k++ {
		insert += fmt.Sprintf(", (%d, 1)", k)
	}
	c := connect(t, 0)
	c.RunEach("set statement_timeout = '1min'", "begin", "lock intake in exclusive mode", "savepoint s")
	c.Fails("22P02", insert+", (1000, 'none')")
	if c.Run("rollback to s; select count(*) from intake") != "0" {
		t.Error("rows were kept")
	}
	c.Run("rollback")
}

func TestLockTimeoutCoversADescription(t *testing.T) {
	distribute(t, "barred", "k int")
	holder, c := connect(t, 0), connect(t, 0)
	holder.Run("begin; lock barred")
	defer holder.Run("rollback")
	c.Run("set lock_timeout = '200ms'; set statement_timeout = '20s'")
	c.Fails("55P03", "insert into barred values (1)", "select * from barred")
}

// A statement that meets a change of schema is planned again. Meanwhile a later one has failed on another shard.
func TestAnErrorStaysWithItsStatementBesideDDL(t *testing.T) {
	distribute(t, "altered", "k int primary key, n int")
	distribute(t, "taken", "k int primary key")
	c, w := connect(t, 0), dial(t, cluster.DSNs()[0])
	first, second := keyOn(c, 0), keyOn(c, 1)
	c.Run("insert into altered values (%d, 0); insert into taken values (%d)", first, second)
	batch := fmt.Sprintf("Q begin; update altered set n = 1 where k = %d; insert into taken values (%d)", first, second)
	for _, migrates := range []bool{false, true} { // the first round leaves the plans
		if migrates {
			c.Run("begin; alter table altered add column m int")
		}
		id := w.id
		if w.send(batch); migrates {
			connect(t, 1).AwaitBlocked(id)
			c.Run("commit")
		}
		w.expect("C BEGIN", "C UPDATE 1", "E 23505", "Z E")
		w.send("Q rollback")
		w.until("Z")
	}
}
