package failover

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	all   = flag.Bool("all", false, "run the slower tests too")
	mount = flag.Bool("mount", false, "run the tests that mount a small file system, which needs root")
)

func slow(t *testing.T) {
	t.Helper()
	if !*all {
		t.Skip("needs -all")
	}
}

func TestOutagesShowNoError(t *testing.T) {
	for _, outage := range outages {
		t.Run(outage.name, func(t *testing.T) {
			s := newScene(t)
			outage.fault(s)
			if outage.name == "replication blocked" { // the only one after which the standbys restart PostgreSQL
				s.awaitElection()
			} else {
				s.awaitFailover()
			}
			if s.check(); len(s.errors) > 0 {
				t.Errorf("a client got %v", s.errors[0])
			}
		})
	}
}

func TestCrashPoints(t *testing.T) {
	election := (*scene).killPrimary
	// Only PostgreSQL dies here, so its node takes part in the election that follows.
	quickElection := func(s *scene) { s.signal(syscall.SIGKILL, s.primary) }
	handover := func(s *scene) { _ = s.switchTo(s.first) } // fails, or not, with the crash
	rewind := func(s *scene) { s.diverge(); s.must(cluster.Start(s.primary.Name)) }
	newCopy := func(s *scene) { s.empty(s.first); s.must(cluster.Start(s.first.Name)) }
	for _, c := range []struct {
		point string
		cause func(*scene)
	}{
		{"term-taken", election}, {"fenced", quickElection}, {"appointed", quickElection}, {"history-written", quickElection},
		{"promoted", election}, {"standby-admitted", quickElection}, {"standby-attached", quickElection},
		{"barrier-committed", quickElection}, {"published", quickElection}, {"handed-over", handover},
		{"rewind-marked", rewind}, {"rewind-copied", rewind},
		{"data-discarded", newCopy}, {"data-made", newCopy}, {"data-complete", newCopy},
	} {
		t.Run(c.point, func(t *testing.T) {
			if strings.HasPrefix(c.point, "data-") || c.point == "rewind-marked" {
				slow(t)
			}
			s := newScene(t)
			crashed := cluster.CrashAt(t, c.point)
			c.cause(s)
			testcluster.Eventually(t, "the crash", crashed)
			s.check()
		})
	}
}

func TestDivergedPrimaryIsRewound(t *testing.T) {
	s := newScene(t)
	log := s.log(s.primary)
	s.diverge()
	cluster.Heal(t)
	if since := log(); !strings.Contains(since, "rejoining ended") || strings.Contains(since, "cannot rewind") {
		t.Errorf("it was not rewound:\n%s", since)
	}
	s.must(s.switchTo(s.primary))
	s.check()
}

// The writes are on the primary and on one standby. That standby then gets its
// old disk back, so together with the other it would form a quorum without them.
func TestOldDiskDoesNotCount(t *testing.T) {
	s := newScene(t)
	dir, old := cluster.NodeDir(s.first.Name), filepath.Join(t.TempDir(), "old")
	s.must(cluster.Kill(s.first.Name))
	// Sockets cannot be copied. A former primary still has those at which its backends called it.
	sockets, _ := filepath.Glob(filepath.Join(dataOf(s.first), "pg_stat_tmp", ".s.PGSQL.*")) // the pattern is valid
	for _, path := range append(sockets, filepath.Join(dir, "postgres", "run")) {
		s.must(os.RemoveAll(path))
	}
	s.must(os.CopyFS(old, os.DirFS(dir))) // which loses owners and modes
	cluster.Heal(t)

	s.signal(syscall.SIGSTOP, s.second)
	s.awaitCommits()
	s.must(cluster.Kill(s.primary.Name, s.first.Name))
	s.signal(syscall.SIGKILL, s.second)
	s.must(os.RemoveAll(dir))
	s.must(os.Rename(old, dir))
	s.must(cluster.Start(s.first.Name))
	s.expectNoPrimary()
	s.check()
}

func TestEverythingKilledAndThePrimarysDiskLost(t *testing.T) {
	s := newScene(t)
	s.must(cluster.Kill(s.primary.Name, s.first.Name, s.second.Name, "meta-a", "meta-b", "meta-c"))
	s.empty(s.primary)
	s.check()
}

func TestMemberThatLosesItsDirectoryStops(t *testing.T) {
	s := newScene(t)
	testcluster.Eventually(t, "the removal", func() bool { return os.RemoveAll(cluster.NodeDir(s.first.Name)) == nil })
	testcluster.Eventually(t, "the node to stop", func() bool { return cluster.PID(s.first.Name) == 0 })
	s.check()
}

func TestMemberFarBehindTakesANewCopy(t *testing.T) {
	slow(t)
	s := newScene(t)
	s.must(cluster.Stop(s.first.Name))
	conn := cluster.Connect(t, 0)
	for range 8 {
		_, err := conn.Exec(t.Context(), "INSERT INTO rows SELECT -i, repeat('x', 1000) FROM generate_series(1, 10000) i; DELETE FROM rows WHERE id < 0")
		s.must(err)
	}
	since := s.log(s.first)
	cluster.Heal(t)
	if !strings.Contains(since(), "no longer has the WAL") {
		t.Errorf("the primary kept more WAL than its limit:\n%s", since())
	}
	s.must(s.switchTo(s.first))
	cluster.Session(t, 0).Run("VACUUM rows") // or autovacuum would write all that WAL in the midst of a later test
	s.check()
}

