package split_test

import (
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestTheFirstSplitGivesCodeItsCalls(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	const work = "PERFORM FROM halls FOR UPDATE; UPDATE tally SET n = n + 1"
	s.RunEach("CREATE TABLE halls (id int PRIMARY KEY); SELECT create_reference_table('halls'); INSERT INTO halls VALUES (1)",
		"CREATE TABLE seats (k int, hall int REFERENCES halls); CREATE TABLE holds (k int)",
		"SELECT create_distributed_table('seats', 'k'), create_distributed_table('holds', 'k')", "CREATE TABLE tally AS SELECT 0 AS n",
		"CREATE FUNCTION sell() RETURNS void LANGUAGE plpgsql AS $$BEGIN "+work+"; END$$", trigger("hold", "AFTER INSERT ON holds FOR EACH ROW", work))
	split(t, c, 0)
	for k := range 20 {
		s.Run("BEGIN; INSERT INTO seats VALUES (%d, 1); SELECT sell(); COMMIT", k)
	}
	s.Want("20", "TABLE tally")
	s.Run("INSERT INTO holds SELECT generate_series(1, 20)")
	s.Want("40", "TABLE tally")
	const derived = `SELECT ARRAY(SELECT md5(prosrc) FROM pg_proc WHERE proname IN ('sell', 'hold') ORDER BY proname),
		ARRAY(SELECT tgname FROM pg_trigger WHERE tgrelid = 'public.holds'::regclass ORDER BY 1)`
	behind(t, c, 1).Want(behind(t, c, 0).Run(derived), derived)
}

// begin runs work beside the test. The channel gets its error, and is then closed.
func begin(work func() (string, error)) <-chan error {
	ended := make(chan error, 1)
	go func() {
		defer close(ended)
		_, err := work()
		ended <- err
	}()
	return ended
}

// awaitWait returns once a query counts one waiter, and ends the test if the work that should wait has ended.
func awaitWait(shard testcluster.Session, ended <-chan error, count string, args ...any) {
	shard.T.Helper()
	testcluster.Eventually(shard.T, count, func() bool {
		if len(ended) > 0 {
			shard.T.Fatalf("it has ended without waiting, and with the error %v", <-ended)
		}
		return shard.Run(count, args...) == "1"
	})
}

func TestASplitAtTheEndOfAGlobalKeysBuild(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Splits: 1})
	s, holder, writer, second := c.Session(t, 0), behind(t, c, 1), behind(t, c, 1), behind(t, c, 1)
	s.RunEach("CREATE TABLE t (k int, code int)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT g, g FROM generate_series(1, 50) g")
	holder.Await("t", "SELECT count(*) > 0 FROM public.t") // a participant commits after the client has heard
	holder.Run("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM public.t FOR UPDATE")
	built := begin(func() (string, error) { return s.Try("CREATE UNIQUE INDEX CONCURRENTLY once ON t (code)") })
	awaitWait(second, built, "SELECT count(*) FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'")
	writer.Run("BEGIN ISOLATION LEVEL READ COMMITTED; LOCK public.t IN ROW EXCLUSIVE MODE")
	holder.Run("COMMIT")
	awaitWait(second, built, "SELECT count(*) FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid))", writer.PgConn().PID())
	// The split must wait for the build. One that does not is given the time to overtake it.
	ended := begin(func() (string, error) { return trySplit(c, 0) })
	select {
	case err := <-ended:
		testcluster.Check(t, err)
	case <-time.After(8 * time.Second):
	}
	writer.Run("COMMIT")
	testcluster.Check(t, <-ended)
	err := <-built
	s.Want("50", "SELECT count(*) FROM t")
	if err != nil {
		testcluster.WantError(t, err, "40001")
		s.Run("CREATE UNIQUE INDEX CONCURRENTLY once ON t (code)")
	}
	s.Fails("23505", "INSERT INTO t VALUES (51, 1)")
}

func TestTheFirstSplitForeseesTheStatementsOfCalls(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	const define = `CREATE OR REPLACE FUNCTION prune(most int) RETURNS void LANGUAGE plpgsql AS
		'BEGIN DELETE FROM events WHERE %[1]s::text IN (SELECT %[1]s::text FROM events LIMIT most); END'`
	s.Run("CREATE TABLE events (k int); SELECT create_distributed_table('events', 'k'); INSERT INTO events SELECT generate_series(1, 9)")
	s.Run(define, "ctid")
	if _, err := trySplit(c, 0); err == nil || !strings.Contains(err.Error(), "in the function prune") {
		t.Fatalf("the split gave %v", err)
	}
	s.Run(define, "k")
	split(t, c, 0)
	s.Run("SELECT prune(5)")
	s.Want("4", "SELECT count(*) FROM events")
}

func TestWritersPassAFirstSplitThatWaitsForATable(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s, idle, shard := c.Session(t, 0), c.Session(t, 0), behind(t, c, 0)
	s.RunEach("CREATE TABLE halls (id int PRIMARY KEY); SELECT create_reference_table('halls'); INSERT INTO halls VALUES (1)",
		"CREATE TABLE seats (k int, hall int REFERENCES halls); SELECT create_distributed_table('seats', 'k'); CREATE TABLE notes (n int)",
		"CREATE FUNCTION hold() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM FROM halls FOR UPDATE; RETURN NULL; END'",
		"CREATE CONSTRAINT TRIGGER hold AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION hold()")
	idle.Run("BEGIN; INSERT INTO notes VALUES (1)")
	ended := begin(func() (string, error) { return trySplit(c, 0) })
	awaitWait(shard, ended, "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 'public.notes'::regclass")
	s.Run("SET statement_timeout = '1min'; INSERT INTO notes VALUES (2)")
	idle.Run("ROLLBACK")
	testcluster.Check(t, <-ended)
	s.Want("2", "TABLE notes")
}
