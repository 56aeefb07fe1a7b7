package failover

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/internal/wal"
	"github.com/sluicedb/sluice/test/testcluster"
)

// showsOnce is for a bug that must win a race against the node.
func showsOnce(attempt func() (shown bool)) bool {
	for range 12 {
		if attempt() {
			return true
		}
	}
	return false
}

// endOfWAL returns a way to zero all that the primary logs from now on, within its present segment, on any member.
func (s *scene) endOfWAL(primary testcluster.Session) (cut func(health.Node)) {
	end, err := wal.ParseLSN(primary.Run("SELECT pg_current_wal_insert_lsn()"))
	s.must(err)
	name := primary.Run("SELECT pg_walfile_name('%s')", end)
	return func(n health.Node) {
		segment := filepath.Join(dataOf(n), "pg_wal", name)
		s.must(os.Truncate(segment, int64(wal.EndBefore(end)%wal.SegmentSize)))
		s.must(os.Truncate(segment, wal.SegmentSize))
	}
}

// The statement gets no error and its WAL names no lost page, so every member stores what it has read.
func TestStatementThatReadsAZeroedPageBeforeTheScrub(t *testing.T) {
	testcluster.KnownBug(t, "damaged-file", showsOnce(func() bool {
		s := newScene(t)
		file := s.coldTable()
		s.leadAgain()
		session := cluster.Session(t, 0)
		session.Run("DROP TABLE IF EXISTS counted; CREATE TABLE counted (n bigint)")
		s.zeroPage(file)
		session.Run("INSERT INTO counted SELECT count(*) FROM cold")
		s.awaitFailover()
		session.Want("5000", "SELECT count(*) FROM cold")
		s.check()
		return session.Int("SELECT n FROM counted") != 5000
	}))
}

// The node's pause is too short for it to notice, and stands for the time since it last heard from its primary.
func TestStandbyLosesTheWALOfItsLastMoment(t *testing.T) {
	testcluster.KnownBug(t, "last-moment-of-wal", showsOnce(func() bool {
		s := newScene(t)
		s.check()
		session, postgres := cluster.Session(t, 0), directly(t, s.primary)
		session.Run("DROP TABLE IF EXISTS last; CREATE TABLE last (v int)")
		processes := [][]int{processes(s.second, "walreceiver"), cluster.PostgresPIDs(s.first.Name), cluster.PostgresPIDs(s.second.Name)}
		postgres.Run("SELECT pg_switch_wal()")
		time.Sleep(time.Second) // until both standbys have that
		s.must(local.Signal(syscall.SIGSTOP, append(processes[0], s.first.PID)...))
		session.Run("INSERT INTO rows VALUES (%d)", lastID.Add(1)) // which answers the question that the node had asked
		time.Sleep(20 * time.Millisecond)
		cut := s.endOfWAL(postgres)
		session.Run("INSERT INTO last VALUES (1)")
		s.must(local.Signal(syscall.SIGKILL, append(append(processes[1], processes[2]...), s.primary.PID)...))
		cut(s.first)
		s.must(local.Signal(syscall.SIGCONT, s.first.PID))
		time.Sleep(5 * time.Second) // for an election without the primary
		cluster.Heal(t)
		return session.Int("SELECT count(*) FROM last") == 0
	}))
}

func TestPrimaryLosesTheWALOfItsLastMoment(t *testing.T) {
	testcluster.KnownBug(t, "last-moment-of-wal", showsOnce(func() bool { return keepsLostCommit(t) }))
}

// keepsLostCommit has the node die during a checkpoint, which has written the commit log. No page has the position of the commit.
func keepsLostCommit(t *testing.T) bool {
	s := newScene(t)
	s.check()
	session, postgres := cluster.Session(t, 0), directly(t, s.primary)
	session.Run("DROP TABLE IF EXISTS last; CREATE TABLE last AS SELECT 1 v")
	controlFile := filepath.Join(dataOf(s.primary), "global", "pg_control")
	postgres.RunEach("SELECT pg_switch_wal()", "CHECKPOINT")
	control, err := os.ReadFile(controlFile)
	s.must(err)
	postgres.Run("BEGIN; DELETE FROM public.last")
	session.Run("INSERT INTO rows VALUES (%d)", lastID.Add(1))
	first, second := directly(t, s.first), directly(t, s.second)
	testcluster.Eventually(t, "a moment at which both standbys have all the WAL", func() bool {
		s.must(local.Signal(syscall.SIGSTOP, s.primary.PID))
		time.Sleep(20 * time.Millisecond)
		hasAll := "SELECT pg_last_wal_receive_lsn() >= '" + postgres.Run("SELECT pg_current_wal_insert_lsn()") + "'"
		if first.Run(hasAll) == "t" && second.Run(hasAll) == "t" {
			return true
		}
		s.must(local.Signal(syscall.SIGCONT, s.primary.PID))
		time.Sleep(130 * time.Millisecond)
		return false
	})
	cut := s.endOfWAL(postgres)
	postgres.RunEach("COMMIT", "CHECKPOINT")
	s.killPrimary()
	s.must(os.WriteFile(controlFile, control, 0o600))
	cut(s.primary)
	// A read of the table could log its page's image, which would mend it.
	session.Await("t", "SELECT count(*) > 0 FROM rows")
	s.leadAgain()
	rows := session.Int("SELECT count(*) FROM last")
	// Its commit log would be wrong for later tests.
	s.empty(s.primary)
	cluster.Heal(t)
	return rows == 0
}

// No disk is old here, but the node that has restarted cannot know that.
func TestShardWithOneMemberDownAndOneRestarted(t *testing.T) {
	s := newScene(t)
	s.check()
	s.must(cluster.Kill(s.primary.Name, s.first.Name))
	s.must(cluster.Start(s.first.Name))
	time.Sleep(5 * time.Second)
	_, serves := cluster.Status(t.Context()).Primary(0)
	cluster.Heal(t)
	testcluster.KnownBug(t, "restart-needs-all-three", !serves)
}
