package session

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A driver goes on sending a COPY's input after its error. That begins no batch.
func TestAFailedCopyLeavesNothingBehind(t *testing.T) {
	distribute(t, "imports", "k int")
	c, w := connect(t, 0), dial(t, cluster.DSNs()[0])
	w.send("Q listen imported")
	w.until("Z")
	w.send("Q copy imports from stdin", "f")
	w.until("Z")
	w.send("d 1", "c")
	time.Sleep(200 * time.Millisecond) // nothing shows that those have been read
	then := c.Run("select now()")
	w.send("Q select now() > '" + then + "' as later")
	w.expect("T", "D t", "C SELECT 1", "Z I")
	w.send("d 1", "c")
	c.Run("notify imported")
	w.until("A")
}

func TestEachTransactionOfAPipelineHasItsOwnTime(t *testing.T) {
	distribute(t, "stamps", "k int, at timestamptz")
	w := dial(t, cluster.DSNs()[0])
	w.send("X begin", "X insert into stamps values (1, now())", "X commit", "X insert into stamps values (2, now())", "S")
	w.until("Z")
	connect(t, 0).Want("2", "select count(distinct at) from stamps")
}

// Whatever came before in the transaction, its first batch with results is retried silently, and each reply comes once.
func TestAReplayRestoresTheWholeSession(t *testing.T) {
	distribute(t, "contested", "k int primary key, n int")
	distribute(t, "numbered", "k int, n serial")
	other := connect(t, 0)
	other.Run("insert into contested values (1, 0), (2, 0)")
	for name, before := range map[string][]string{
		"discarded sequences": {"select nextval('numbered_n_seq')", "begin", "discard sequences", "set local lock_timeout = '1min'"},
		"announced id":        {"begin; commit; begin; notify unheard"},
		"chained commit":      {"begin; select 1", "commit and chain"},
		"chained rollback":    {"begin; select 1", "rollback and chain"},
	} {
		t.Run(name, func(t *testing.T) {
			w := dial(t, cluster.DSNs()[0])
			other.Run("update contested set n = 0")
			other.Run("begin; update contested set n = 10 where k = 2")
			for _, sql := range before {
				w.send("Q " + sql)
				w.until("Z")
			}
			w.send("Q update contested set n = n + 1 where k = 1; select sum(n) from contested; update contested set n = n + 1 where k = 2; commit")
			connect(t, 1).AwaitBlocked(w.id)
			other.Run("commit")
			w.expect("C UPDATE 1", "T", "D 11", "C SELECT 1", "C UPDATE 1", "C COMMIT", "Z I")
		})
	}
}

// libpq sends a Sync behind the Execute, which a COPY swallows, and another behind its input.
func TestACopyThatFailsAtOnceAnswersOneSync(t *testing.T) {
	small := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	small.Session(t, 0).Run("create table venues (k int); select create_reference_table('venues')")
	w := dial(t, small.DSNs()[0])
	testcluster.Check(t, small.Kill(small.Primary(t, 1).Name))
	for _, limit := range []string{"sluice.retry_timeout = '1s'", "sluice.retry_timeout = '1min'; set statement_timeout = '1s'"} {
		w.send("Q set " + limit)
		w.expect(append(slices.Repeat([]string{"C SET"}, 1+strings.Count(limit, ";")), "Z I")...)
		w.send("X copy venues from stdin", "S")
		w.until("G")
		w.send("d 1", "c", "S", "Q begin; rollback")
		w.expect("E", "Z I", "C BEGIN", "C ROLLBACK", "Z I")
	}
}

// A replay first repeats what the client has had answered. Here that waits, for a table that it must describe again.
func TestACancelEarlyInAReplayIsReportedAsSuch(t *testing.T) {
	distribute(t, "contested", "k int primary key, n int")
	distribute(t, "barred", "k int")
	other, holder, w := connect(t, 0), connect(t, 0), dial(t, cluster.DSNs()[0])
	other.RunEach("insert into contested values (1, 0), (2, 0)", "begin; update contested set n = 10 where k = 2")
	// The gateway must know the description. Asking for it would lock the table, if the NOTIFY has chanced on the same shard.
	_, err := holder.PgConn().Prepare(t.Context(), "", "select * from barred", nil)
	testcluster.Check(t, err)
	w.send("Q begin; notify unheard", "P s select * from barred", "S")
	w.expect("C BEGIN", "C NOTIFY", "Z T", "1", "Z T")
	w.send("Q update contested set n = n + 1 where k = 1; select sum(n) from contested; update contested set n = n + 1 where k = 2")
	holder.AwaitBlocked(w.id)
	holder.RunEach("comment on table barred is 'changed'", "begin; lock barred")
	defer holder.Run("rollback")
	other.Run("commit")
	other.Await("select * from barred", "select query from sluice.sessions where pid = %d", w.pid)
	other.Run("select sluice.cancel_session(%d)", w.pid)
	w.expect("E 57014", "Z E")
}
