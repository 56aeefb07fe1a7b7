package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

// The commits whose clusters must open: 0.1.0, 0.2.0 and 0.3.0.
const first, second, last = "388c4e5bdb", "caab299922", "55ffa9f35e"

// fromEach runs a test for each of those.
func fromEach(t *testing.T, test func(t *testing.T, release string)) {
	for _, release := range []string{first, second, last} {
		t.Run(release, func(t *testing.T) { test(t, release) })
	}
}

// programs has the releases that have been built. The tests run one at a time.
var programs = map[string]string{}

// buildRelease builds a commit from the repository's history, with crash points.
func buildRelease(t *testing.T, release string) (program string) {
	if built, ok := programs[release]; ok {
		return built
	}
	root, err := filepath.Abs("../..")
	testcluster.Check(t, err)
	if exec.Command("git", "-C", root, "cat-file", "-e", release).Run() != nil && os.Getenv("CI") == "" {
		t.Skip("needs a clone that has commit " + release)
	}
	// A fixed place lets Go's cache serve later runs.
	dir := filepath.Join(root, "bin", "test", release)
	testcluster.Check(t, os.MkdirAll(dir, 0o755))
	run(t, root, "git", "archive", "-o", filepath.Join(dir, "source.tar"), release, "go.mod", "go.sum", "cmd", "internal")
	run(t, dir, "tar", "xf", "source.tar")

	if release == first {
		// It knows the snapshot files of its own day only. They are no part of what it stores.
		view := filepath.Join(dir, "internal", "shard", "snapshot", "view.go")
		source, err := os.ReadFile(view)
		testcluster.Check(t, err)
		testcluster.Check(t, os.WriteFile(view, bytes.Replace(source, []byte(`sof:1\nrec:0\n`), []byte(snapshotEnding(t)), 1), 0o644))
	}

	run(t, dir, "go", "build", "-buildvcs=false", "-ldflags=-w", "-tags", "crashpoints", "-o", "sluice", "./cmd/sluice")
	programs[release] = filepath.Join(dir, "sluice")
	return programs[release]
}

// snapshotEnding returns, as Go text, how this PostgreSQL ends the file of a snapshot with too many subtransactions.
func snapshotEnding(t *testing.T) string {
	dsn := plainpg.Start(t)
	busy, reader := testcluster.Dial(t, dsn), testcluster.Dial(t, dsn)
	busy.RunEach("CREATE TABLE t ()", "BEGIN;"+strings.Repeat("SAVEPOINT s; INSERT INTO t DEFAULT VALUES;", 100))
	reader.Run("SELECT pg_current_xact_id()")
	file := reader.Run("SELECT pg_read_file('pg_snapshots/' || pg_export_snapshot())")
	return strings.ReplaceAll(file[strings.Index(file, "sof:1"):], "\n", `\n`)
}

func run(t *testing.T, dir, name string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s", name, args, err, out)
	}
	return string(out)
}
