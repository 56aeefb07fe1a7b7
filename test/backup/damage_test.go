package backup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/archive"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/testcluster"
)

// awaitBase waits for a point whose base backup was begun after the call.
func (c archived) awaitBase(t *testing.T) time.Time {
	t.Helper()
	began := time.Now()
	var latest archive.Point
	testcluster.Eventually(t, "a new base backup", func() bool {
		latest, _ = archive.Dir(c.archive).Latest()
		return len(latest.Shards) > 0 && latest.Shards[0].Base.Taken.After(began)
	})
	return latest.Time
}

// fileOfNotes makes a table, and returns its file's path within a node's directory.
func fileOfNotes(conn testcluster.Session) string {
	conn.Run("CREATE TABLE notes AS SELECT n, repeat('x', 100) FROM generate_series(1, 20000) n")
	return filepath.Join("postgres/data", conn.Run("SELECT pg_relation_filepath('notes')"))
}

func TestADamagedStandbyTakesNoBaseBackup(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"cut":     func(path string) error { return os.Truncate(path, 100*8192) },
		"missing": os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, 1, 3, "--archive-keep=35s")
			file := fileOfNotes(c.Session(t, 0))
			c.awaitBase(t)
			standbys := slices.DeleteFunc(c.Status(t.Context()).Nodes, func(n health.Node) bool { return n.Member == nil || n.Primary })
			// With the other away, it may not replace its data.
			testcluster.Check(t, c.Kill(standbys[0].Name))
			c.awaitBase(t)
			c.awaitBase(t)
			testcluster.Check(t, damage(filepath.Join(c.NodeDir(standbys[1].Name), file)))
			at := c.awaitBase(t)
			testcluster.Check(t, c.Down())
			c.wantRestored(t, at, "20000", countNotes)
		})
	}
}

func TestTheLastSoundBaseBackupOutlastsRetention(t *testing.T) {
	c := start(t, 1, 1, "--archive-keep=3s")
	file := fileOfNotes(c.Session(t, 0))
	c.awaitBase(t)
	primary := c.Primary(t, 0)
	testcluster.Check(t, os.Remove(filepath.Join(c.NodeDir(primary.Name), file)))
	damaged := time.Now()
	testcluster.Eventually(t, "retention to pass the damage", func() bool {
		files := c.files(t, "points/*")
		name, _, _ := strings.Cut(filepath.Base(files[0]), "Z")
		oldest, err := time.Parse("20060102T150405.000000000", name)
		return err == nil && oldest.After(damaged.Add(5*time.Second))
	})
	testcluster.Check(t, c.Down())
	conn, _ := c.restore(t, "latest", 1)
	conn.Want("20000", countNotes)
}
