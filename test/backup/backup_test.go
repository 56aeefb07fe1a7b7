// Package backup archives clusters under load and faults, and restores them with the command line.
package backup

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	restores = flag.Int("restores", 0, "restore to this many random moments, after more faults, and demand that no point is over 5 s old")
	seed     = flag.Uint64("seed", 1, "the seed of the transfers, faults and moments")
)

// archived is a cluster with an archive.
type archived struct {
	*testcluster.Cluster
	archive string
}

func start(t *testing.T, shards, replicas int, flags ...string) archived {
	return startAt(t, filepath.Join(t.TempDir(), "archive"), shards, replicas, flags...)
}

func startAt(t *testing.T, archive string, shards, replicas int, flags ...string) archived {
	options := testcluster.Options{Shards: shards, Replicas: replicas, Gateways: 1, ShardFlags: append(flags, "--archive="+archive)}
	return archived{testcluster.Start(t, options), archive}
}

// awaitPoint returns the time of a point that was taken after the call began.
func (c archived) awaitPoint(t *testing.T) (at time.Time) {
	t.Helper()
	began := time.Now()
	testcluster.Eventually(t, "a new point", func() bool {
		time.Sleep(100 * time.Millisecond)
		if progress := c.Status(t.Context()).Archive; progress != nil {
			at = progress.Latest
		}
		return at.After(began)
	})
	return at
}

// tryRestore returns the new cluster's directory, and what the command printed.
func (c archived) tryRestore(t *testing.T, to string, replicas int) (dir, output string, err error) {
	dir, command := c.restoreCommand(t, to, replicas)
	output, err = command()
	return dir, output, err
}

func (c archived) restoreCommand(t *testing.T, to string, replicas int) (dir string, run func(env ...string) (string, error)) {
	port, release, err := ports.Reserve(local.Spec{Shards: c.Spec.Shards, Replicas: replicas, Gateways: 1}.Ports())
	testcluster.Check(t, err)
	t.Cleanup(release)
	dir = t.TempDir()
	t.Cleanup(func() { _ = exec.Command(c.Program, "down", "--dir", dir).Run() })
	return dir, func(env ...string) (string, error) {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Patience)
		defer cancel()
		restore := exec.CommandContext(ctx, c.Program, "restore", "--archive", c.archive, "--to", to, "--dir", dir,
			fmt.Sprint("--port=", port), fmt.Sprint("--replicas=", replicas), "--gateways=1", "--shared-buffers=32MB", "--store-patience=25s")
		restore.Env = append(append(os.Environ(), env...), "PGCHANNELBINDING=require") // which is meant for psql
		out, err := restore.CombinedOutput()
		return string(out), err
	}
}

var restored = regexp.MustCompile(`(?s)Restored the point at (\S+)\.\n.*\n(postgres\S+)`)

// restore returns a session on the new cluster, and the time of its point.
func (c archived) restore(t *testing.T, to string, replicas int) (testcluster.Session, time.Time) {
	t.Helper()
	_, output, err := c.tryRestore(t, to, replicas)
	return restoredBy(t, output, err)
}

func restoredBy(t *testing.T, output string, err error) (testcluster.Session, time.Time) {
	t.Helper()
	match := restored.FindStringSubmatch(output)
	if err != nil || match == nil {
		t.Fatalf("restore: %v\n%s", err, output)
	}
	at, err := time.Parse(time.RFC3339, match[1])
	testcluster.Check(t, err)
	return testcluster.Dial(t, match[2]), at
}

func (c archived) wantRefusal(t *testing.T, to, want string) {
	t.Helper()
	dir, output, err := c.tryRestore(t, to, 1)
	if err == nil || !strings.Contains(output, want) {
		t.Errorf("got %v and %q, want a refusal that names %q", err, output, want)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("the refusal left %v behind", left)
	}
}

func (c archived) files(t *testing.T, pattern string) []string {
	files, err := filepath.Glob(filepath.Join(c.archive, pattern))
	testcluster.Check(t, err)
	return files
}

func stamp(t time.Time) string { return t.Format(time.RFC3339Nano) }

// keepFourMinutes gives a base backup every 34 s.
const keepFourMinutes = "--archive-keep=4m"

//test:load
func TestRestoresUnderTransfersAndFailovers(t *testing.T) {
	restoreUnderTransfers(t, start(t, 2, 3, keepFourMinutes))
}

