package failover

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/tools/follow"
	"github.com/sluicedb/sluice/test/testcluster"
)

var lossSeed, lossSeeds = flag.Uint64("loss-seed", 4, "the first seed of the drawn losses"), flag.Uint64("loss-seeds", 2, "how many to try")

func TestADrawnLoss(t *testing.T) { runDrawnLoss(t, 3) }

//test:load
func TestDrawnLosses(t *testing.T) {
	for seed := *lossSeed; seed < *lossSeed+*lossSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runDrawnLoss(t, seed) })
	}
}

const market = `
	CREATE TABLE regions (id int PRIMARY KEY, visits int DEFAULT 0);
	CREATE TABLE accounts (id int PRIMARY KEY, email text UNIQUE, region int REFERENCES regions, balance int DEFAULT 0);
	CREATE TABLE orders (id serial PRIMARY KEY, seller int, buyer int REFERENCES accounts);
	SELECT create_reference_table('regions'), create_distributed_table('accounts', 'id'), create_distributed_table('orders', 'seller');
	CREATE PUBLICATION feed FOR ALL TABLES`

// stories are the lives of tables, each of which has a key named id and needs no other value. @ stands for a new name.
var stories = [][]string{
	{"CREATE TABLE @ (id int PRIMARY KEY, a text)", "INSERT INTO @ SELECT generate_series(1, 30)", "SELECT create_distributed_table('@', 'id')",
		"ALTER TABLE @ ADD b int DEFAULT 1", "ALTER TABLE @ ALTER b TYPE bigint", "ALTER TABLE @ RENAME a TO c", "ALTER TABLE @ DROP c", "ALTER TABLE @ RENAME TO @_new"},
	{"CREATE TABLE @ (id int PRIMARY KEY, a int); SELECT create_distributed_table('@', 'id')", "INSERT INTO @ SELECT generate_series(1, 30)", "ALTER TABLE @ ALTER a SET DEFAULT 0",
		"UPDATE @ SET a = id", "ALTER TABLE @ ALTER a SET NOT NULL", "CREATE INDEX CONCURRENTLY @_a ON @ (a)", "ALTER TABLE @ ADD CHECK (a >= 0)", "DROP INDEX CONCURRENTLY @_a"},
	{"CREATE TYPE @_state AS ENUM ('new')", "CREATE TABLE @ (id int PRIMARY KEY, state @_state DEFAULT 'new')", "SELECT create_distributed_table('@', 'id')",
		"INSERT INTO @ SELECT generate_series(1, 30)", "ALTER TYPE @_state ADD VALUE 'old'", "ALTER TABLE @ ALTER state SET DEFAULT 'old'", "ALTER TYPE @_state RENAME VALUE 'new' TO 'fresh'"},
	{"CREATE TABLE @ (id int PRIMARY KEY, n bigint GENERATED ALWAYS AS IDENTITY, owner int)", "SELECT create_distributed_table('@', 'id')", "INSERT INTO @ SELECT generate_series(1, 30)",
		"CREATE UNIQUE INDEX CONCURRENTLY ON @ (n)", "ALTER TABLE @ ADD FOREIGN KEY (owner) REFERENCES accounts", "SELECT alter_distributed_table('@', distribution_column => 'n')", "TRUNCATE @"},
	{"CREATE TABLE @ (id int PRIMARY KEY, at timestamptz DEFAULT now())", "INSERT INTO @ SELECT generate_series(1, 30)", "SELECT create_reference_table('@')",
		"DELETE FROM @ WHERE id < 9", "ALTER TABLE @ ADD luck float DEFAULT random()", "CREATE VIEW @_view AS SELECT count(*) FROM @", "DROP VIEW @_view", "SELECT undistribute_table('@')"},
	{"CREATE TABLE @ (id int PRIMARY KEY)", "CREATE TABLE @_log (id int PRIMARY KEY, n serial)", "SELECT create_distributed_table('@', 'id'), create_distributed_table('@_log', 'id')",
		"CREATE FUNCTION @_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO @_log VALUES (-NEW.id); RETURN NULL; END'",
		"CREATE TRIGGER noting AFTER INSERT ON @ FOR EACH ROW EXECUTE FUNCTION @_note()", "INSERT INTO @ SELECT generate_series(1, 30)", "DROP TRIGGER noting ON @", "CREATE TABLE @_none (); DROP TABLE @_none"},
	{"CREATE TABLE @ (id int PRIMARY KEY) PARTITION BY HASH (id); CREATE TABLE @_even PARTITION OF @ FOR VALUES WITH (MODULUS 1, REMAINDER 0)", "SELECT create_distributed_table('@', 'id')",
		"DO $$ BEGIN IF NOT EXISTS (SELECT FROM pg_class WHERE relname = '@_i') THEN CREATE INDEX @_i ON @ (id DESC); END IF; END $$",
		"DO $$ BEGIN EXECUTE format('ALTER TABLE %I ADD note text', '@'); END $$", "CREATE TABLE @_copy AS SELECT id FROM @; ALTER TABLE @_copy ADD PRIMARY KEY (id)"},
}

