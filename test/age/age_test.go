// Package age runs clusters whose ids have passed 2^31 and 2^32, as those of a busy shard do within weeks.
package age

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/ageing"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/release"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	pastHalf = ageing.Counters{Transaction: 2_200_000_000, Object: 2_200_000_000, Multixact: 2_200_000_000}
	nearEnd  = ageing.Counters{Transaction: 1<<32 - 1500, Object: 1<<32 - 1500, Multixact: 1<<32 - 500}
)

// stopAndAge gives each shard's primary its counters, and the standbys a copy of that.
func stopAndAge(t *testing.T, c *testcluster.Cluster, counters ...ageing.Counters) {
	install, err := postgres.Find("")
	testcluster.Check(t, err)
	data := func(name string) string { return filepath.Join(c.NodeDir(name), "postgres", "data") }
	// An earlier release's nodes do not answer this one's calls, so the files tell which has led.
	primaries := make([]string, len(counters))
	for shard := range counters {
		testcluster.Eventually(t, "a primary", func() bool {
			for _, n := range c.Members(shard) {
				if _, err := os.Stat(filepath.Join(data(n.Name), "standby.signal")); err != nil {
					primaries[shard] = n.Name
				}
			}
			return primaries[shard] != ""
		})
	}
	testcluster.Check(t, c.Down())
	var shards sync.WaitGroup
	for shard, primary := range primaries {
		shards.Go(func() {
			t.Run("ageing", func(t *testing.T) {
				ageing.Data{T: t, Bin: install.Bin, Dir: data(primary)}.Advance(counters[shard])
				for _, n := range c.Members(shard) {
					if n.Name != primary {
						testcluster.Check(t, os.RemoveAll(data(n.Name)))
						run(t, "cp", "-a", data(primary), data(n.Name))
					}
				}
			})
		})
	}
	if shards.Wait(); t.Failed() {
		t.FailNow()
	}
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", program, args, err, out)
	}
	return string(out)
}

func behind(t *testing.T, c *testcluster.Cluster, shard int) testcluster.Session {
	return testcluster.Dial(t, c.SocketDSN(c.Primary(t, shard)))
}

func logs(t *testing.T, c *testcluster.Cluster) string {
	var all strings.Builder
	for _, n := range c.Nodes() {
		text, err := os.ReadFile(c.LogFile(n.Name))
		testcluster.Check(t, err)
		all.Write(text)
	}
	return all.String()
}

const shop = `
	CREATE TABLE orders (id int PRIMARY KEY, total int, note text);
	CREATE TABLE accounts (id int PRIMARY KEY, balance int);
	SELECT create_distributed_table('orders', 'id'), create_distributed_table('accounts', 'id');
	INSERT INTO orders SELECT g, 10, repeat('x', 100) FROM generate_series(1, 8000) g;
	INSERT INTO accounts SELECT g, 0 FROM generate_series(1, 20) g;
	CREATE FUNCTION taxed(net numeric) RETURNS numeric LANGUAGE plpgsql IMMUTABLE AS $$
		DECLARE gross orders.total%TYPE := net * 1.25; BEGIN RETURN gross; END $$`

// useIDs takes a thousand transaction ids and object ids, and half as many multixacts.
const useIDs = `BEGIN; CREATE TABLE public.used AS SELECT generate_series(1, 500) AS n;
	SELECT FROM public.used FOR SHARE;
	DO $$ BEGIN FOR i IN 1..1000 LOOP
		BEGIN PERFORM lo_create(0); PERFORM FROM public.used WHERE n = i FOR UPDATE; EXCEPTION WHEN division_by_zero THEN END;
	END LOOP; END $$; ROLLBACK`

func TestAClusterPastHalfOfItsIDs(t *testing.T) { livesOn(t, release.Second, pastHalf) }

func TestAClusterWhoseIDsWrapAround(t *testing.T) {
	c := livesOn(t, release.Third, nearEnd)
	for shard := range 2 {
		behind(t, c, shard).Want("t|t|t", `CHECKPOINT; SELECT next_xid LIKE '1:%', next_oid < 1000000, next_multixact_id::text::bigint < 1000000 FROM pg_control_checkpoint()`)
	}
}

