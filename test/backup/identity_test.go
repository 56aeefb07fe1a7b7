package backup

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// wantNoPoints waits until status gives the reason, and checks that it names no point taken since a moment.
func (c archived) wantNoPoints(t *testing.T, since time.Time, reason string) {
	t.Helper()
	var explained time.Time
	testcluster.Eventually(t, "status to say "+reason, func() bool {
		time.Sleep(100 * time.Millisecond)
		progress := c.Status(t.Context()).Archive
		if progress != nil && progress.Latest.After(since) {
			t.Fatalf("status names a point: %v", progress)
		}
		if explained.IsZero() && progress != nil && strings.Contains(progress.Problem, reason) {
			explained = time.Now()
		}
		return !explained.IsZero() && time.Since(explained) > 3*time.Second
	})
}

// moveTo gives another archive to the nodes that start from now on.
func (c *archived) moveTo(archive string) {
	c.archive = archive
	c.Spec.ShardFlags = append(c.Spec.ShardFlags, "--archive="+archive)
}

func (c archived) restart(t *testing.T, shard int) {
	testcluster.Check(t, c.Stop(c.Primary(t, shard).Name))
	c.Heal(t)
}

func (c archived) wantRestored(t *testing.T, at time.Time, want, sql string) {
	t.Helper()
	conn, found := c.restore(t, stamp(at), 1)
	if !found.Equal(at) {
		t.Errorf("it restored %v in place of %v", found, at)
	}
	conn.Want(want, "%s", sql)
}

func copyDir(t *testing.T, from, to string) {
	if out, err := exec.Command("cp", "-a", from, to).CombinedOutput(); err != nil {
		t.Fatalf("cp: %v: %s", err, out)
	}
}

const (
	createNotes = "CREATE TABLE notes (n int); SELECT create_distributed_table('notes', 'n')"
	addNotes    = "INSERT INTO notes SELECT generate_series(1, 100)"
	countNotes  = "SELECT count(*) FROM notes"
)

func TestNoPointWhilePrimariesHaveDifferentArchives(t *testing.T) {
	for name, move := range map[string]struct {
		first  int
		copied bool
		reason string
	}{
		"shard 0 first":         {0, false, "another archive"},
		"shard 1 first":         {1, false, "holds no archive"},
		"a copy, shard 0 first": {0, true, "not in shard 0's archive"},
		"a copy, shard 1 first": {1, true, "not in shard 0's archive"},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 2, 1)
			conn := c.Session(t, 0)
			conn.RunEach(createNotes, addNotes)
			c.awaitPoint(t)
			next := filepath.Join(t.TempDir(), "next")
			testcluster.Check(t, c.Stop(c.Primary(t, move.first).Name))
			if move.copied {
				copyDir(t, c.archive, next)
			}
			c.moveTo(next)
			c.Heal(t)
			conn.Run(addNotes)
			c.wantNoPoints(t, time.Now(), move.reason)

			c.restart(t, 1-move.first)
			c.wantRestored(t, c.awaitPoint(t), "200", countNotes)
		})
	}
}

func TestABareMountPointIsNotTakenForANewArchive(t *testing.T) {
	c := start(t, 2, 1)
	conn := c.Session(t, 0)
	conn.RunEach(createNotes, addNotes)
	c.awaitPoint(t)
	testcluster.Check(t, os.Rename(c.archive, c.archive+".away"))
	testcluster.Check(t, os.Mkdir(c.archive, 0o700))
	conn.Run(addNotes)
	c.wantNoPoints(t, time.Now(), "no longer holds the archive")
	testcluster.Check(t, c.Down())
	c.Heal(t)
	c.wantNoPoints(t, time.Now(), "no longer holds the archive")
	if left := c.files(t, "*"); len(left) > 0 {
		t.Fatalf("the mount point has %v", left)
	}

	testcluster.Check(t, os.Remove(c.archive))
	testcluster.Check(t, os.Rename(c.archive+".away", c.archive))
	c.wantRestored(t, c.awaitPoint(t), "200", countNotes)

	// After a start without an archive, a new one may take the place of one that is lost.
	path := c.archive
	for _, archive := range []string{"", path} {
		testcluster.Check(t, c.Down())
		testcluster.Check(t, os.RemoveAll(path))
		c.moveTo(archive)
		c.Heal(t)
		c.Session(t, 0).Run(addNotes)
	}
	c.wantRestored(t, c.awaitPoint(t), "400", countNotes)
}

func TestAnOldCopyOfTheClusterDoesNotJoinTheArchive(t *testing.T) {
	c := start(t, 1, 1)
	c.Session(t, 0).Run(createNotes)
	c.awaitPoint(t)
	testcluster.Check(t, c.Down())
	old := t.TempDir()
	for _, n := range c.Nodes() {
		if _, err := os.Stat(c.NodeDir(n.Name)); err == nil {
			copyDir(t, c.NodeDir(n.Name), filepath.Join(old, n.Name))
		}
	}
	c.Heal(t)
	c.Session(t, 0).Run(addNotes)
	last := c.awaitPoint(t)
	testcluster.Check(t, c.Down())
	copies, err := os.ReadDir(old)
	testcluster.Check(t, err)
	for _, n := range copies {
		testcluster.Check(t, os.RemoveAll(c.NodeDir(n.Name())))
		copyDir(t, filepath.Join(old, n.Name()), c.NodeDir(n.Name()))
	}

	// Its first term has the number of the archive's last, and its second forks beyond the archive's last point.
	since := time.Now()
	for range 2 {
		c.Heal(t)
		fill(c.Session(t, 0))
		c.wantNoPoints(t, since, "another copy")
		testcluster.Check(t, c.Down())
	}
	c.wantRestored(t, last, "100", countNotes)
}

func TestPointsRestOnNoFileThatTheArchiveHasLost(t *testing.T) {
	c := start(t, 1, 1)
	conn := c.Session(t, 0)
	conn.RunEach(createNotes, addNotes)
	c.awaitPoint(t)
	fill(conn)
	c.awaitPoint(t)
	segments := c.files(t, "shard-0/wal/"+strings.Repeat("?", 24)+".*")
	testcluster.Check(t, os.Remove(segments[len(segments)-3]))
	testcluster.Eventually(t, "a second base backup", func() bool { return len(c.files(t, "shard-0/base/*.zst")) > 1 })
	c.wantRestored(t, c.awaitPoint(t), "100", countNotes)

	segments = c.files(t, "shard-0/wal/"+strings.Repeat("?", 24)+".*")
	testcluster.Check(t, os.Truncate(segments[len(segments)-1], 10))
	conn.Run(addNotes)
	c.wantRestored(t, c.awaitPoint(t), "200", countNotes)
}

func TestTheArchiveGoesOnAfterLosingAnyFolder(t *testing.T) {
	c := start(t, 1, 1)
	conn := c.Session(t, 0)
	conn.Run(createNotes)
	for _, folder := range []string{"points", "shard-0/base", "shard-0/wal", "shard-0"} {
		c.awaitPoint(t)
		testcluster.Check(t, os.Rename(filepath.Join(c.archive, folder), filepath.Join(t.TempDir(), "lost")))
		conn.Run(addNotes)
	}
	c.wantRestored(t, c.awaitPoint(t), "400", countNotes)
}