func TestMemberIsReplacedOnANewAddress(t *testing.T) {
	s := newScene(t)
	var args []string
	for _, n := range cluster.Nodes() {
		if n.Name == s.first.Name {
			args = cluster.Args(n)
		}
	}
	port, dir := ports.For(t, 3), t.TempDir()
	s.first.Addr = ports.Addr(port)
	replacement := exec.Command(cluster.Program, append(args, "--data-dir="+dir,
		"--addr="+s.first.Addr, "--pg-addr="+ports.Addr(port+1), "--http-addr="+ports.Addr(port+2))...)
	replacement.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	s.must(replacement.Start())
	defer func() { _, _ = replacement.Process.Kill(), replacement.Wait() }()

	testcluster.Eventually(t, "the old node to stop", func() bool { return cluster.PID(s.first.Name) == 0 })
	testcluster.Eventually(t, "a switch to the new node", func() bool { return s.switchTo(s.first) == nil })
	s.awaitCommits()
	out, _ := exec.CommandContext(t.Context(), cluster.Program, args...).CombinedOutput()
	if !strings.Contains(string(out), "has moved to "+s.first.Addr) {
		t.Errorf("the old node, started again, said:\n%s", out)
	}
	s.empty(s.first) // which moves it back
	s.check()
}

func TestShardOfOneRestartsAndRefusesAnEmptyDisk(t *testing.T) {
	slow(t)
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	s := &scene{load: startLoad(t, c), primary: c.Primary(t, 0)}
	s.must(local.Signal(syscall.SIGKILL, s.primary.PostgresPID))
	s.awaitCommits()
	s.must(c.Kill(s.primary.Name))
	s.check()

	s.must(c.Kill(s.primary.Name))
	s.must(os.RemoveAll(c.NodeDir(s.primary.Name)))
	s.must(c.Start(s.primary.Name))
	testcluster.Eventually(t, "a report of the loss", func() bool {
		n, _ := c.Status(t.Context()).Node(s.primary.Name)
		return strings.Contains(n.Problem, "no member has the shard's data") && !n.Primary
	})
}

// Commits stall here for longer than a primary puts up with, but no standby could do better.
func TestPrimaryStaysWithoutASuccessor(t *testing.T) {
	slow(t)
	s := newScene(t)
	s.must(cluster.Kill(s.second.Name))
	since := s.log(s.primary)
	s.signal(syscall.SIGSTOP, s.first)
	time.Sleep(6 * time.Second)
	s.signal(syscall.SIGCONT, s.first)
	if s.awaitCommits(); strings.Contains(since(), "stepping down") || !s.status(s.primary).Primary {
		t.Errorf("the primary gave up:\n%s", since())
	}
	s.check()
}

func TestHungDisk(t *testing.T) {
	if !*mount {
		t.Skip("needs -mount")
	}
	s := newScene(t)
	run := func(command ...string) {
		if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v %s", command, err, out)
		}
	}
	member, dir, image := s.first.Name, cluster.NodeDir(s.first.Name), filepath.Join(t.TempDir(), "disk")
	s.must(cluster.Kill(member))
	run("mkfs.ext4", "-q", image, "500M")
	run("mount", "-o", "loop", image, dir)
	t.Cleanup(func() {
		s.must(cluster.Kill(member))
		s.must(syscall.Unmount(dir, syscall.MNT_DETACH))
	})
	s.must(os.Remove(filepath.Join(dir, "lost+found")))
	cluster.Heal(t)
	s.must(s.switchTo(s.first))
	s.recast()
	s.awaitCaughtUp(s.first)
	s.awaitCaughtUp(s.second)

	func() {
		run("fsfreeze", "--freeze", dir)
		defer run("fsfreeze", "--unfreeze", dir)
		s.awaitFailover()
	}()
	if s.check(); len(s.errors) > 0 {
		t.Errorf("a client got %v", s.errors[0])
	}
}

func TestFullDisk(t *testing.T) {
	if !*mount {
		t.Skip("needs -mount")
	}
	s := newScene(t)
	small, dir := s.first.Name, cluster.NodeDir(s.first.Name)
	s.must(cluster.Kill(small))
	s.must(syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=300m"))
	t.Cleanup(func() {
		s.must(cluster.Kill(small))
		s.must(syscall.Unmount(dir, syscall.MNT_DETACH))
	})
	cluster.Heal(t)
	s.must(s.switchTo(s.first))
	s.recast()

	filler := filepath.Join(dir, "filler")
	if os.WriteFile(filler, make([]byte, 300<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	s.awaitFailover()
	s.must(cluster.Kill(s.primary.Name))
	s.must(cluster.Start(s.primary.Name))
	time.Sleep(2 * time.Second)
	s.awaitCommits()
	if s.switchTo(s.primary) == nil {
		t.Error("a member with a full disk was made the primary")
	}
	s.must(os.Remove(filler))
	testcluster.Eventually(t, "the member to recover", func() bool { n := s.status(s.primary); return n.CaughtUp && n.Problem == "" })
	s.must(s.switchTo(s.primary))
	s.awaitCommits()
	s.check("53100") // until the handover
}
