// Package large times what an operator does to a shard that holds much data, and how long its clients wait meanwhile.
// It asserts that every row is still there, and no time:
//
//	go test ./test/large -v -timeout 0 -megabytes 2000
//	go test ./test/large -v -timeout 0 -tables 5000 -run '/(start|failover)'
package large

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	megabytes = flag.Int("megabytes", 20, "the size of the large table, with its indexes")
	tables    = flag.Int("tables", 10, "how many small tables there are beside it")
	replicas  = flag.Int("replicas", 3, "the members of a shard")
	buffers   = flag.String("buffers", "256MB", "each member's shared buffers")
	clients   = flag.Int("clients", 1, "how many sessions read and write by key meanwhile, each 100 times a second")
	withWAL   = flag.Bool("wal", false, "change every tenth row between the base backup and the restore")
	keepLogs  = flag.String("logs", "", "a new directory into which to copy the nodes' logs")
)

// A row takes about 250 bytes with its two index entries, and an account has 20 rows.
const rowsInMegabyte, rowsOfAccount = 4200, 20

// shard is a cluster that begins with one.
type shard struct {
	*testcluster.Cluster
	rows int
}

//test:load
func TestOperations(t *testing.T) {
	s := &shard{rows: *megabytes * rowsInMegabyte, Cluster: testcluster.Start(t, testcluster.Options{
		Shards: 1, Replicas: *replicas, Gateways: 1, Splits: 1, FirstStart: true,
		ShardFlags: []string{"--shared-buffers=" + *buffers, "--max-wal-mb=1024"},
	})}
	if *keepLogs != "" {
		defer func() { testcluster.Check(t, os.CopyFS(*keepLogs, os.DirFS(filepath.Join(s.Dir, "logs")))) }()
	}
	s.load(t)
	for _, operation := range []struct {
		name     string
		replicas int
		run      func(*testing.T)
	}{{"start", 1, s.start}, {"failover", 3, s.failover}, {"copy", 3, s.copy}, {"archive", 1, s.archive}, {"split", 1, s.split}} {
		if *replicas < operation.replicas {
			continue
		}
		t.Run(operation.name, func(t *testing.T) {
			operation.run(t)
			s.wantAllRows(s.Session(t, 0))
		})
	}
}

func (s *shard) load(t *testing.T) {
	began, db, direct := time.Now(), s.Session(t, 0), testcluster.Dial(t, s.SocketDSN(s.Primary(t, 0)))
	db.RunEach("CREATE TABLE orders (account bigint NOT NULL, id bigint NOT NULL, placed timestamptz NOT NULL, amount int NOT NULL, note text)",
		"SELECT create_distributed_table('orders', 'account')")
	// With one shard and no client yet, the rows and tables may go straight to its PostgreSQL, which is quicker.
	const batch = 200_000
	loaders := min(runtime.GOMAXPROCS(0), 8, 1+s.rows/batch)
	var loading sync.WaitGroup
	for i := range loaders {
		loader := testcluster.Dial(t, s.SocketDSN(s.Primary(t, 0)))
		loading.Go(func() {
			for first := i * batch; first < s.rows; first += loaders * batch {
				loader.Run(`INSERT INTO public.orders SELECT n / %d, n, timestamptz '2027-01-01 UTC' + n * interval '1 second', 0,
					concat(to_hex(hashint8extended(n, 1)), to_hex(hashint8extended(n, 2)), to_hex(hashint8extended(n, 3)), to_hex(hashint8extended(n / 7, 4)),
					repeat('to be collected ', 4)) FROM generate_series(%d, %d) n`, rowsOfAccount, first, min(first+batch, s.rows)-1)
			}
		})
	}
	loading.Wait()
	inserted := since(began)
	indexed := timed(db, "ALTER TABLE orders ADD PRIMARY KEY (account, id); CREATE INDEX ON orders (placed)")
	direct.Run("SET session_replication_role = replica; SET ROLE sluice")
	for n := range *tables {
		direct.Run("CREATE TABLE public.small%d (id bigint PRIMARY KEY, note text); INSERT INTO public.small%[1]d VALUES (1, 'one')", n)
	}
	direct.Run("RESET ROLE")
	vacuumed := timed(direct, "VACUUM ANALYZE public.orders")
	wait(direct, "CHECKPOINT")
	wait(db, "DO $$BEGIN EXECUTE 'CREATE TABLE described ()'; END$$") // after which shard 0 looks at all tables
	db.Want("one", "SELECT note FROM small%d", *tables-1)
	s.awaitWhole(t)
	t.Logf("%d rows in %s MB and %d tables, loaded in %.0f s", s.rows, db.Run("SELECT pg_total_relation_size('orders') / 1000000"), *tables, since(began))
	t.Logf("insert: %.1f s; two indexes: %.1f s; vacuum: %.1f s; scan: %.1f s", inserted, indexed, vacuumed, timed(db, "SELECT sum(amount) FROM orders"))
}