// drawMigration interleaves all stories.
func drawMigration(random *rand.Rand) (statements []string) {
	var left [][]string
	for i, story := range stories {
		left = append(left, strings.Split(strings.ReplaceAll(strings.Join(story, "\n"), "@", fmt.Sprint("m", i)), "\n"))
	}
	for len(left) > 0 {
		i := random.IntN(len(left))
		if statements, left[i] = append(statements, left[i][0]), left[i][1:]; len(left[i]) == 0 {
			left = slices.Delete(left, i, i+1)
		}
	}
	return statements
}

// trade keeps clients at work until stop is called. Errors are the loss's, or conflicts.
func trade(t *testing.T, c *testcluster.Cluster, seed uint64) (commits *atomic.Int64, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	var last atomic.Int64
	commits = new(atomic.Int64)
	for client := range uint64(3) {
		conn, random := c.Connect(t, 0), rand.New(rand.NewPCG(seed, client))
		clients.Go(func() {
			for ctx.Err() == nil && !conn.IsClosed() {
				id := last.Add(1)
				old := 1 + random.Int64N(id)
				statement := [...]string{
					"INSERT INTO accounts VALUES (%[1]d, 'mail %[1]d', (SELECT max(id) FROM regions)); INSERT INTO orders (seller, buyer) VALUES (%[2]d, %[1]d)",
					"UPDATE accounts SET email = 'mail %[1]d' WHERE id = %[2]d",
					"DELETE FROM orders WHERE buyer = %[2]d; DELETE FROM accounts WHERE id = %[2]d",
					"INSERT INTO regions VALUES (%[1]d); UPDATE regions SET visits = visits + 1 WHERE id = %[2]d",
				}[max(0, random.IntN(6)-2)]
				if _, err := conn.Exec(ctx, fmt.Sprintf(statement, id, old)); err == nil {
					commits.Add(1)
				}
			}
		})
	}
	stream := follow.Open(ctx, &c.Connect(t, 0).Config().Config, "feed", 0)
	clients.Go(func() {
		for event := range stream.Events {
			stream.Confirm(event.Through)
		}
	})
	stop = func() { cancel(); clients.Wait() }
	t.Cleanup(stop)
	return commits, stop
}

