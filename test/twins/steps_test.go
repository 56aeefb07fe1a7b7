package twins_test

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// wide makes a table that takes several rounds to copy, and one to compare it with.
func (s scene) wide(key string) {
	s.Run(`CREATE TABLE t (id int %s, a int, b int, pad text); CREATE TABLE model (LIKE t);
		INSERT INTO t SELECT g, g %% 50, g %% 7, repeat('x', 500) FROM generate_series(1, 12000) g; INSERT INTO model TABLE t`, key)
}

// change writes both tables all over their pages.
func change(s testcluster.Session, round int) {
	s.T.Helper()
	for _, table := range []string{"t", "model"} {
		s.Run(`UPDATE %[1]s SET a = a + 1, b = -b WHERE id %% 97 = %[2]d; UPDATE %[1]s SET b = b + 1 WHERE id %% 194 = %[2]d; DELETE FROM %[1]s WHERE id %% 101 = %[2]d;
			INSERT INTO %[1]s SELECT 20000 + 100 * %[2]d + g, g, NULL FROM generate_series(1, 50) g;
			SAVEPOINT s; DELETE FROM %[1]s WHERE id %% 50 = 0; ROLLBACK TO s`, table, round)
	}
}

func (s scene) wantModel() {
	s.T.Helper()
	if got, want := s.rows(s.Session, "TABLE t"), s.rows(s.Session, "TABLE model"); !slices.Equal(got, want) {
		s.T.Fatalf("the table's %d rows differ from the model's %d", len(got), len(want))
	}
}

func TestWritesAtEachStepArrive(t *testing.T) {
	t.Parallel()
	for name, key := range map[string]string{"with a key": "PRIMARY KEY", "without": ""} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
			s.addGates()
			s.wide(key)
			writer := s.cluster.Session(t, 0)
			for i, move := range [][2]string{{"a", "create_distributed_table_concurrently('t', 'a')"}, {"", "undistribute_table('t')"}} {
				open, wait := s.startHeld(starting, move[1])
				for n, next := range []step{copying, indexing, following} {
					writer.Run("BEGIN")
					change(writer, 10*i+n) // it commits after the next step has taken its snapshot
					open = s.holdAt(next, open)
					writer.Run("COMMIT; BEGIN")
					change(writer, 10*i+n+5)
					writer.Run("COMMIT")
				}
				open()
				_, err := wait()
				testcluster.Check(t, err)
				s.wantModel()
				s.audit("t", move[0])
			}
		})
	}
}

func TestACopyGoesOnAfterFailovers(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	s.addGates()
	s.wide("PRIMARY KEY")
	other := s.cluster.Session(t, 0)
	other.Run("SET sluice.retry_timeout = '2min'")
	open, wait := s.startHeld(copying, "create_distributed_table_concurrently('t', 'a')")
	file := other.Run("SELECT relfilenode FROM pg_class WHERE relname ~ '^twin_[0-9a-f]{16}$'")
	first := testcluster.Dial(t, s.cluster.SocketDSN(s.cluster.Primary(t, 0)))
	copied := first.Run("SELECT xmin, ctid, id FROM sluice.%s ORDER BY ctid LIMIT 1", first.Run("SELECT name FROM sluice.twins WHERE key IS NULL"))
	for shard := range 2 {
		testcluster.Check(t, s.cluster.Kill(s.cluster.Primary(t, shard).Name))
		other.Run("INSERT INTO t VALUES (-%d - 1); INSERT INTO model VALUES (-%[1]d - 1)", shard)
		s.cluster.Heal(t)
	}
	// Only the twins' owner keeps the reaper from them.
	first = testcluster.Dial(t, s.cluster.SocketDSN(s.cluster.Primary(t, 0)))
	first.Await("1", "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = 'public.t'::regclass")
	open()
	_, err := wait()
	testcluster.Check(t, err)
	s.Want(file, "SELECT relfilenode FROM pg_class WHERE relname = 't'")
	first.Want(copied, "SELECT xmin, ctid, id FROM public.t ORDER BY ctid LIMIT 1")
	s.wantModel()
	s.audit("t", "a")
}

