package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	accounts = 60
	clients  = 6
)

// transfer is what a client knows of one transaction. Each moves money and writes an entry for both accounts.
type transfer struct {
	id           string
	began, acked time.Time
	refused      bool
}

// bank is clients that make transfers between shards. Each numbers its own from one.
type bank struct {
	done    atomic.Bool
	running sync.WaitGroup
	commits atomic.Int64
	// Each transfer holds a share of pause.
	pause sync.RWMutex
	// history may be read after stop.
	history [clients][]transfer
}

func openBank(t *testing.T, c *testcluster.Cluster) *bank {
	c.Session(t, 0).RunEach(
		"CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)",
		"CREATE TABLE entries (account bigint, client int, n int, amount bigint, serial bigserial, PRIMARY KEY (account, client, n))",
		"SELECT create_distributed_table('accounts', 'id')",
		"SELECT create_distributed_table('entries', 'account')",
		fmt.Sprintf("INSERT INTO accounts SELECT id, 0 FROM generate_series(1, %d) id", accounts),
	)
	b := &bank{}
	for client := range clients {
		conn, random := c.Session(t, 0), rand.New(rand.NewPCG(*seed, uint64(client)))
		b.running.Go(func() {
			for !b.done.Load() && !conn.IsClosed() {
				b.transfer(conn, client, random)
			}
		})
	}
	t.Cleanup(b.stop)
	return b
}

func (b *bank) transfer(conn testcluster.Session, client int, random *rand.Rand) {
	b.pause.RLock()
	defer b.pause.RUnlock()
	from := random.IntN(accounts)
	to := (from + 1 + random.IntN(accounts-1)) % accounts
	made := transfer{id: conn.ID(), began: time.Now()}
	_, err := conn.Try(`BEGIN;
		UPDATE accounts SET balance = balance - %[3]d WHERE id = %[1]d; UPDATE accounts SET balance = balance + %[3]d WHERE id = %[2]d;
		INSERT INTO entries VALUES (%[1]d, %[4]d, %[5]d, -%[3]d); INSERT INTO entries VALUES (%[2]d, %[4]d, %[5]d, %[3]d); COMMIT`,
		from+1, to+1, 1+random.IntN(1000), client, len(b.history[client])+1)
	if err == nil {
		made.acked = time.Now()
		b.commits.Add(1)
	} else {
		made.refused = testcluster.SQLState(err) == "40001"
		_, _ = conn.Try("ROLLBACK")
	}
	b.history[client] = append(b.history[client], made)
	time.Sleep(time.Millisecond)
}

// sofar returns a bank that can audit any point up to now, while this one goes on.
func (b *bank) sofar() *bank {
	b.pause.Lock()
	defer b.pause.Unlock()
	return &bank{history: b.history}
}

func (b *bank) stop() {
	b.done.Store(true)
	b.running.Wait()
}

func (b *bank) awaitCommits(t *testing.T) {
	t.Helper()
	before := b.commits.Load()
	testcluster.Eventually(t, "commits", func() bool { return b.commits.Load() > before+5*clients })
}

// audit checks a restored cluster. It must hold all that was acknowledged before since, and nothing begun after until.
func (b *bank) audit(t *testing.T, conn testcluster.Session, since, until time.Time) {
	t.Helper()
	entries, balances := map[[2]int]int{}, map[int]int{}
	var account, client, n, amount, serial, lastSerial int
	rows, _ := conn.Query(context.Background(), "SELECT account, client, n, amount, serial FROM entries")
	_, err := pgx.ForEachRow(rows, []any{&account, &client, &n, &amount, &serial}, func() error {
		entries[[2]int{client, n}]++
		balances[account] += amount
		lastSerial = max(lastSerial, serial)
		return nil
	})
	testcluster.Check(t, err)
	for account := 1; account <= accounts; account++ {
		conn.Want(fmt.Sprint(balances[account]), "SELECT balance FROM accounts WHERE id = %d", account)
	}
	conn.Want("0", "SELECT sum(balance) FROM accounts")

	for client, made := range b.history {
		lookedUp := false
		for i, tr := range made {
			switch found := entries[[2]int{client, i + 1}]; {
			case found != 0 && found != 2:
				t.Errorf("transfer %s has %d entries", tr.id, found)
			case found == 0 && !tr.acked.IsZero() && tr.acked.Before(since):
				t.Fatalf("transfer %s is missing, and was acknowledged %v earlier", tr.id, since.Sub(tr.acked))
			case found != 0 && (tr.refused || tr.began.After(until)):
				t.Fatalf("transfer %s is there: refused %v, begun %v later", tr.id, tr.refused, tr.began.Sub(until))
			case found == 0 && !tr.acked.IsZero() && (!lookedUp || i == len(made)-1):
				lookedUp = true
				conn.Want("expired", "SELECT sluice.transaction_outcome('%s')", tr.id)
			}
		}
	}

	// It goes on working: no row is left locked, no serial number comes again, and its own ids are known.
	id := conn.ID()
	conn.Want(fmt.Sprint("UPDATE ", accounts), "UPDATE accounts SET balance = balance + 1")
	conn.Want("committed", "SELECT sluice.transaction_outcome('%s')", id)
	conn.Want("t", "INSERT INTO entries VALUES (1, -1, 1, 0) RETURNING serial > %d", lastSerial)
	t.Logf("%d transfers", len(entries))
}