// runDrawnLoss stops a standby at one drawn step of a migration. At a later one, the gateway dies with its commits, and the other two members lose their disks.
func runDrawnLoss(t *testing.T, seed uint64) {
	const shards = 3
	c := testcluster.Start(t, testcluster.Options{Shards: shards, Replicas: 3, Gateways: 1})
	c.Heal(t)
	random, shard := rand.New(rand.NewPCG(seed, 0)), int(seed%shards)
	migration, s := drawMigration(random), c.Session(t, 0)
	from := random.IntN(len(migration) - 10)
	to := from + 10 + random.IntN(len(migration)-from-10)
	t.Logf("shard %d loses:\n%s", shard, strings.Join(migration[from:to+1], "\n"))
	s.RunEach("SET sluice.retry_timeout = '2min'", market, "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
	commits, stop := trade(t, c, seed)
	s.RunEach(migration[:from]...)
	left, lost := leaveBehind(t, c, shard)
	s.RunEach(migration[from:to]...)
	wanted := commits.Load() + 20 + random.Int64N(20)
	testcluster.Eventually(t, "further commits", func() bool { return commits.Load() >= wanted })
	wait := s.Start("%s", migration[to])
	testcluster.Check(t, c.Kill(append(lost, "gateway-0")...))
	_, _ = wait() // it may have committed
	stop()
	goOnFrom(t, c, left, lost)

	s = c.Session(t, 0)
	s.Run("SET sluice.retry_timeout = '10min'")
	s.Run("SELECT count(*) FROM orders")
	log, err := os.ReadFile(c.LogFile("gateway-0"))
	testcluster.Check(t, err)
	t.Logf("the gateway has given up:\n%s", strings.Join(regexp.MustCompile("level=ERROR .*").FindAllString(string(log), -1), "\n"))
	if strings.Contains(string(log), "different between shards") {
		t.Error("the shard has not redone all its DDL")
	}
	s.Want("lost", "SELECT wal_status FROM pg_replication_slots")
	wantShardsAlike(t, c, shards, "regions")
	wantKeysToHold(t, s)
	wantTablesToWork(t, c, s)
	wantDumpToRestore(t, c, s)
	for shard := range shards {
		testcluster.Dial(t, c.SocketDSN(c.Primary(t, shard))).Await("0", "SELECT count(*) FROM pg_prepared_xacts")
	}
}

// wantShardsAlike compares what the shards themselves have.
func wantShardsAlike(t *testing.T, c *testcluster.Cluster, shards int, references ...string) {
	t.Helper()
	queries := []string{
		"SELECT table_name, column_name, udt_name, is_nullable FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, ordinal_position",
		"SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' AND indexname !~ '^sluice_' ORDER BY 1",
		"SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = 'public'::regnamespace ORDER BY 1, 2",
	}
	for _, table := range references {
		queries = append(queries, fmt.Sprintf("SELECT * FROM public.%s ORDER BY 1", table))
	}
	first := testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0)))
	for shard := 1; shard < shards; shard++ {
		other := testcluster.Dial(t, c.SocketDSN(c.Primary(t, shard)))
		for _, query := range queries {
			other.Want(first.Run(query), query)
		}
	}
}

func wantKeysToHold(t *testing.T, s testcluster.Session) {
	t.Helper()
	// The latest values that are stored are refused, and any other is free.
	emails := strings.Split(s.Run("SELECT string_agg(email, ',' ORDER BY length(email), email) FROM accounts"), ",")
	for i, email := range emails[max(len(emails)-100, 0):] {
		s.Fails("23505", fmt.Sprintf("INSERT INTO accounts VALUES (%d, '%s')", -1-i, email))
	}
	s.Run("INSERT INTO accounts SELECT -n, 'mail ' || n FROM generate_series(1, (SELECT max(id) + 50 FROM accounts)) n WHERE 'mail ' || n NOT IN (SELECT email FROM accounts)")
	s.Want("t", "INSERT INTO orders (seller) VALUES (1) RETURNING id > %s", s.Run("SELECT max(id) FROM orders"))
	s.Fails("23503", "INSERT INTO orders (seller, buyer) VALUES (1, 0)")
	s.Run("UPDATE regions SET visits = visits + 1")
}

