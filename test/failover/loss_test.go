package failover

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/test/testcluster"
)

func command(t *testing.T, c *testcluster.Cluster, args ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), c.Program, append(args, "--dir", c.Dir)...).CombinedOutput()
	return string(output), err
}

// awaitWait returns once both forms of the status say that a shard waits, and why.
func awaitWait(t *testing.T, c *testcluster.Cluster, shard int, reason, accept string) {
	t.Helper()
	testcluster.Eventually(t, "a wait because "+reason, func() bool {
		var report health.Report
		encoded, _ := command(t, c, "status", "--json")
		text, _ := command(t, c, "status")
		testcluster.Check(t, json.Unmarshal([]byte(encoded), &report))
		if n, ok := report.Primary(shard); ok {
			t.Fatalf("%s serves", n.Name)
		}
		return slices.ContainsFunc(report.Waiting, func(w health.Wait) bool {
			return w.Shard == shard && strings.Contains(w.Reason, reason) && w.AcceptLoss == accept && strings.Contains(text, w.String())
		})
	})
}

func acceptLoss(t *testing.T, c *testcluster.Cluster, name string) {
	t.Helper()
	if output, err := command(t, c, "accept-loss", name); err != nil {
		t.Fatal(output)
	}
}

func TestTwoBadDisksWaitForTheOperator(t *testing.T) {
	for sign, spoil := range map[string]func(*scene, health.Node){
		"is empty":   (*scene).empty,
		"is damaged": func(s *scene, n health.Node) { s.must(os.WriteFile(verdictFile(n), []byte("a verdict"), 0o600)) },
	} {
		t.Run(sign, func(t *testing.T) {
			s := newScene(t)
			s.check()
			session := cluster.Session(t, 0)
			session.Run("DROP TABLE IF EXISTS last; CREATE TABLE last (v int)")
			s.awaitReplay(directly(t, s.primary))
			s.must(cluster.Kill(s.second.Name))
			session.Run("INSERT INTO last VALUES (1)")
			s.must(cluster.Kill(s.primary.Name, s.first.Name))
			s.empty(s.first)
			spoil(s, s.primary)

			s.restart(s.first, s.second)
			awaitWait(t, cluster, 0, "may be on "+s.primary.Name, "")
			s.restart(s.primary)
			awaitWait(t, cluster, 0, s.primary.Name+" "+sign, s.second.Name)
			if output, err := command(t, cluster, "accept-loss", s.first.Name); err == nil || !strings.Contains(output, s.second.Name) {
				t.Errorf("accepting another member gave %v: %s", err, output)
			}
			acceptLoss(t, cluster, s.second.Name)
			cluster.Heal(t)
			cluster.Session(t, 0).Want("0", "SELECT count(*) FROM last")
		})
	}
}

// loseCommits has a shard go on from a member that was away for some work.
func loseCommits(t *testing.T, c *testcluster.Cluster, shard int, work func()) {
	t.Helper()
	left, lost := leaveBehind(t, c, shard)
	work()
	testcluster.Check(t, c.Kill(lost...))
	goOnFrom(t, c, left, lost)
}

func TestClusterIsWholeAfterAnAcceptedLoss(t *testing.T) {
	for shard := range 2 {
		t.Run(fmt.Sprint("shard ", shard), func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
			c.Heal(t)
			s := c.Session(t, 0)
			s.RunEach("CREATE TABLE kept (id int PRIMARY KEY)", "SELECT create_distributed_table('kept', 'id')", "INSERT INTO kept SELECT generate_series(1, 20)",
				"CREATE TABLE scratch (id int)", "CREATE TABLE widened (id int)", "CREATE PUBLICATION p FOR TABLE kept", "SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
			loseCommits(t, c, shard, func() {
				s.RunEach("TRUNCATE scratch", "ALTER TABLE widened ADD extra int", "CREATE TABLE late (id int)",
					"CREATE TABLE ids AS SELECT generate_series(1, 50) id", "ALTER TABLE ids ADD UNIQUE (id)", "SELECT create_reference_table('ids')", "ALTER TABLE kept ADD FOREIGN KEY (id) REFERENCES ids (id)")
			})

			s.Run("SET sluice.retry_timeout = '60s'")
			s.Want("20", "SELECT count(*) FROM kept")
			s.Fails("23503", "INSERT INTO kept VALUES (51)")
			s.Want("lost", "SELECT wal_status FROM pg_replication_slots")
			s.RunEach("INSERT INTO widened VALUES (1, 2)", "INSERT INTO late VALUES (1)", "DROP TABLE widened, late", "CREATE TABLE late (id int)",
				"ALTER TABLE kept ADD note text", "INSERT INTO kept SELECT generate_series(21, 40), 'new'")
			s.Want("20", "SELECT count(note) FROM kept")
		})
	}
}

