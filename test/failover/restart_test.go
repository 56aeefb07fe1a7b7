package failover

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/floor"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

func (s *scene) restart(members ...health.Node) {
	s.t.Helper()
	for _, n := range members {
		s.must(cluster.Kill(n.Name))
	}
	for _, n := range members {
		s.must(cluster.Start(n.Name))
	}
}

func TestShardWithOneMemberDownAndOneRestarted(t *testing.T) {
	s := newScene(t)
	s.must(cluster.Kill(s.primary.Name, s.first.Name))
	s.must(cluster.Start(s.first.Name))
	s.awaitCommits()
	for _, members := range [][]health.Node{{s.first}, {s.second}, {s.first, s.second}} {
		s.restart(members...)
		s.awaitCommits()
	}
	// An upgrade stops each node cleanly.
	for _, n := range []health.Node{s.first, s.second} {
		s.must(cluster.Stop(n.Name))
		s.must(cluster.Start(n.Name))
		s.awaitCommits()
	}
	s.check()
}

// The disk is sound, but after a reboot nothing can prove that.
func TestMemberWithoutItsFloorDoesNotCount(t *testing.T) {
	s := newScene(t)
	file := floorFile(t, s.first)
	s.must(cluster.Kill(s.primary.Name, s.first.Name))
	s.must(os.Remove(file))
	s.must(cluster.Start(s.first.Name))
	s.expectNoPrimary()
	s.restart(s.first) // which finds a record now, of a run that never counted
	s.expectNoPrimary()
	s.check()
}

// The primary's node restarts on a log that lacks its last commit, which only a standby that is down has.
func TestRestartedPrimaryThatLostItsLastCommitDoesNotCount(t *testing.T) {
	s := newScene(t)
	s.check()
	session := cluster.Session(t, 0)
	session.Run("DROP TABLE IF EXISTS last; CREATE TABLE last (v int)")
	s.must(cluster.Kill(s.second.Name))
	dir, old := cluster.NodeDir(s.primary.Name), filepath.Join(t.TempDir(), "old")
	s.copyRunning(s.primary, old)
	session.Run("INSERT INTO last VALUES (1)")
	s.must(cluster.Kill(s.primary.Name, s.first.Name))
	s.must(os.RemoveAll(dir))
	s.must(os.Rename(old, dir))
	s.restart(s.primary, s.second)
	s.expectNoPrimary()
	cluster.Heal(t)
	session.Want("1", "SELECT count(*) FROM last")
}

// copyRunning takes what a snapshot of a member's disk would.
func (s *scene) copyRunning(n health.Node, to string) {
	s.must(local.Signal(syscall.SIGSTOP, n.PID))
	s.signal(syscall.SIGSTOP, n)
	err := exec.Command("cp", "-aT", cluster.NodeDir(n.Name), to).Run()
	s.signal(syscall.SIGCONT, n)
	s.must(errors.Join(err, local.Signal(syscall.SIGCONT, n.PID)))
}

func floorFile(t testing.TB, n health.Node) string {
	maps, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", n.PID))
	testcluster.Check(t, err)
	return string(regexp.MustCompile(floor.Memory + `/sluice-floor-\w+`).Find(maps))
}

const fullFile = 1 << 30

// filesReadIn returns how many full files with no data this machine could read in that time, at best.
func filesReadIn(t testing.TB, limit time.Duration) int {
	file, err := os.Create(filepath.Join(t.TempDir(), "sparse"))
	testcluster.Check(t, err)
	defer file.Close()
	testcluster.Check(t, file.Truncate(fullFile))
	chunk, quickest := make([]byte, 1<<20), limit
	for range 100 {
		began := time.Now()
		_, err := file.ReadAt(chunk, 0)
		quickest = min(quickest, time.Since(began))
		testcluster.Check(t, err)
	}
	return int(limit / quickest / time.Duration(fullFile/len(chunk)))
}

// The power fails while the primary has WAL that it has not sent. Its files are too large to be read within an election.
func TestShardServesWhileItsFormerPrimaryReadsItsFiles(t *testing.T) {
	tables := max(16, filesReadIn(t, 3*time.Second))
	t.Log(tables, "tables")
	s := newScene(t)
	s.check()
	session, postgres := cluster.Session(t, 0), directly(t, s.primary)
	session.Run("DROP TABLE IF EXISTS last; CREATE TABLE last (v int)")
	var large []string
	for i := range tables {
		postgres.Run("CREATE TABLE public.large%d WITH (autovacuum_enabled = off) AS SELECT 1 v", i)
		large = append(large, filepath.Join(dataOf(s.primary), postgres.Run("SELECT pg_relation_filepath('public.large%d')", i)))
	}
	session.Run("INSERT INTO last VALUES (1)")
	postgres.Run("CHECKPOINT") // a former primary empties the files that it has made since
	s.awaitReplay(postgres)
	floors := []string{floorFile(t, s.primary), floorFile(t, s.first), floorFile(t, s.second)}
	freezeReceivers(t, s.primary)
	postgres.Run("SELECT pg_logical_emit_message(true, '', repeat('x', 5000000)); SELECT pg_switch_wal(); INSERT INTO public.last VALUES (2)")
	s.must(cluster.Kill(s.primary.Name, s.first.Name, s.second.Name))
	for _, file := range floors {
		s.must(os.Remove(file))
	}
	for _, file := range large {
		s.must(os.Truncate(file, fullFile)) // with pages that were never used, and take no room
	}
	log := s.log(s.primary)
	s.must(cluster.Start(s.primary.Name))
	s.must(cluster.Start(s.first.Name))
	s.must(cluster.Start(s.second.Name))
	successor := cluster.Primary(t, 0)
	if successor.Name == s.primary.Name {
		t.Error("the shard waited for its former primary")
	}
	session.Want("2", "SELECT count(*) FROM last")
	for i := range tables {
		directly(t, successor).Run("DROP TABLE public.large%d", i)
	}
	if cluster.Heal(t); strings.Contains(log(), "copying") || strings.Contains(log(), "rejoining") {
		t.Errorf("the former primary gave up its data:\n%s", log())
	}
}

func (s *scene) awaitReplay(primary testcluster.Session) {
	end := primary.Run("SELECT pg_current_wal_flush_lsn()")
	for _, n := range []health.Node{s.first, s.second} {
		directly(s.t, n).Await("t", "SELECT pg_last_wal_replay_lsn() >= '%s'", end)
	}
}