func TestOtherDDLAndOlderSnapshots(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1})
	s.addGates()
	s.RunEach("CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE t (a int, b int, mood mood DEFAULT 'sad')", "SELECT create_distributed_table('t', 'a')",
		"INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g")
	other := s.cluster.Session(t, 1)
	for _, ddl := range []string{"CREATE INDEX ON t (b)", "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'", "VACUUM FULL t"} {
		open, wait := s.startHeld(indexing, "alter_distributed_table('t', 'mood')")
		other.RunEach(ddl)
		open()
		_, err := wait()
		testcluster.WantError(t, err, "55006")
		s.audit("t", "a")
	}

	open, wait := s.startHeld(indexing, "alter_distributed_table('t', 'b')")
	testcluster.Check(t, s.PgConn().CancelRequest(t.Context()))
	_, err := wait()
	testcluster.WantError(t, err, "57014")
	open()
	s.audit("t", "a")

	open, wait = s.startHeld(following, "alter_distributed_table('t', 'b')")
	other.RunEach("CREATE TABLE unrelated (a int); CREATE TYPE e AS ENUM ('a'); COMMENT ON TABLE t IS ''", "ALTER TYPE mood ADD VALUE 'mad'",
		"DELETE FROM t WHERE a > 20", "BEGIN", "SELECT count(*) FROM t")
	open()
	_, err = wait()
	testcluster.Check(t, err)
	other.Fails("40001", "SELECT count(*) FROM t")
	other.Want("20", "ROLLBACK; SELECT count(*) FROM t")
	s.audit("t", "b")
}

// Clients would queue behind a move that waited for the lock.
func TestAMoveAsksForNoLockBesideALongTransaction(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.addGates()
	s.RunEach("CREATE TABLE t (a int, b int)", "SELECT create_distributed_table('t', 'a')", "INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g")
	long, other := s.cluster.Session(t, 0), s.cluster.Session(t, 0)
	long.Run("BEGIN; LOCK t IN ROW SHARE MODE")
	open, wait := s.startHeld(following, "alter_distributed_table('t', 'b')")
	long.Run("DELETE FROM t WHERE a <= 10")
	open()
	for i := range 10 { // the move still follows the log
		other.Run("INSERT INTO t VALUES (%d, 0), (-%[1]d, 0)", 100+i)
		s.onShards(func(_ int, shard testcluster.Session) { shard.Await("0", "SELECT count(*) FROM sluice.twin_changes") })
	}
	if log, err := os.ReadFile(s.cluster.LogFile("gateway-0")); err != nil || !bytes.Contains(log, []byte("catching up")) || bytes.Contains(log, []byte("has asked for its locks")) {
		t.Fatalf("%v: %s", err, log)
	}
	// This is more than a switch may apply.
	long.Run("INSERT INTO t SELECT g, g FROM generate_series(1, 60000) g; COMMIT")
	_, err := wait()
	testcluster.Check(t, err)
	s.Want("60040", "SELECT count(*) FROM t")
	s.audit("t", "b")
}

func TestAMoveThatIsFarBehindSetsItsWritersDelay(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.addGates()
	s.Run("CREATE TABLE t (a int, pad text); ALTER TABLE t ALTER pad SET STORAGE EXTERNAL")
	writer, first := s.cluster.Session(t, 0), testcluster.Dial(t, s.cluster.SocketDSN(s.cluster.Primary(t, 0)))
	open, wait := s.startHeld(following, "create_distributed_table_concurrently('t', 'a')")
	writer.Run("INSERT INTO t SELECT g, (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 70000) n) FROM generate_series(1, 17) g") // each takes a step
	first.Run("UPDATE sluice.twins SET delay = 100000")
	began := time.Now()
	if writer.Run("INSERT INTO t VALUES (0), (0), (0)"); time.Since(began) < 300*time.Millisecond {
		t.Error("the writer was not delayed")
	}
	open = s.holdAt(switching, open)
	first.Want("0", "SELECT delay FROM sluice.twins")
	open()
	_, err := wait()
	testcluster.Check(t, err)
	s.Want("20|38080000", "SELECT count(*), sum(length(pad)) FROM t")
	s.audit("t", "a")
}

func TestTwinsGoWithTheirGateway(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, CrashPoints: true})
	s.Session = s.cluster.Session(t, 1)
	s.Run("CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g")
	for _, crash := range [][2]string{{"placement-switching", ""}, {"placement-switched", "b"}} {
		crashed := s.cluster.CrashAt(t, crash[0])
		if _, err := s.cluster.Session(t, 0).Try("SELECT create_distributed_table_concurrently('t', 'b')"); err == nil {
			t.Fatal("the move has passed", crash[0])
		}
		testcluster.Eventually(t, "the crash", crashed)
		s.Want("UPDATE 30", "UPDATE t SET a = -a")
		s.audit("t", crash[1])
		s.cluster.Heal(t)
	}
}

// With so few rows, each step follows on the heels of the last one's commit.
func TestManySmallMoves(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 4, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE t (a int PRIMARY KEY, b int)", "SELECT create_distributed_table('t', 'a')", "INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g")
	for i := range 6 {
		var void any
		id := s.ID()
		testcluster.Check(t, s.QueryRow(t.Context(), "SELECT alter_distributed_table($1, $2)", "t", []string{"b", "a"}[i%2]).Scan(&void))
		s.Want("30|committed", fmt.Sprintf("SELECT count(*), '%s' FROM t", s.Outcome(id)))
	}
	s.audit("t", "a")
}