func TestAcceptedMemberEndsABranchWhoseOutcomeHasExpired(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	c.Heal(t)
	gid := commit.GID{Attempt: txid.Attempt{ID: txid.ID{Key: txid.Key{Session: 1, Seq: 1}, Issued: 1}, N: 1}, HomeTerm: 1}
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0))).Run("UPDATE sluice.retention SET purged = 2")
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 1))).Run("BEGIN; SELECT pg_current_xact_id(); PREPARE TRANSACTION '%s'", gid)
	loseCommits(t, c, 1, func() {})
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 1))).Await("0", "SELECT count(*) FROM pg_prepared_xacts")
}

func TestSequencesPassTheStoredValuesAfterAnAcceptedLoss(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	c.Heal(t)
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE numbered (key int, up serial, down bigint GENERATED ALWAYS AS IDENTITY (INCREMENT -1))", "SELECT create_distributed_table('numbered', 'key')",
		"CREATE SEQUENCE copied_id_seq AS int", "CREATE TABLE copied (id int DEFAULT nextval('copied_id_seq')::int)",
		"SELECT create_reference_table('copied')", "CREATE TABLE parents (id serial PRIMARY KEY)",
		"CREATE SEQUENCE tags", "CREATE DOMAIN tag AS int DEFAULT nextval('tags')",
		"CREATE TABLE children (key int, parent int REFERENCES parents, tag tag)", "SELECT create_distributed_table('children', 'key')",
		"CREATE ROLE tenant", "GRANT CREATE ON SCHEMA public TO tenant", "GRANT tenant TO sluice", "ALTER TABLE numbered OWNER TO tenant")
	s.RunEach("CREATE TABLE loaded (id serial)", "SELECT create_distributed_table('loaded', 'id')", "INSERT INTO loaded SELECT generate_series(1, 100)",
		"ALTER SEQUENCE loaded_id_seq RESTART 201", "CREATE TABLE plain (id serial)", "INSERT INTO plain VALUES (300)")
	far := s.Run("SELECT min(k) FROM generate_series(1, 99) k WHERE sluice.shard_of(k) = 1")
	loseCommits(t, c, 0, func() {
		s.Run("SELECT setval('plain_id_seq', 300)")
		s.RunEach("INSERT INTO numbered SELECT "+far+" FROM generate_series(1, 100)", "INSERT INTO copied SELECT FROM generate_series(1, 50)", "INSERT INTO copied VALUES (2147483647)",
			"INSERT INTO parents SELECT FROM generate_series(1, 70)", "INSERT INTO children SELECT "+far+", 70 FROM generate_series(1, 40)")
		testcluster.Check(t, c.Kill("gateway-0"))
		// This keeps the gateway from mending.
		testcluster.Dial(t, c.SocketDSN(c.Primary(t, 1))).Run("BEGIN; LOCK public.copied")
	})
	s = c.Session(t, 0)
	s.Run("SET sluice.retry_timeout = '1s'")
	if passed, err := s.Try("SELECT nextval('numbered_up_seq') > 100"); passed != "t" { // a failover would have ended that lock
		testcluster.WantError(t, err, "40001")
	}
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 1))).Run("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE relation = 'public.copied'::regclass AND granted AND mode = 'AccessExclusiveLock'")
	s.Run("SET sluice.retry_timeout = '2min'")
	s.Want("t|t", "INSERT INTO numbered VALUES (%s) RETURNING up > 100, down < -100", far)
	s.Want("t|t|t", "SELECT nextval('tags') > 40, nextval('copied_id_seq') BETWEEN 51 AND 1000, nextval('parents_id_seq') > 70")
	s.Want("t|t", "SELECT nextval('loaded_id_seq') >= 201, nextval('plain_id_seq') > 300")
}

// The transaction's rows are hidden from a scan. Once it has ended, no value of its own may come again.
func TestSequencesPassTheValuesOfAnOpenTransaction(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	c.Heal(t)
	s, open := c.Session(t, 0), c.Session(t, 0)
	s.RunEach("CREATE TABLE numbered (key int, n serial)", "SELECT create_distributed_table('numbered', 'key')")
	far := s.Run("SELECT min(k) FROM generate_series(1, 99) k WHERE sluice.shard_of(k) = 1")
	loseCommits(t, c, 0, func() {
		s.Run("SELECT setval('numbered_n_seq', 500)")
		open.RunEach("BEGIN", "INSERT INTO numbered VALUES ("+far+")")
	})
	testcluster.Eventually(t, "an attempt to mend", func() bool {
		log, _ := os.ReadFile(c.LogFile("gateway-0"))
		return strings.Contains(string(log), "lock timeout") || strings.Contains(string(log), "in step again")
	})
	open.Run("COMMIT")
	s.Run("SET sluice.retry_timeout = '2min'")
	s.Want("502", "SELECT nextval('numbered_n_seq')")
}