func restoreUnderTransfers(t *testing.T, c archived) {
	faults, moments := 2, 2
	if *restores > 0 {
		faults, moments = 12, *restores
	}
	b := openBank(t, c.Cluster)
	first := c.awaitPoint(t)
	random := rand.New(rand.NewPCG(*seed, 0))
	for fault := range faults {
		switch primary := c.Primary(t, fault%2).Name; random.IntN(3) {
		case 0:
			testcluster.Check(t, c.Signal(primary, syscall.SIGSTOP))
		case 1:
			testcluster.Check(t, c.Stop(primary))
		default:
			testcluster.Check(t, c.Kill(primary))
			testcluster.Check(t, os.RemoveAll(c.NodeDir(primary)))
		}
		c.awaitPoint(t)
		c.Heal(t)
		b.awaitCommits(t)
		c.awaitPoint(t)
	}
	last := c.awaitPoint(t)
	b.stop()
	c.awaitPoint(t)
	testcluster.Check(t, c.Down())

	// Retention may have removed the start of a slow run.
	if kept := time.Now().Add(-4 * time.Minute); kept.After(first) {
		first = kept
	}
	for i := range moments {
		moment := first.Add(time.Duration(random.Int64N(int64(last.Sub(first)))))
		t.Run(fmt.Sprint("moment ", i), func(t *testing.T) {
			t.Parallel()
			conn, at := c.restore(t, stamp(moment), 1)
			t.Logf("the point is %v before the moment", moment.Sub(at))
			if at.After(moment) {
				t.Error("the point is later than the moment")
			}
			b.audit(t, conn, at, at)
			if *restores > 0 {
				b.wantAllOf(t, at, moment.Add(-5*time.Second))
			}
		})
	}
	t.Run("latest", func(t *testing.T) {
		conn, at := c.restore(t, "latest", 3)
		b.audit(t, conn, time.Now(), at)
	})
}

// wantAllOf checks that a point is late enough for all that was acknowledged by a deadline.
func (b *bank) wantAllOf(t *testing.T, point, deadline time.Time) {
	for _, made := range b.history {
		for _, tr := range made {
			if tr.acked.After(point) && tr.acked.Before(deadline) {
				t.Fatalf("transfer %s was acknowledged after the point, and over 5 s before the moment", tr.id)
			}
		}
	}
}

// fill writes more WAL than a member keeps.
func fill(conn testcluster.Session) {
	conn.Run("CREATE TABLE IF NOT EXISTS padding (text text)")
	for range 6 {
		conn.Run("INSERT INTO padding SELECT repeat('x', 1000) FROM generate_series(1, 12000); TRUNCATE padding")
	}
}

func TestOutageAndDamage(t *testing.T) {
	c := start(t, 1, 1, "--max-wal-mb=32")
	conn := c.Session(t, 0)
	conn.Run("CREATE TABLE notes (n int); INSERT INTO notes VALUES (1)")
	before := c.awaitPoint(t)

	// Commits go on while the archive is away, and it recovers by itself from the WAL that it has missed.
	testcluster.Check(t, os.Rename(c.archive, c.archive+".away"))
	testcluster.Eventually(t, "status names the archive", func() bool {
		report := c.Status(t.Context())
		return report.Archive != nil && strings.Contains(report.Archive.Problem, c.archive) && report.Archive.Age > 2
	})
	primary := testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0)))
	unarchived := primary.Run("SELECT pg_walfile_name(pg_current_wal_lsn())")
	fill(conn)
	primary.Await("0", "CHECKPOINT; SELECT count(*) FROM pg_ls_waldir() WHERE name = '%s'", unarchived)
	conn.Run("INSERT INTO notes VALUES (2)")
	testcluster.Check(t, os.Rename(c.archive+".away", c.archive))
	after := c.awaitPoint(t)
	conn.Run("DELETE FROM notes")
	c.awaitPoint(t)
	testcluster.Check(t, c.Down())
	bases := c.files(t, "shard-0/base/*.zst")
	if len(bases) != 2 {
		t.Fatalf("base backups %v, want a second after the gap", bases)
	}
	for to, want := range map[time.Time]string{before: "1", after: "1; 2"} {
		t.Run("restore "+want, func(t *testing.T) {
			conn, _ := c.restore(t, stamp(to), 1)
			conn.Want(want, "SELECT n FROM notes ORDER BY n")
		})
	}

	c.wantRefusal(t, "2001-01-01T00:00:00Z", "no point at or before")
	segments := c.files(t, "shard-0/wal/"+strings.Repeat("?", 24)+".*")
	segment := segments[len(segments)-1]
	segmentName, _, _ := strings.Cut(filepath.Base(segment), ".")
	history := c.files(t, "shard-0/wal/*.history")
	for path, name := range map[string]string{bases[1]: bases[1], segment: segmentName, history[len(history)-1]: ".history"} {
		sound, err := os.ReadFile(path)
		testcluster.Check(t, err)
		flipped := append([]byte{}, sound...)
		flipped[len(flipped)/3] ^= 1
		testcluster.Check(t, os.WriteFile(path, flipped, 0o600))
		c.wantRefusal(t, "latest", name)
		testcluster.Check(t, os.Remove(path))
		c.wantRefusal(t, "latest", name)
		testcluster.Check(t, os.WriteFile(path, sound, 0o600))
	}

	out, err := exec.Command(c.Program, "restore", "--archive", c.archive, "--to=latest", "--dir", c.Dir).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "not an empty directory") {
		t.Errorf("a restore over a cluster: %v, %s", err, out)
	}
}

