// Package release runs earlier releases, for tests of what they have stored.
package release

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

// These are the commits of 0.1.0, 0.2.0, 0.3.0, 0.4.0, 0.5.0 and 0.6.0.
const First, Second, Third, Fourth, Fifth, Sixth = "388c4e5bdb", "caab299922", "55ffa9f35e", "ab35effb", "90aa9339", "4b03981b"

// Start starts the cluster with a release's own command.
func Start(t *testing.T, c *testcluster.Cluster, release string, flags ...string) {
	program := Build(t, release)
	testcluster.Check(t, os.Remove(filepath.Join(c.Dir, "cluster.json")))
	up := exec.CommandContext(t.Context(), program, "up", "--dir", c.Dir, "--port", strconv.Itoa(c.Spec.Port),
		"--shards", strconv.Itoa(c.Spec.Shards), "--replicas", strconv.Itoa(c.Spec.Replicas), "--gateways", strconv.Itoa(c.Spec.Gateways))
	up.Args, up.Env = append(up.Args, flags...), append(os.Environ(), c.Env...)
	if out, err := up.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// Build builds a commit from the repository's history, with crash points.
func Build(t *testing.T, release string) (program string) {
	root, err := filepath.Abs("../..")
	testcluster.Check(t, err)
	if exec.Command("git", "-C", root, "cat-file", "-e", release).Run() != nil && os.Getenv("CI") == "" {
		t.Skip("needs a clone that has commit " + release)
	}
	// Test processes take turns, and all but the first find it built.
	dir := filepath.Join(root, "bin", "test", release)
	testcluster.Check(t, os.MkdirAll(dir, 0o755))
	lock, err := os.Open(dir)
	testcluster.Check(t, err)
	defer lock.Close()
	testcluster.Check(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	// The first release knows the snapshot files of its own day only. They are no part of what it stores.
	ending := ""
	if release == First {
		ending = snapshotEnding(t)
	}
	program = filepath.Join(dir, fmt.Sprintf("for-%08x", crc32.ChecksumIEEE([]byte(ending))), "sluice")
	if _, err := os.Stat(program); err == nil {
		return program
	}
	testcluster.Check(t, os.MkdirAll(filepath.Dir(program), 0o755))
	run(t, root, "git", "archive", "-o", filepath.Join(dir, "source.tar"), release, "go.mod", "go.sum", "cmd", "internal")
	run(t, dir, "tar", "xf", "source.tar")

	if release == First {
		view := filepath.Join(dir, "internal", "shard", "snapshot", "view.go")
		source, err := os.ReadFile(view)
		testcluster.Check(t, err)
		testcluster.Check(t, os.WriteFile(view, bytes.Replace(source, []byte(`sof:1\nrec:0\n`), []byte(ending), 1), 0o644))
	}

	run(t, dir, "go", "build", "-buildvcs=false", "-ldflags=-w", "-tags", "crashpoints", "-o", "built", "./cmd/sluice")
	testcluster.Check(t, os.Rename(filepath.Join(dir, "built"), program))
	return program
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