func TestAShardRedoesTheSplitThatItHasLost(t *testing.T) {
	for name, parent := range map[string]int{"its own": 0, "another's": 1} {
		t.Run(name, func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1, Splits: 1})
			c.Heal(t)
			s := c.Session(t, 0)
			s.RunEach("CREATE TABLE kept (id int PRIMARY KEY, n int UNIQUE)", "SELECT create_distributed_table('kept', 'id')", "INSERT INTO kept SELECT n, n FROM generate_series(1, 100) n",
				"CREATE TABLE gathered AS SELECT generate_series(1, 100) id", "SELECT create_distributed_table('gathered', 'id')")
			held := s.Run("SELECT count(*) FROM gathered WHERE sluice.shard_of(id) = 0")
			loseCommits(t, c, 0, func() {
				s.Run("SELECT undistribute_table('gathered')")
				_, err := c.Split(t.Context(), parent, true, io.Discard)
				testcluster.Check(t, err)
				s.Run("ALTER TABLE kept ADD note text")
			})
			s.Run("SET sluice.retry_timeout = '2min'")
			s.Want("100|100|2", "SELECT count(*), count(DISTINCT n), max(sluice.shard_of(id)) FROM kept")
			s.Fails("23505", "INSERT INTO kept VALUES (101, 7, 'new')")
			s.Want(held, "SELECT count(*) FROM gathered")
		})
	}
}

// No shard can redo these changes.
func TestWhatStaysDifferentAfterALossIsRefused(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	c.Heal(t)
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE prices (id int PRIMARY KEY, price text)", "CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE)", "CREATE VIEW dear AS TABLE prices",
		"CREATE TABLE old AS SELECT 1 n", "CREATE TABLE names AS SELECT 'Ada' AS name",
		"CREATE DOMAIN small AS int", "CREATE TABLE copied (n small)", "INSERT INTO copied VALUES (9)", "SELECT create_reference_table('copied')", "ALTER DOMAIN small ADD CHECK (VALUE < 5) NOT VALID",
		"SELECT create_distributed_table('prices', 'id'), create_distributed_table('users', 'id')")
	const keyOn = "SELECT min(k) FROM generate_series(1, 99) k WHERE sluice.shard_of(k) = %d"
	kept, lost := s.Run(keyOn, 1), s.Run(keyOn, 0)
	s.Run("INSERT INTO prices VALUES (%s, 'none'), (%s, '1'); INSERT INTO users VALUES (%[1]s, 'taken')", lost, kept)
	loseCommits(t, c, 0, func() {
		s.RunEach("DROP VIEW dear", "DELETE FROM prices WHERE price = 'none'", "ALTER TABLE prices ALTER price TYPE int USING price::int", "CREATE VIEW dear AS SELECT id FROM prices",
			"DELETE FROM users", "INSERT INTO users VALUES ("+kept+", 'taken')", "CREATE ROLE late LOGIN PASSWORD 'not for the log'",
			"CREATE TABLE new AS TABLE old", "DROP TABLE old",
			"ALTER TABLE names ADD fuller text", "UPDATE names SET fuller = name", "ALTER TABLE names DROP name")
	})
	s.Run("SET sluice.retry_timeout = '2min'")
	s.Want("2", "SELECT count(*) FROM users WHERE email = 'taken'")
	s.Want("9", "TABLE copied")
	s.Fails("55000", "TABLE old", "TABLE names")
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0))).Want("1|Ada", "SELECT n, name FROM public.old, public.names")
	s.Fails("55000", "TABLE prices")
	s.Fails("55000", "TABLE dear")
	s.Fails("55000", "INSERT INTO prices VALUES (100)")
	s.Fails("0A000", "INSERT INTO users VALUES (100, 'taken')")

	s.Run("ALTER TABLE prices ALTER price TYPE text")
	testcluster.Eventually(t, "a table that is alike again", func() bool {
		_, err := s.Try("INSERT INTO prices VALUES (100)")
		return err == nil
	})
	s.Fails("23505", "REINDEX TABLE users")
	s.RunEach("DELETE FROM users WHERE id = "+lost, "REINDEX TABLE users", "INSERT INTO users VALUES (101, 'free')")
	s.Fails("23505", "INSERT INTO users VALUES (100, 'taken')")

	login := s.Config().Copy()
	login.User, login.Password = "late", "not for the log"
	conn, err := pgx.ConnectConfig(t.Context(), login)
	testcluster.Check(t, err)
	testcluster.Check(t, conn.Close(t.Context()))
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 1))).Want("f", `SELECT bool_or(position('not for the log' IN decode(s ->> 'SQL', 'base64')) > 0)
		FROM sluice.schema_log, jsonb_array_elements(entry::jsonb -> 'Statements') s`)
}