// wantTablesToWork also has a new slot give each insert once.
func wantTablesToWork(t *testing.T, c *testcluster.Cluster, s testcluster.Session) {
	t.Helper()
	testcluster.Eventually(t, "the dead gateway's hold on the slot to end", func() bool {
		_, err := s.Try("SELECT pg_drop_replication_slot('feed')")
		return testcluster.SQLState(err) != "55006"
	})
	s.Run("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
	stream := follow.Open(t.Context(), &s.Config().Config, "feed", 0)
	defer stream.Close()
	const count = "SELECT count(*), count(DISTINCT id) FROM %s"
	var inserted int
	for i, table := range strings.Fields(s.Run("SELECT string_agg(relname, ' ') FROM pg_class WHERE relname ~ '^m[0-9]' AND relkind = 'r'")) {
		before := s.Int("SELECT count(*) FROM %s", table)
		s.Run("INSERT INTO %s (id) SELECT %d + generate_series(1, 20)", table, 1000*(i+1))
		s.Want(fmt.Sprintf("%d|%[1]d", before+20), count, table)
		s.Fails("23505", fmt.Sprintf("INSERT INTO %s (id) VALUES (%d)", table, 1000*(i+1)+1))
		s.Run("DELETE FROM %s WHERE id > 1000", table)
		s.Run("ALTER TABLE %s SET (fillfactor = 90)", table)
		inserted += 20
	}
	s.Run("INSERT INTO regions VALUES (0)")
	tables := map[uint32]string{}
	for event := range stream.Events {
		switch m := event.Message.(type) {
		case *pglogrepl.RelationMessage:
			tables[m.RelationID] = m.RelationName
		case *pglogrepl.InsertMessage:
			if tables[m.RelationID] == "regions" && inserted != 0 {
				t.Errorf("the feed lacks %d inserts", inserted)
			}
			if tables[m.RelationID] == "regions" {
				return
			} else if m.Tuple.Columns[0].Data[0] != '-' { // those are a trigger's
				inserted--
			}
		}
	}
	t.Errorf("the feed has ended: %v", stream.Close())
}

func wantDumpToRestore(t *testing.T, c *testcluster.Cluster, s testcluster.Session) {
	t.Helper()
	target := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	dump := filepath.Join(t.TempDir(), "dump.sql")
	for _, args := range [][]string{{"pg_dump", "-f", dump, c.DSNs()[0]}, {"psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump, target.DSNs()[0]}} {
		if output, err := exec.CommandContext(t.Context(), args[0], args[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", args[0], err, output)
		}
	}
	restored := target.Session(t, 0)
	for table := range strings.FieldsSeq(s.Run("SELECT string_agg(tablename, ' ') FROM pg_tables WHERE schemaname = 'public'")) {
		query := fmt.Sprintf("SELECT count(*), sum(hashtext(t::text)) FROM %s t", pgx.Identifier{table}.Sanitize())
		restored.Want(s.Run(query), query)
	}
}

// leaveBehind stops a standby that has all commits so far, and names the shard's other members.
func leaveBehind(t *testing.T, c *testcluster.Cluster, shard int) (left string, others []string) {
	t.Helper()
	primary := c.Primary(t, shard)
	end := testcluster.Dial(t, c.SocketDSN(primary)).Run("SELECT pg_current_wal_flush_lsn()")
	for _, n := range c.Status(t.Context()).Nodes {
		if n.Member != nil && n.Shard == shard && n.Name != primary.Name {
			others = append(others, n.Name)
			testcluster.Dial(t, c.SocketDSN(n)).Await("t", "SELECT pg_last_wal_replay_lsn() >= '%s'", end)
		}
	}
	testcluster.Check(t, c.Kill(others[0]))
	return others[0], []string{primary.Name, others[1]}
}

// goOnFrom takes the disks of two members that have stopped.
func goOnFrom(t *testing.T, c *testcluster.Cluster, left string, lost []string) {
	t.Helper()
	testcluster.Check(t, errors.Join(os.RemoveAll(c.NodeDir(lost[0])), os.RemoveAll(c.NodeDir(lost[1]))))
	_, _ = command(t, c, "up") // which says that it waits
	acceptLoss(t, c, left)
	c.Heal(t)
}
