package session

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestLosingAShard(t *testing.T) {
	c := connect(t, 0)
	c.Run("create table crashing (k int primary key); select create_distributed_table('crashing', 'k')")
	defer c.Run("drop table crashing")
	rows := func(from, to int) (lines []string) {
		for k := from; k <= to; k++ {
			lines = append(lines, fmt.Sprintf("d %0100d", k))
		}
		return lines
	}
	copying, exposed, idle := dial(t, cluster.DSNs()[0]), dial(t, cluster.DSNs()[0]), dial(t, cluster.DSNs()[0])
	retries := c.Stat("silent_retries")
	copying.send("Q set sluice.retry_timeout = '1min'", "X copy crashing from stdin", "S")
	copying.until("G")
	copying.send(rows(1, 30_000)...) // more than the gateway gathers before it involves a shard
	exposed.send("Q begin; savepoint a; insert into crashing select generate_series(-20, -1)")
	exposed.until("Z T")
	idle.send("Q begin")
	idle.until("Z T")

	if err := cluster.Kill(cluster.Primary(t, 1).Name); err != nil {
		t.Fatal(err)
	}
	cluster.Heal(t)

	// The COPY is replayed from its kept input, with no second CopyInResponse.
	copying.send(append(rows(30_001, 31_000), "c", "S")...)
	copying.expect("C COPY 31000", "Z I")
	if c.Stat("silent_retries") == retries {
		t.Error("the COPY was not retried")
	}
	exposed.send("Q commit", "Q select count(*) from crashing")
	exposed.expect(restart, "Z I", "T", "D 31000", "C SELECT 1", "Z I")
	idle.send("Q select count(*) from crashing; commit")
	idle.expect("T", "D 31000", "C SELECT 1", "C COMMIT", "Z I")
}

func TestRetryTimeoutBoundsEveryWait(t *testing.T) {
	c := connect(t, 0)
	c.Run("create table stranded (k int); select create_distributed_table('stranded', 'k')")
	defer c.Run("drop table stranded")
	defer cluster.Heal(t)
	w := dial(t, cluster.DSNs()[0])
	w.send("Q set sluice.retry_timeout = 100")
	w.until("Z")
	// These need every shard, so one that is down is enough.
	testcluster.Check(t, cluster.Kill("shard-0-a"))
	for _, line := range []string{"Q select k, count(*) from stranded group by k", "Q create table never (k int)"} {
		w.send(line)
		if got := w.until("Z"); !strings.HasPrefix(got[len(got)-2], restart) {
			t.Errorf("%s: got %q", line, got)
		}
	}
	testcluster.Check(t, cluster.Kill("shard-1-a", "shard-2-a")) // any of them could describe a statement
	// For ten seconds a session can still begin. It can use what needs no shard.
	late := connect(t, 0)
	for _, lines := range [][]string{
		{"Q select k, count(*) from stranded group by k order by 2"},
		{"P - select k + 1 from stranded", "S"},
		{"Q copy stranded from stdin"},
		{"Q set enable_sort = off"},
		{"Q create table never (k int)"},
	} {
		w.send(lines...)
		w.expect(restart, "Z I")
	}
	late.Run("begin; select * from sluice.stats; commit")
}

// A replay that cannot repeat a reply that the client has must end in a restart, with the protocol in step.
func TestReplayThatDiverges(t *testing.T) {
	c := connect(t, 0)
	c.Run("create table diverging (k int); select create_distributed_table('diverging', 'k')")
	defer c.Run("drop table diverging")
	w := dial(t, cluster.DSNs()[0])
	w.send("X copy diverging from stdin", "S")
	w.until("G")
	for shard := range 3 { // which frees the COPY's locks
		if err := cluster.Kill(cluster.Primary(t, shard).Name); err != nil {
			t.Fatal(err)
		}
	}
	cluster.Heal(t)
	c.Run("alter table diverging add column v text")
	w.send("d 1", "d 2", "d 3", "c", "S", "Q select count(*) from diverging")
	w.expect(restart, "Z I", "T", "D 0", "C SELECT 1", "Z I")
}

// The estimate for the join meets a new schema, and the description that follows it a shard that has lost the transaction.
func TestAHiddenErrorIsRevealed(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	s, migration := c.Session(t, 0), c.Session(t, 0)
	s.Run(`create table orders (id int, code int); create table shipments (id int, code int, note text); create table exports (id int);
		select create_distributed_table('orders', 'id'), create_distributed_table('shipments', 'id'), create_distributed_table('exports', 'id');
		insert into orders select i, i from generate_series(1, 60000) i; insert into shipments select id, code, repeat('.', 50) from orders`)
	const declare, keyOn = "declare export cursor for select o.id, s.note from orders o join shipments s on s.code = o.code", "select min(i) from generate_series(1, 50) i where sluice.shard_of(i) = %d"
	first, second := s.Int(keyOn, 0), s.Int(keyOn, 1)
	s.RunEach("set default_transaction_isolation = 'read committed'", "begin; "+declare+"; commit") // the gateway learns that the join is large
	s.Run("begin; insert into exports values (%d); select from exports where id = %d", first, second)
	testcluster.Check(t, c.Kill(c.Primary(t, 0).Name))
	c.Heal(t)
	migration.Run("begin; alter table orders add paid bool; alter table shipments add sent date")
	declared := s.Start(declare)
	c.Session(t, 0).Await("t", "select exists (select from pg_locks where not granted)")
	migration.Run("commit")
	_, err := declared()
	testcluster.WantError(t, err, "40001")
}
