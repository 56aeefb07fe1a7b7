package twins_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const accounts = 20_000

// bank has sessions that move money and rows, and that check what they read. Each commit adds a row to notes, which has no key.
type bank struct {
	scene
	commits *atomic.Int64
	finish  func()
}

func newBank(t *testing.T, options testcluster.Options) bank {
	b := bank{scene: newScene(t, options), commits: new(atomic.Int64)}
	b.Run(`CREATE TABLE accounts (id int PRIMARY KEY, branch int, region int, balance int DEFAULT 0, card int UNIQUE); CREATE TABLE notes (a int, b int);
		INSERT INTO accounts SELECT g, g %% 100, g %% 37, 0, g FROM generate_series(1, %d) g`, accounts)
	var stop atomic.Bool
	var clients sync.WaitGroup
	b.finish = sync.OnceFunc(func() {
		stop.Store(true)
		clients.Wait()
	})
	for i := range 4 {
		session, random := b.cluster.Session(t, 1), rand.New(rand.NewPCG(1, uint64(i)))
		session.Run("SET default_transaction_isolation = '%s'", []string{"read committed", "repeatable read"}[i%2])
		clients.Go(func() {
			for !stop.Load() && !t.Failed() {
				b.transact(session, random)
			}
		})
	}
	t.Cleanup(b.finish)
	return b
}

func (b bank) transact(s testcluster.Session, random *rand.Rand) {
	from, to, n := 1+random.IntN(50), 51+random.IntN(accounts-50), random.IntN(9)
	for _, step := range []struct{ sql, want string }{
		{"BEGIN", "BEGIN"},
		{fmt.Sprintf("UPDATE accounts SET balance = balance - 1 WHERE id = %d", from), "UPDATE 1"},
		{fmt.Sprintf("UPDATE accounts SET balance = balance + 1, region = %d, card = -card WHERE id = %d", n, to), "UPDATE 1"},
		{fmt.Sprintf("SELECT count(*) FROM accounts WHERE branch = %d AND id = %d", to%100, to), "1"},
		{fmt.Sprintf("INSERT INTO notes VALUES (%d, %d)", from, n), "INSERT 0 1"},
		{fmt.Sprintf("UPDATE notes SET b = -b WHERE a = %d AND b = %d; COMMIT", from, n), "COMMIT"},
	} {
		got, err := s.Try("%s", step.sql)
		if testcluster.SQLState(err) == "40001" {
			_, err = s.Try("ROLLBACK")
			if err == nil {
				return
			}
		}
		if err != nil || got != step.want {
			s.T.Errorf("%s gave %q and %v", step.sql, got, err)
			return
		}
	}
	b.commits.Add(1)
}

func (b bank) awaitCommits() {
	b.T.Helper()
	wanted := b.commits.Load() + 10
	testcluster.Eventually(b.T, "more commits", func() bool { return b.commits.Load() >= wanted || b.T.Failed() })
}

func (b bank) settle() {
	b.T.Helper()
	b.awaitCommits()
	b.finish()
	b.Want(fmt.Sprintf("%d|%[1]d|0|%d", accounts, b.commits.Load()), "SELECT count(*), count(DISTINCT id), sum(balance), sum(balance) FILTER (WHERE id > 50) FROM accounts")
	b.Want(strconv.FormatInt(b.commits.Load(), 10), "SELECT count(*) FROM notes")
}

func TestWritersGoOnAndLoseNothing(t *testing.T) {
	b := newBank(t, testcluster.Options{Shards: 3, Replicas: 1})
	for _, calls := range []string{
		"create_distributed_table_concurrently('accounts', 'branch'), create_distributed_table_concurrently('notes', 'a')",
		"alter_distributed_table('accounts', 'region')", "alter_distributed_table('notes', 'b')", "alter_distributed_table('accounts', 'id')",
		"undistribute_table('notes'), alter_distributed_table('accounts', 'region')",
	} {
		b.awaitCommits()
		b.Run("SELECT %s", calls)
	}
	b.settle()
	b.audit("accounts", "region")
	b.audit("notes", "")
	b.auditEntries("accounts")
}

const logging = "SELECT count(*) FROM pg_trigger WHERE tgname ~ 'sluice logs'"