// livesOn takes a release's aged cluster through an upgrade, vacuum, crashes, a migration and a restore.
//
//test:old-release
func livesOn(t *testing.T, from string, counters ageing.Counters) *testcluster.Cluster {
	dir := archive.Dir(t.TempDir())
	c := testcluster.New(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1, ShardFlags: []string{"--archive=" + string(dir)}})
	release.Start(t, c, from)
	c.Session(t, 0).Run(shop)
	awaitSettled(t, c)
	stopAndAge(t, c, counters, counters)
	c.Heal(t)

	s := c.Session(t, 0)
	for round := 1; round <= 2; round++ {
		s.Run("DELETE FROM orders WHERE id > %d", 8000-2000*round)
		var primaries []string
		for shard := range 2 {
			b := behind(t, c, shard)
			full := b.Int("CHECKPOINT; SELECT pg_relation_size('public.orders')")
			b.Run(useIDs)
			testcluster.Eventually(t, "vacuum has shortened the table", func() bool {
				s.Run("UPDATE accounts SET balance = balance")
				b.Run("VACUUM public.orders")
				return b.Int("SELECT pg_relation_size('public.orders')") < full
			})
			primaries = append(primaries, c.Primary(t, shard).Name)
		}
		s.Run("UPDATE accounts SET balance = balance + id")
		testcluster.Check(t, c.Kill(primaries...))
		c.Heal(t)
		s.Want(fmt.Sprintf("%d; %d", 8000-2000*round, 210*round), "SELECT count(note) FROM orders; SELECT sum(balance) FROM accounts")
	}

	c.Session(t, 0).Want("52000", "SELECT sum(taxed(total)) FROM orders") // another session has backends compile the old type
	s.RunEach("BEGIN", "LOCK orders", "ALTER TABLE orders ALTER total TYPE numeric(10, 2)", "UPDATE orders SET total = taxed(total)", "COMMIT")
	const contents, want = "SELECT count(note), sum(total), (SELECT sum(balance) FROM accounts) FROM orders", "4000|50000.00|420"
	s.Want(want, contents)
	restore(t, c, dir).Want(want, contents)
	if found := regexp.MustCompile(`.*(is damaged|lost the rows).*`).FindString(logs(t, c)); found != "" {
		t.Errorf("a sound member was called damaged: %s", found)
	}
	return c
}

// awaitSettled returns once earlier transactions are prepared nowhere: this needs their locks on every shard.
func awaitSettled(t *testing.T, c *testcluster.Cluster) {
	c.Session(t, 0).Run("BEGIN; CREATE TABLE settled (); ROLLBACK")
}

// restore starts a cluster from a point that is still to come.
func restore(t *testing.T, c *testcluster.Cluster, from archive.Dir) testcluster.Session {
	began := time.Now()
	testcluster.Eventually(t, "a new point", func() bool {
		point, _ := from.Latest()
		return point.Time.After(began)
	})
	port, free, err := ports.Reserve(local.Spec{Shards: c.Spec.Shards, Replicas: 1, Gateways: 1}.Ports())
	testcluster.Check(t, err)
	t.Cleanup(free)
	dir := t.TempDir()
	t.Cleanup(func() { _ = exec.Command(c.Program, "down", "--dir", dir).Run() })
	out := run(t, c.Program, "restore", "--archive", string(from), "--to", "latest", "--dir", dir, fmt.Sprint("--port=", port), "--replicas=1", "--gateways=1", "--shared-buffers=32MB")
	return testcluster.Dial(t, regexp.MustCompile(`postgres://\S+`).FindString(out))
}

//test:old-release
func TestAClusterThatItsAgeHasStrandedBetweenReleasesOpens(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Shards: 2, Gateways: 1})
	release.Start(t, c, release.Second)
	c.Session(t, 0).Run(shop)
	awaitSettled(t, c)
	stopAndAge(t, c, pastHalf)

	current := c.Program
	c.Program = release.Build(t, release.Third)
	for _, n := range c.Nodes() {
		testcluster.Check(t, c.Start(n.Name))
	}
	testcluster.Eventually(t, "the old shard's upgrade has failed, and the young one's has not", func() bool {
		text := logs(t, c)
		return strings.Contains(text, "42P13") && strings.Contains(text, "upgrading the catalog")
	})
	testcluster.Check(t, c.Down())

	c.Program = current
	c.Heal(t)
	s := c.Session(t, 0)
	s.Run("ALTER TABLE orders ADD at timestamptz DEFAULT now()")
	s.Want("8000|1", "SELECT count(*), count(DISTINCT at) FROM orders")
}
