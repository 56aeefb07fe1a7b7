package twins_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	accounts = flag.Int("accounts", 20_000, "the rows of the table that moves under load")
	shards   = flag.Int("shards", 2, "the shards under TestAllStaysRightUnderLoad")
	replicas = flag.Int("replicas", 1, "their members")
)

// bank has sessions that move money and rows, and that check what they read. Each commit adds a row to notes, which has no key.
type bank struct {
	scene
	commits *atomic.Int64
	// slowest has the longest time that a transaction has taken.
	slowest *atomic.Int64
	finish  func()
}

//test:load
func newBank(t *testing.T, options testcluster.Options) bank {
	s := newScene(t, options)
	return s.openBank(s.cluster.DSNs()[1])
}

// openBank makes the tables at a server, and starts the sessions there.
func (s scene) openBank(dsn string) bank {
	t, b := s.T, bank{scene: s, commits: new(atomic.Int64), slowest: new(atomic.Int64)}
	loader := testcluster.Dial(t, dsn)
	loader.Run(`CREATE TABLE accounts (id int PRIMARY KEY, branch int, region int, balance int DEFAULT 0, card int UNIQUE, pad text);
		CREATE TABLE notes (a int, b int); ALTER TABLE notes REPLICA IDENTITY FULL; CREATE INDEX ON notes (a, b)`)
	for first := 1; first <= *accounts; first += 1_000_000 {
		loader.Run("INSERT INTO accounts SELECT g, g %% 100, g %% 37, 0, g, repeat('x', 100) FROM generate_series(%d, %d) g", first, min(first+999_999, *accounts))
	}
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
				began := time.Now()
				b.transact(session, random)
				for took, most := int64(time.Since(began)), b.slowest.Load(); took > most && !b.slowest.CompareAndSwap(most, took); {
					most = b.slowest.Load()
				}
			}
		})
	}
	t.Cleanup(b.finish)
	return b
}

func (b bank) transact(s testcluster.Session, random *rand.Rand) {
	from, to, n := 1+random.IntN(50), 51+random.IntN(*accounts-50), random.IntN(9)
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
	b.Want(fmt.Sprintf("%d|%d|0|%d", *accounts, *accounts*(*accounts+1)/2, b.commits.Load()), "SELECT count(*), sum(id::bigint), sum(balance), sum(balance) FILTER (WHERE id > 50) FROM accounts")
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

// With -v it gives the figures of docs/placement.md. A subscriber that missed a change, or got one twice, would end with other rows or stop.
func TestAllStaysRightUnderLoad(t *testing.T) {
	b := newBank(t, testcluster.Options{Shards: *shards, Replicas: *replicas})
	b.RunEach(`CREATE FUNCTION guard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE check_violation; END';
		CREATE TRIGGER guard AFTER INSERT OR DELETE ON accounts FOR EACH ROW EXECUTE FUNCTION guard()`,
		"CREATE ROLE clerk; GRANT clerk TO sluice; GRANT SELECT (id) ON accounts TO clerk; ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON accounts USING (id <= 3)",
		"CREATE PUBLICATION p FOR TABLE accounts WHERE (id <= 20000), notes")
	replica := testcluster.Dial(t, plainpg.Start(t))
	replica.RunEach("CREATE TABLE accounts (id int PRIMARY KEY, branch int, region int, balance int, card int UNIQUE, pad text); CREATE TABLE notes (a int, b int); CREATE INDEX ON notes (a, b)",
		fmt.Sprintf("CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p", b.cluster.DSNs()[0]))
	replica.Await("r; r", "SELECT srsubstate FROM pg_subscription_rel")
	for _, call := range []string{"create_distributed_table_concurrently('accounts', 'id')", "alter_distributed_table('accounts', 'region')", "undistribute_table('accounts')"} {
		b.awaitCommits()
		b.slowest.Store(0)
		began, commits := time.Now(), b.commits.Load()
		testcluster.Check(t, b.PgConn().Exec(t.Context(), "SELECT "+call).Close())
		took := time.Since(began).Seconds()
		b.awaitCommits()
		t.Logf("%d rows, %s: %.1f s, %.0f commits/s, slowest %.2f s", *accounts, call, took, float64(b.commits.Load()-commits)/took, time.Duration(b.slowest.Load()).Seconds())
		b.checkBooks()
		b.Fails("23514", "INSERT INTO accounts (id, branch, region, card) VALUES (0, 0, 0, 0)")
		b.Want("3", "SET ROLE clerk; SELECT count(id) FROM accounts WHERE id < 10")
		b.Fails("42501", "SELECT balance FROM accounts")
		b.Run("RESET ROLE")
	}
	b.settle()
	replica.Await(b.Run(digest), digest)
	replica.Run("DROP SUBSCRIPTION s")
}

const digest = `SELECT (SELECT md5(string_agg(concat(id, ' ', region, ' ', balance, ' ', card), ',' ORDER BY id)) FROM accounts WHERE id <= 20000), count(*), sum(a), sum(b) FROM notes`
