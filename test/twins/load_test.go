package twins_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

const accounts = 20_000

// bank has sessions that move money and rows, and that check what they read. Each commit adds a row to notes, which has no key.
type bank struct {
	scene
	commits *atomic.Int64
	finish  func()
}

//test:load
func newBank(t *testing.T, options testcluster.Options) bank {
	s := newScene(t, options)
	return s.openBank(s.cluster.DSNs()[1])
}

// openBank makes the tables at a server, and starts the sessions there.
func (s scene) openBank(dsn string) bank {
	t, b := s.T, bank{scene: s, commits: new(atomic.Int64)}
	testcluster.Dial(t, dsn).Run(`CREATE TABLE accounts (id int PRIMARY KEY, branch int, region int, balance int DEFAULT 0, card int UNIQUE, pad text);
		CREATE TABLE notes (a int, b int); ALTER TABLE notes REPLICA IDENTITY FULL;
		INSERT INTO accounts SELECT g, g %% 100, g %% 37, 0, g, repeat('x', 100) FROM generate_series(1, %d) g`, accounts)
	var stop atomic.Bool
	var clients sync.WaitGroup
	b.finish = sync.OnceFunc(func() {
		stop.Store(true)
		clients.Wait()
	})
	for i := range 4 {
		session, random := testcluster.Dial(t, dsn), rand.New(rand.NewPCG(1, uint64(i)))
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
		if slices.Contains([]string{"40001", "40P01", "25006"}, testcluster.SQLState(err)) { // the last two from a server that is imported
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

// A subscriber that missed a change, or got one twice, would end with other rows or stop.
func TestASubscriberSeesNoMove(t *testing.T) {
	b := newBank(t, testcluster.Options{Shards: 2, Replicas: 1})
	replica := testcluster.Dial(t, plainpg.Start(t))
	b.Run("CREATE PUBLICATION p FOR ALL TABLES")
	replica.RunEach("CREATE TABLE accounts (id int PRIMARY KEY, branch int, region int, balance int, card int UNIQUE, pad text); CREATE TABLE notes (a int, b int)",
		fmt.Sprintf("CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p", b.cluster.DSNs()[0]))
	replica.Await("r; r", "SELECT srsubstate FROM pg_subscription_rel")
	for _, calls := range []string{"create_distributed_table_concurrently('accounts', 'id'), create_distributed_table_concurrently('notes', 'b')",
		"alter_distributed_table('accounts', 'region')", "undistribute_table('accounts')"} {
		b.awaitCommits()
		b.Run("SELECT %s", calls)
		replica.Want("0", "SELECT sum(balance) FROM accounts")
	}
	b.settle()
	replica.Await(b.Run(digest), digest)
	replica.Run("DROP SUBSCRIPTION s")
}

const digest = `SELECT (SELECT md5(string_agg(concat(id, ' ', region, ' ', balance, ' ', card), ',' ORDER BY id)) FROM accounts), count(*), sum(a), sum(b) FROM notes`