func TestAFullArchiveStopsNoCommit(t *testing.T) {
	archive := t.TempDir()
	if err := syscall.Mount("archive", archive, "tmpfs", 0, "size=24m"); err != nil {
		t.Skip("needs to mount a small disk:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(archive, syscall.MNT_DETACH) })
	c := archived{testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1, ShardFlags: []string{"--archive=" + archive}}), archive}
	conn := c.Session(t, 0)
	c.awaitPoint(t)
	ballast := filepath.Join(archive, "ballast")
	if os.WriteFile(ballast, make([]byte, 24<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	conn.Run("CREATE TABLE notes AS SELECT md5(n::text) FROM generate_series(1, 20000) n")
	testcluster.Eventually(t, "status says why", func() bool { return strings.Contains(c.Primary(t, 0).Problem, "no space left") })
	conn.Run("INSERT INTO notes VALUES ('last')")

	// A transaction that is open at the point has more subtransactions than a standby can keep track of.
	conn.Run("BEGIN; CREATE TABLE half (n int);" + strings.Repeat("SAVEPOINT s; INSERT INTO notes VALUES ('open');", 100))
	testcluster.Check(t, os.Remove(ballast))
	at := c.awaitPoint(t)
	conn.Run("COMMIT")
	conn, _ = c.restore(t, stamp(at), 1)
	conn.Want("20001|", "SELECT count(*), to_regclass('half') FROM notes")
}

func TestOldBackupsAreRemoved(t *testing.T) {
	c := start(t, 1, 1, "--archive-keep=4s")
	conn := c.Session(t, 0)
	conn.Run("CREATE TABLE notes (n int); INSERT INTO notes VALUES (1)")
	first := c.awaitPoint(t)
	old := append(c.files(t, "shard-0/base/*.zst"), c.files(t, "shard-0/wal/"+strings.Repeat("?", 24)+".*")...)
	testcluster.Eventually(t, "the first files are gone", func() bool {
		for _, path := range old {
			if _, err := os.Stat(path); err == nil {
				return false
			}
		}
		return true
	})
	testcluster.Check(t, c.Down())
	c.wantRefusal(t, stamp(first), "no point at or before")

	// The oldest point that is listed is still whole.
	oldest, err := time.Parse("20060102T150405.000000000Z", strings.TrimSuffix(filepath.Base(c.files(t, "points/*")[0]), filepath.Ext(c.files(t, "points/*")[0])))
	testcluster.Check(t, err)
	conn, _ = c.restore(t, stamp(oldest), 1)
	conn.Want("1", "SELECT n FROM notes")
}

func TestAnArchiveThatIsOnlySlowLeavesNoGap(t *testing.T) {
	store := startObjectStore(t)
	c := store.archive(1, 1, "--max-wal-mb=32")
	conn := c.Session(t, 0)
	c.awaitPoint(t)
	testcluster.Check(t, store.server.Process.Signal(syscall.SIGSTOP))
	fill(conn)
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0))).Run("CHECKPOINT")
	testcluster.Check(t, store.server.Process.Signal(syscall.SIGCONT))
	c.awaitPoint(t)
	if bases := store.keys("shard-0/base/"); len(bases) != 1 {
		t.Errorf("base backups %v, want no second", bases)
	}
}

func TestAShorterRetentionMakesRoomInAFullArchive(t *testing.T) {
	t.Parallel()
	archive := t.TempDir()
	if err := syscall.Mount("archive", archive, "tmpfs", 0, "size=200m"); err != nil {
		t.Skip("needs to mount a small disk:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(archive, syscall.MNT_DETACH) })
	c := startAt(t, archive, 1, 1, "--archive-keep=21s")
	c.Session(t, 0).RunEach(createNotes, addNotes)
	for range 4 {
		c.awaitBase(t)
	}
	testcluster.Check(t, c.Down())
	if os.WriteFile(filepath.Join(archive, "ballast"), make([]byte, 200<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	c.Spec.ShardFlags = append(c.Spec.ShardFlags, "--archive-keep=1s")
	testcluster.Check(t, c.Up(t.Context()))
	c.Session(t, 0).Run(addNotes)
	c.awaitPoint(t)
	testcluster.Check(t, c.Down())
	conn, _ := c.restore(t, "latest", 1)
	conn.Want("200", countNotes)
}