// startHeld starts a move that cannot end until release is called. An open transaction keeps it from its lock.
func (s scene) startHeld(table, call string) (release func(), wait func() (string, error)) {
	holder := testcluster.Dial(s.T, s.cluster.SocketDSN(s.cluster.Primary(s.T, 1)))
	holder.Run("BEGIN; LOCK public.%s IN ACCESS SHARE MODE", table)
	watcher := s.cluster.Session(s.T, 1)
	wait = s.Start("SELECT %s", call)
	watcher.Await("3", logging)
	holder.Await("t", "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted AND mode = 'AccessExclusiveLock'")
	return func() { holder.Run("COMMIT") }, wait
}

func TestAMoveOutlastsFailovers(t *testing.T) {
	b := newBank(t, testcluster.Options{Shards: 2, Replicas: 3})
	b.Run("SELECT create_distributed_table_concurrently('accounts', 'branch')")
	release, wait := b.startHeld("accounts", "alter_distributed_table('accounts', 'region')")
	b.awaitCommits()
	twin := b.cluster.Session(t, 1).Run("SELECT min(relname) FROM pg_class WHERE relname ~ '^twin_[0-9a-f]{16}'")
	testcluster.Check(t, syscall.Kill(b.cluster.Primary(t, 0).PID, syscall.SIGKILL))
	b.awaitCommits()
	watcher := b.cluster.Session(t, 1)
	testcluster.Eventually(t, "the reaper to drop the twin", func() bool {
		left, _ := watcher.Try("SELECT count(*) FROM pg_class WHERE relname = '%s'", twin)
		return left == "0"
	})
	release()
	_, err := wait()
	testcluster.Check(t, err)
	testcluster.Check(t, syscall.Kill(b.cluster.Primary(t, 1).PID, syscall.SIGKILL))
	b.settle()
	b.cluster.Heal(t)
	b.audit("accounts", "region")
	b.auditEntries("accounts")
}

func TestTwinsGoWithTheirGateway(t *testing.T) {
	b := newBank(t, testcluster.Options{Shards: 2, Replicas: 1, CrashPoints: true})
	b.Session = b.cluster.Session(t, 1)
	const move = "SELECT create_distributed_table_concurrently('accounts', 'branch')"
	for _, point := range []string{"placement-filling", "placement-caught-up"} {
		crashed := b.cluster.CrashAt(t, point)
		if _, err := b.cluster.Session(t, 0).Try(move); err == nil {
			t.Fatal("the move has passed", point)
		}
		testcluster.Eventually(t, "the crash", crashed)
		b.Await("0", logging)
		b.cluster.Heal(t)
	}
	b.Run(move)
	b.settle()
	b.audit("accounts", "branch")
}

func TestOtherDDLAndOlderSnapshots(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1})
	s.RunEach("CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE t (a int, b int, mood mood DEFAULT 'sad')", "SELECT create_distributed_table('t', 'a')",
		"INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g")
	other := s.cluster.Session(t, 1)
	for _, ddl := range []string{"CREATE INDEX ON t (b)", "ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'"} {
		release, wait := s.startHeld("t", "alter_distributed_table('t', 'mood')")
		other.RunEach(ddl)
		release()
		_, err := wait()
		testcluster.WantError(t, err, "55006")
		s.audit("t", "a")
	}

	release, wait := s.startHeld("t", "alter_distributed_table('t', 'b')")
	testcluster.Check(t, s.PgConn().CancelRequest(t.Context()))
	_, err := wait()
	testcluster.WantError(t, err, "57014")
	release()
	s.audit("t", "a")

	release, wait = s.startHeld("t", "alter_distributed_table('t', 'b')")
	other.RunEach("CREATE TABLE unrelated (a int)", "DELETE FROM t WHERE a > 20", "BEGIN", "SELECT count(*) FROM t")
	release()
	_, err = wait()
	testcluster.Check(t, err)
	other.Fails("40001", "SELECT count(*) FROM t")
	other.Want("20", "ROLLBACK; SELECT count(*) FROM t")
	s.audit("t", "b")
}

// With so few rows, each step follows on the heels of the last one's commit.
func TestManySmallMoves(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 4, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE t (a int PRIMARY KEY, b int)", "SELECT create_distributed_table('t', 'a')", "INSERT INTO t SELECT g, -g FROM generate_series(1, 30) g")
	for i := range 10 {
		var void any
		testcluster.Check(t, s.QueryRow(t.Context(), "SELECT alter_distributed_table($1, $2)", "t", []string{"b", "a"}[i%2]).Scan(&void))
		s.Want("30", "SELECT count(*) FROM t")
	}
	s.audit("t", "a")
}