func (s *shard) wantAllRows(db testcluster.Session) {
	db.T.Helper()
	var got string
	testcluster.Check(db.T, db.QueryRow(db.T.Context(), "SELECT count(*) || ' ' || sum(id) FROM orders").Scan(&got))
	if want := fmt.Sprint(s.rows, s.rows*(s.rows-1)/2); got != want {
		db.T.Errorf("the rows' count and sum are %s, want %s", got, want)
	}
}

// wait runs a statement with no time limit.
func wait(db testcluster.Session, sql string) {
	db.T.Helper()
	_, err := db.Exec(db.T.Context(), sql)
	testcluster.Check(db.T, err)
}

func timed(db testcluster.Session, sql string) (seconds float64) {
	db.T.Helper()
	began := time.Now()
	wait(db, sql)
	return since(began)
}

func since(began time.Time) float64 { return time.Since(began).Seconds() }

// await has no time limit but that of the test.
func await(holds func() bool) {
	for !holds() {
		time.Sleep(50 * time.Millisecond)
	}
}

func (s *shard) awaitWhole(t *testing.T) {
	await(func() bool {
		return !slices.ContainsFunc(s.Status(t.Context()).Nodes, func(n health.Node) bool { return !n.Healthy || n.Member != nil && n.LagBytes > 1<<20 })
	})
}

func (s *shard) start(t *testing.T) {
	testcluster.Check(t, s.Down())
	began := time.Now()
	testcluster.Check(t, s.Up(t.Context()))
	serves, db := since(began), s.Session(t, 0)
	began = time.Now()
	db.Want("1", "SELECT count(*) FROM orders WHERE account = 1 AND id = %d", rowsOfAccount)
	t.Logf("start: serves after %.1f s; the first read takes %.0f ms", serves, 1000*since(began))
	s.awaitWhole(t)
}

// failover kills the primary after writes all over the table, and starts it again.
func (s *shard) failover(t *testing.T) {
	old, load := s.Primary(t, 0), s.beginLoad(t)
	load.awaitWrites(500)
	testcluster.Check(t, s.Kill(old.Name))
	load.awaitWrites(200)
	t.Logf("failover: %s", load.end())

	load = s.beginLoad(t)
	began := time.Now()
	testcluster.Check(t, s.Start(old.Name))
	s.awaitWhole(t)
	t.Logf("rejoin: %.1f s, in which its node read %d MB; %s", since(began), readBy(t, s.PID(old.Name))/1e6, load.end())
}

// readBy includes the children that have ended.
func readBy(t *testing.T, pid int) (bytes int64) {
	counts, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid))
	testcluster.Check(t, err)
	_, err = fmt.Sscanf(string(counts), "rchar: %d", &bytes)
	testcluster.Check(t, err)
	return bytes
}

