package session

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// restartGateway runs gateway 1 with other flags for one test.
func restartGateway(t *testing.T, flags ...string) (dsn string) {
	const name = "gateway-1"
	if err := cluster.Stop(name); err != nil {
		t.Fatal(err)
	}
	if err := cluster.Start(name, flags...); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Kill(name); err != nil {
			t.Fatal(err)
		}
		cluster.Heal(t)
	})
	cluster.Heal(t)
	return cluster.DSNs()[1]
}

func TestLimits(t *testing.T) {
	dsn := restartGateway(t, "--max-sessions=3", "--max-prepared-statements=2", "--max-portals=2", "--max-message-size=1MiB", "--require-tls=true")
	w, _, _ := dial(t, dsn), dial(t, dsn), dial(t, dsn)
	wantRefusal(t, "53300", dsn)
	wantRefusal(t, "28000", dsn+"?sslmode=disable")

	w.send("P a select 1", "P b select 2", "P c select 3", "S", "CS a", "P c select 3", "S")
	w.expect("1", "1", "E 54000", "Z I", "3", "1", "Z I")
	w.send("B a b", "B b b", "B c b", "S")
	w.expect("2", "2", "E 54000", "Z I")
	long := "select '" + strings.Repeat("x", 1<<20) + "'"
	w.send("Q "+long, "B - b", "E -", "X "+long, "X select 3", "S", "Q select 4")
	w.expect("E 54000", "Z I", "2", "D 2", "C SELECT 1", "E 54000", "Z I", "T", "D 4", "C SELECT 1", "Z I")
}

func TestTimeLimits(t *testing.T) {
	for _, c := range []struct{ flag, sql, code string }{
		{"--max-idle-in-transaction=200ms", "begin", "25P03"},
		{"--max-transaction-age=200ms", "begin; select pg_sleep(100)", "25P04"},
	} {
		w := dial(t, restartGateway(t, c.flag))
		w.send("Q " + c.sql)
		w.until("E " + c.code + " FATAL")
	}
}

func TestDraining(t *testing.T) {
	c := connect(t, 0)
	c.Run("create table drained (k int)")
	defer c.Run("drop table drained")
	drain := func(timeout string, k int) (busy *wire) {
		dsn := restartGateway(t, "--drain-timeout="+timeout)
		idle, busy := dial(t, dsn), dial(t, dsn)
		busy.send(fmt.Sprintf("Q begin; insert into drained values (%d)", k))
		busy.until("Z T")
		testcluster.Check(t, cluster.Signal("gateway-1", syscall.SIGTERM))
		idle.until("E 57P01 FATAL")
		return busy
	}
	busy := drain("1h", 0)
	busy.send("Q commit")
	busy.expect("C COMMIT", "Z I")
	busy.until("E 57P01 FATAL")
	drain("200ms", 1).until("E 57P01 FATAL")
	c.Want("{0}", "select array_agg(k) from drained")
}

// An unused id must not age, and its old spelling must still find the outcome.
func TestIdleSessionsRenewTheirID(t *testing.T) {
	dsn := restartGateway(t, "--retention=5s")
	c, w := testcluster.Dial(t, dsn), dial(t, dsn)
	first := w.id
	c.Await("f", "select transaction_id = '%s' from sluice.sessions where pid = %d", first, w.pid)
	w.send("Q select sluice.transaction_id()")
	id := w.until("Z")[1][len("D "):]
	if _, key, _ := strings.Cut(first, "-"); id == first || !strings.HasSuffix(id, key) {
		t.Fatalf("%s was renewed as %s", first, id)
	}
	c.Want("committed", "select sluice.transaction_outcome('%s')", first)
}

func TestCallsKeepToTheLimitOnTokens(t *testing.T) {
	s := testcluster.Dial(t, restartGateway(t, "--max-statement-tokens=20000"))
	s.RunEach("CREATE TABLE counted (k int)", "SELECT create_distributed_table('counted', 'k')", "INSERT INTO counted VALUES (1), (2)",
		`CREATE FUNCTION widest(n int) RETURNS int LANGUAGE plpgsql AS $$
		BEGIN EXECUTE 'SELECT max(coalesce(k' || repeat(',k', n) || ')) FROM counted' INTO n; RETURN n; END $$`)
	defer s.Run("DROP FUNCTION widest; DROP TABLE counted")
	s.Want("2", "SELECT widest(100)")
	s.Fails("54000", "SELECT widest(40000)")
}
