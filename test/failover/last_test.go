package failover

import (
	"context"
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

// Only one standby gets the commit, and its disk loses exactly that. A commit that was acknowledged must outlast this.
func TestStandbyLosesTheWALOfItsLastMoment(t *testing.T) {
	for name, pause := range map[string]struct {
		// before is how long the node has been paused when the commit begins.
		before time.Duration
		paused bool
	}{"its node runs": {}, "its node is paused briefly": {20 * time.Millisecond, true}, "its node is paused for long": {2 * time.Second, true}} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.check()
			session, writer, postgres := cluster.Session(t, 0), cluster.Connect(t, 0), directly(t, s.primary)
			session.Run("DROP TABLE IF EXISTS last; CREATE TABLE last (v int)")
			receiver, doomed := processes(s.second, "walreceiver"), cluster.PostgresPIDs(s.first.Name)
			doomed = append(append(doomed, cluster.PostgresPIDs(s.second.Name)...), s.primary.PID)
			postgres.RunEach("SELECT pg_switch_wal()", "SELECT pg_logical_emit_message(true, 'test', '')")
			time.Sleep(time.Second) // until both standbys have that
			if pause.paused {
				s.must(local.Signal(syscall.SIGSTOP, s.first.PID))
			}
			session.Run("INSERT INTO rows VALUES (%d)", lastID.Add(1))
			time.Sleep(pause.before)
			s.must(local.Signal(syscall.SIGSTOP, receiver...))
			cut := s.endOfWAL(postgres)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			if pause.paused {
				time.AfterFunc(time.Second, cancel) // it need not succeed
			}
			_, err := writer.Exec(ctx, "INSERT INTO last VALUES (1)")
			s.must(local.Signal(syscall.SIGKILL, doomed...))
			cut(s.first)
			s.must(local.Signal(syscall.SIGCONT, s.first.PID))
			time.Sleep(4 * time.Second) // for an election without the primary
			if cluster.Heal(t); err == nil || !pause.paused {
				session.Want("1", "SELECT count(*) FROM last")
			}
		})
	}
}

// The node dies during a checkpoint, which has written the commit log. No page has the position of the commit.
func TestPrimaryLosesTheWALOfItsLastMoment(t *testing.T) {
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
	session.Want("1", "SELECT count(*) FROM last")
}