func (s *shard) copy(t *testing.T) {
	primary, members := s.Primary(t, 0), s.Members(0)
	name := members[slices.IndexFunc(members, func(n local.Node) bool { return n.Name != primary.Name })].Name
	testcluster.Check(t, s.Kill(name))
	testcluster.Check(t, os.RemoveAll(s.NodeDir(name)))
	began, load := time.Now(), s.beginLoad(t)
	testcluster.Check(t, s.Start(name))
	s.awaitWhole(t)
	t.Logf("new copy: %.1f s; %s", since(began), load.end())
}

// archive takes a base backup, and restores it while the cluster is down.
func (s *shard) archive(t *testing.T) {
	archive := filepath.Join(t.TempDir(), "archive")
	s.restartWith(t, "--archive="+archive)
	began, load := time.Now(), s.beginLoad(t)
	s.awaitPoint(t)
	t.Logf("base backup: %.1f s; %s", since(began), load.end())
	if *withWAL {
		wait(s.Session(t, 0), "UPDATE orders SET amount = amount + 1 WHERE id % 10 = 0")
		s.awaitPoint(t)
	}
	testcluster.Check(t, s.Down())
	s.restore(t, archive)
	s.restartWith(t, "--archive=")
	s.awaitWhole(t)
}

func (s *shard) awaitPoint(t *testing.T) {
	began := time.Now()
	await(func() bool {
		progress := s.Status(t.Context()).Archive
		return progress != nil && progress.Latest.After(began)
	})
}

func (s *shard) restartWith(t *testing.T, flag string) {
	testcluster.Check(t, s.Down())
	for _, member := range s.Members(0) {
		testcluster.Check(t, s.Start(member.Name, flag))
	}
	testcluster.Check(t, s.Up(t.Context()))
}

var dsn = regexp.MustCompile(`postgres\S*://\S+`)

func (s *shard) restore(t *testing.T, archive string) {
	port, release, err := ports.Reserve(s.Spec.Ports())
	testcluster.Check(t, err)
	defer release()
	dir := filepath.Join(s.Dir, "restored")
	defer func() {
		testcluster.Check(t, s.command(context.WithoutCancel(t.Context()), "down", "--dir", dir).Run())
		testcluster.Check(t, os.Rename(filepath.Join(dir, "logs"), filepath.Join(s.Dir, "logs", "restored")))
		testcluster.Check(t, os.RemoveAll(dir))
	}()
	began := time.Now()
	said, err := s.command(t.Context(), "restore", "--archive", archive, "--to=latest", "--dir", dir,
		fmt.Sprint("--port=", port), fmt.Sprint("--replicas=", *replicas), "--gateways=1", "--shared-buffers="+*buffers).CombinedOutput()
	if err != nil {
		t.Fatalf("restore: %v\n%s", err, said)
	}
	t.Logf("restore: %.1f s", since(began))
	s.wantAllRows(testcluster.Dial(t, dsn.FindString(string(said))))
}

func (s *shard) command(ctx context.Context, args ...string) *exec.Cmd {
	return exec.CommandContext(ctx, s.Program, args...)
}

// split also adds a column as soon as both halves serve.
func (s *shard) split(t *testing.T) {
	began, load := time.Now(), s.beginLoad(t)
	split := s.command(t.Context(), "split", "0", "--dir", s.Dir)
	out, err := split.StdoutPipe()
	testcluster.Check(t, err)
	split.Stderr = split.Stdout
	testcluster.Check(t, split.Start())
	lines := bufio.NewScanner(out)
	for lines.Scan() && !strings.Contains(lines.Text(), " serves. ") {
	}
	t.Logf("split: both halves serve after %.1f s; %s", since(began), load.end())

	served, load := time.Now(), s.beginLoad(t)
	wait(s.Session(t, 0), "ALTER TABLE orders ADD COLUMN added int")
	altered, last := since(served), ""
	for lines.Scan() {
		last = lines.Text()
	}
	if err := split.Wait(); err != nil {
		t.Fatalf("split: %v: %s", err, last)
	}
	t.Logf("split: the deletion takes %.1f s more, and ADD COLUMN %.2f s; %s", since(served), altered, load.end())
}