func TestClusterWaitsWhenTheMetaNodesHaveLostTheirRecords(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1, Splits: 1})
	c.Session(t, 0).RunEach("CREATE TABLE kept (id int PRIMARY KEY)", "SELECT create_distributed_table('kept', 'id')", "INSERT INTO kept SELECT generate_series(1, 100)")
	_, err := c.Split(t.Context(), 0, true, io.Discard)
	testcluster.Check(t, err)
	forget := func() {
		testcluster.Check(t, c.Down())
		for _, name := range []string{"meta-a", "meta-b", "meta-c"} {
			testcluster.Check(t, os.RemoveAll(c.NodeDir(name)))
		}
		if output, err := command(t, c, "up"); err == nil || !strings.Contains(output, "the meta nodes have lost") {
			t.Fatalf("up gave %v: %s", err, output)
		}
	}
	forget()
	awaitWait(t, c, 0, "lost their records", "meta")
	awaitWait(t, c, 1, "lost the split", "")
	if _, err := command(t, c, "accept-loss", "meta"); err == nil {
		t.Fatal("the cluster goes on without one of its shards")
	}

	// New meta nodes can begin with both shards.
	spec := filepath.Join(c.Dir, "cluster.json")
	text, err := os.ReadFile(spec)
	testcluster.Check(t, err)
	testcluster.Check(t, os.WriteFile(spec, []byte(strings.Replace(string(text), `"shards": 1`, `"shards": 2`, 1)), 0o644))
	reopened, err := local.Open(c.Dir)
	testcluster.Check(t, err)
	c.Spec = reopened.Spec
	forget()
	awaitWait(t, c, 0, "lost their records", "meta")
	awaitWait(t, c, 1, "lost their records", "meta")
	acceptLoss(t, c, "meta")
	c.Heal(t)
	c.Session(t, 0).Want("100", "SELECT count(*) FROM kept")
}

func TestRunningNodesNoticeThatTheMetaNodesHaveLostTheirRecords(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1})
	c.Session(t, 0).Run("CREATE TABLE kept AS SELECT 1 AS id")
	metas := []string{"meta-a", "meta-b", "meta-c"}
	testcluster.Check(t, c.Kill(metas...))
	for _, name := range metas {
		testcluster.Check(t, errors.Join(os.RemoveAll(c.NodeDir(name)), c.Start(name)))
	}
	testcluster.Eventually(t, "three members that wait", func() bool {
		return len(slices.DeleteFunc(c.Status(t.Context()).Nodes, func(n health.Node) bool { return n.Member == nil || n.Loss == nil })) == 3
	})
	awaitWait(t, c, 0, "lost their records", "meta")
	acceptLoss(t, c, "meta")
	// Nobody starts a node.
	testcluster.Eventually(t, "healthy nodes", func() bool {
		return !slices.ContainsFunc(c.Status(t.Context()).Nodes, func(n health.Node) bool { return !n.Healthy })
	})
	session := c.Session(t, 0)
	session.Run("INSERT INTO kept VALUES (2)")
	session.Want("3", "SELECT sum(id) FROM kept")
}

// The stored ticks stand for a cluster's age.
func TestOldClusterTakesWritesAfterTheMetaNodesLoss(t *testing.T) {
	const seconds = 1_000_000
	for name, age := range map[string]string{
		"watermark": "UPDATE sluice.retention SET watermark = %d",
		"feed":      "UPDATE sluice.feed_head SET tick = %d * 1e6",
		"outcome":   "INSERT INTO sluice.outcomes (session, seq, issued, attempt, tick, counter) VALUES (1, 1, 1, 1, %d * 1e6, 0)",
	} {
		t.Run(name, func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
			c.Session(t, 0).Run("CREATE TABLE kept (id int)")
			primary := c.Primary(t, 0)
			testcluster.Dial(t, c.SocketDSN(primary)).Run(age, seconds)
			testcluster.Check(t, c.Down())
			for _, name := range []string{"meta-a", "meta-b", "meta-c"} {
				testcluster.Check(t, os.RemoveAll(c.NodeDir(name)))
			}
			_, _ = command(t, c, "up") // which says that it waits
			acceptLoss(t, c, "meta")
			c.Heal(t)
			c.Session(t, 0).Run("INSERT INTO kept VALUES (1)")
			testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0))).Want("t", "SELECT max(tick) > %d * 1e6 FROM sluice.outcomes", seconds)
			log, err := os.ReadFile(c.LogFile(primary.Name))
			if testcluster.Check(t, err); strings.Contains(string(log), "is not beyond the data's timeline") {
				t.Error("the terms began below the data's timeline")
			}
		})
	}
}
