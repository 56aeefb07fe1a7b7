package feed_test

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	bank = `CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL, moves int NOT NULL);
		CREATE TABLE transfers (id bigint PRIMARY KEY, source int, target int)`
	// A transfer that is missing, halved or out of order leaves an account at odds with its transfers. One that comes twice stops the subscriber.
	misfits = `SELECT count(*) FROM accounts LEFT JOIN (SELECT account AS id, sum(amount), count(*) FROM transfers,
		LATERAL (VALUES (source, -1), (target, 1)) v (account, amount) GROUP BY 1) t USING (id) WHERE (balance, moves) <> (coalesce(sum, 0), coalesce(count, 0))`
	digest = "SELECT (SELECT md5(string_agg(a::text, '' ORDER BY id)) FROM accounts a), count(*), sum(id) FROM transfers"
)

// transfer goes on through any error, until ctx ends.
func transfer(ctx context.Context, dsn string) {
	const move = "UPDATE accounts SET balance = balance + %d, moves = moves + 1 WHERE id = %d;"
	for alarm.Sleep(ctx, 20*time.Millisecond) {
		conn, err := pgconn.Connect(ctx, dsn)
		for err == nil && alarm.Sleep(ctx, 5*time.Millisecond) {
			source, target := rand.N(50), rand.N(50)
			err = conn.Exec(context.WithoutCancel(ctx), fmt.Sprintf(move+move+"INSERT INTO transfers VALUES (%d, %[2]d, %[4]d)", -1, source, 1, target, rand.Int64())).Close()
		}
		if conn != nil {
			_ = conn.Close(ctx)
		}
	}
}

//test:load
func TestASubscriberSeesWholeTransfersThroughFaults(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 2, Splits: 1})
	s, replica := c.Session(t, 0), testcluster.Dial(t, plainpg.Start(t))
	s.RunEach("SET sluice.retry_timeout = '2min'", bank, "SELECT create_distributed_table('accounts', 'id')", "SELECT create_distributed_table('transfers', 'id')",
		"INSERT INTO accounts SELECT g, 0, 0 FROM generate_series(0, 49) g")
	ctx, cancel := context.WithCancel(t.Context())
	var load sync.WaitGroup
	stop := func() { cancel(); load.Wait() }
	defer stop()
	for i := range 4 {
		load.Go(func() { transfer(ctx, c.DSNs()[i%2]) })
	}
	s.Await("t", "SELECT count(*) > 50 FROM transfers")
	s.Run("CREATE PUBLICATION p FOR ALL TABLES")
	first, err := url.Parse(c.DSNs()[1])
	testcluster.Check(t, err)
	first.Host += fmt.Sprintf(",%s:%d", s.Config().Host, s.Config().Port)
	replica.RunEach(bank, fmt.Sprintf("CREATE SUBSCRIPTION s CONNECTION '%s' PUBLICATION p", first))
	replica.Await("r; r", "SELECT srsubstate FROM pg_subscription_rel")

	for _, fault := range []func() error{
		func() error { return c.Kill(c.Primary(t, 1).Name) },
		func() error { return c.Kill(c.Primary(t, 0).Name) },
		func() error {
			replica.Run("ALTER TABLE transfers ADD note text")
			_, err := s.Try("ALTER TABLE transfers ADD note text DEFAULT 'new'")
			return err
		},
		func() error {
			c.Heal(t)
			_, err := c.Split(t.Context(), 0, false, io.Discard)
			return err
		},
		func() error { return c.Kill("gateway-1") },
	} {
		testcluster.Check(t, fault())
		goal := s.Int("SELECT count(*) + 100 FROM transfers")
		testcluster.Eventually(t, "the subscriber has new transfers", func() bool {
			replica.Want("0", misfits)
			return t.Failed() || replica.Int("SELECT count(*) FROM transfers") >= goal
		})
	}
	stop()
	replica.Await(s.Run(digest), digest)
	replica.Run("DROP SUBSCRIPTION s")
	s.Want("0", "SELECT count(*) FROM pg_replication_slots")
}
