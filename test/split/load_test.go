// Package split_test splits the shards of real clusters.
package split_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

const accounts = 2000

// bank has clients that move money, and others that check every answer.
type bank struct {
	t *testing.T
	testcluster.Session
	stopped atomic.Bool
	clients sync.WaitGroup
	rounds  atomic.Int64
	// tolerant lets transactions fail as they may while nodes die.
	tolerant bool

	mu sync.Mutex
	// sent has each transfer's id, and whether the client was told that it committed.
	sent map[string]bool
}

func openBank(t *testing.T, c *testcluster.Cluster, tolerant bool) *bank {
	b := &bank{t: t, Session: c.Session(t, 0), sent: map[string]bool{}, tolerant: tolerant}
	b.RunEach(
		"CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)", "SELECT create_distributed_table('accounts', 'id')",
		"CREATE TABLE moves (id text PRIMARY KEY, number bigserial, giver bigint, taker bigint)", "SELECT create_distributed_table('moves', 'id')",
		"CREATE TABLE rates (n bigint)", "SELECT create_reference_table('rates')", "INSERT INTO rates VALUES (0)",
		fmt.Sprintf("INSERT INTO accounts SELECT g, 0 FROM generate_series(1, %d) g", accounts),
	)
	for i, round := range []func(testcluster.Session) error{b.transfer, b.transfer, b.transfer, b.scan, b.readSeveral, b.raiseRate} {
		s := c.Session(t, i%len(c.DSNs()))
		b.clients.Go(func() {
			for ; !b.stopped.Load(); time.Sleep(10 * time.Millisecond) {
				err := round(s)
				if code := testcluster.SQLState(err); err != nil && (!tolerant || code != "40001" && code != "08007") {
					t.Error(err)
					return
				}
				b.rounds.Add(1)
			}
		})
	}
	t.Cleanup(b.stop)
	return b
}

func (b *bank) transfer(s testcluster.Session) error {
	giver, taker, id := 1+rand.IntN(accounts), 1+rand.IntN(accounts), s.ID()
	_, err := s.Try(`UPDATE accounts SET balance = balance - 1 WHERE id = %d; UPDATE accounts SET balance = balance + 1 WHERE id = %d;
		INSERT INTO moves (id, giver, taker) VALUES ('%s', %[1]d, %[2]d)`, giver, taker, id)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sent[id] = err == nil
	return err
}

func expect(s testcluster.Session, want, sql string, args ...any) error {
	got, err := s.Try(sql, args...)
	if err == nil && got != want {
		return fmt.Errorf("%s gave %s, want %s", sql, got, want)
	}
	return err
}

func (b *bank) scan(s testcluster.Session) error {
	return expect(s, fmt.Sprint(accounts, "|0"), "SELECT count(*), sum(balance) FROM accounts")
}

func (b *bank) readSeveral(s testcluster.Session) error {
	return expect(s, "3", "SELECT count(*) FROM accounts WHERE id IN (%d, %[1]d + 1, %d)", 1+rand.IntN(accounts/2-1), accounts-rand.IntN(accounts/2))
}

func (b *bank) raiseRate(s testcluster.Session) error {
	if _, err := s.Try("UPDATE rates SET n = n + 1"); err != nil {
		return err
	}
	return expect(s, "1", "SELECT count(DISTINCT n) FROM rates, accounts")
}

// work returns once the clients have got further.
func (b *bank) work() {
	b.t.Helper()
	goal := b.rounds.Load() + 60
	testcluster.Eventually(b.t, "the clients get on", func() bool { return b.rounds.Load() >= goal || b.t.Failed() })
}

func (b *bank) stop() {
	b.stopped.Store(true)
	b.clients.Wait()
}

// audit checks that the books balance, and that there are so many shards.
func audit(s testcluster.Session, shards int) {
	s.T.Helper()
	s.Want(fmt.Sprint(accounts, "|", accounts, "|", shards), "SELECT count(*), count(DISTINCT id), count(DISTINCT sluice.shard_of(id)) FROM accounts")
	s.Want("0", "SELECT count(*) - count(DISTINCT number) FROM moves")
	s.Want("", `SELECT id FROM (SELECT id, balance FROM accounts UNION ALL SELECT giver, 1 FROM moves UNION ALL SELECT taker, -1 FROM moves) all_of
		GROUP BY id HAVING sum(balance) <> 0`)
	s.Want("1", "SELECT count(DISTINCT n) FROM rates, accounts")
}

// close stops the clients, and checks each transfer against its outcome.
func (b *bank) close(shards int) {
	b.t.Helper()
	b.work()
	b.stop()
	audit(b.Session, shards)
	stored := map[string]bool{}
	for id := range strings.SplitSeq(b.Run("SELECT id FROM moves"), "; ") {
		stored[id] = true
	}
	asked := 0
	for id, acknowledged := range b.sent {
		if acknowledged && !stored[id] {
			b.t.Errorf("transfer %s is lost", id)
		}
		if asked++; asked > 100 && acknowledged {
			continue
		}
		if outcome := b.Outcome(id); (outcome == "committed") != stored[id] || outcome == "expired" {
			b.t.Errorf("transfer %s reads as %s, and stored is %v", id, outcome, stored[id])
		}
	}
}

// sluice runs the program with the cluster's crash points.
func sluice(c *testcluster.Cluster, args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), testcluster.Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, c.Program, args...)
	cmd.Env = append(os.Environ(), c.Env...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = errors.Join(err, errors.New(string(out)))
	}
	return string(out), err
}

func trySplit(c *testcluster.Cluster, shard int, flags ...string) (string, error) {
	return sluice(c, append([]string{"split", strconv.Itoa(shard), "--dir", c.Dir}, flags...)...)
}

func split(t *testing.T, c *testcluster.Cluster, shard int, flags ...string) {
	t.Helper()
	out, err := trySplit(c, shard, flags...)
	testcluster.Check(t, err)
	t.Log(out)
}

// behind connects to a shard's PostgreSQL, past Sluice.
func behind(t *testing.T, c *testcluster.Cluster, shard int) testcluster.Session {
	return testcluster.Dial(t, c.SocketDSN(c.Primary(t, shard)))
}

//test:load
func TestSplitsUnderLoadShowClientsNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 3})
	b := openBank(t, c, false)
	for _, shard := range []int{0, 0, 1} {
		b.work()
		split(t, c, shard)
	}
	b.close(4)
	b.Want("{0,2147483648,1073741824,3221225472}", "SELECT starts FROM sluice.layout")

	testcluster.Check(t, c.Down())
	c.Heal(t)
	audit(c.Session(t, 0), 4)
}
