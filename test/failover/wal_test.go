package failover

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

// marked has each mark's key. A scan could log hints for all of the table, and so have the mark's segment removed.
var marked = map[string]int64{}

// mark commits a row whose text can be found in the WAL, early in a segment that recovery needs.
func (s *scene) mark() (text string) {
	directly(s.t, s.primary).Run("SELECT pg_switch_wal()")
	directly(s.t, s.primary).Run("CHECKPOINT")
	text = rand.Text()
	id := lastID.Add(1)
	marked[text] = id
	cluster.Session(s.t, 0).Run("INSERT INTO rows VALUES (%d, '%s')", id, text)
	s.mu.Lock()
	s.acknowledged = append(s.acknowledged, id)
	s.mu.Unlock()
	s.awaitCommits()
	return text
}

// markAll is mark for a shard whose standbys both run. It also waits for the one that the commit did not.
func (s *scene) markAll() (text string) {
	text = s.mark()
	s.awaitReplay(directly(s.t, s.primary))
	return text
}

// findInWAL returns the newest of a member's segments that holds text, and where.
func findInWAL(n health.Node, text string) (path string, offset int) {
	segments, _ := filepath.Glob(filepath.Join(dataOf(n), "pg_wal", strings.Repeat("?", 24)))
	for _, segment := range segments {
		content, _ := os.ReadFile(segment)
		// Either half will do, since a page's header may lie between them.
		for _, half := range []string{text[:len(text)/2], text[len(text)/2:]} {
			if at := bytes.Index(content, []byte(half)); at >= 0 {
				path, offset = segment, at
			}
		}
	}
	return path, offset
}

// flip changes one bit of text in WAL that a member has replayed, and returns a way to ask whether another member has got that.
func (s *scene) flip(n health.Node, text string) (hasSpread func(health.Node) bool) {
	directly(s.t, n).Await("1", "SELECT count(*) FROM rows WHERE id = %d", marked[text])
	path, offset := findInWAL(n, text)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	s.must(err)
	damaged := make([]byte, len(text)/2)
	_, err = file.ReadAt(damaged, int64(offset))
	s.must(err)
	damaged[0] ^= 0x80
	_, err = file.WriteAt(damaged[:1], int64(offset))
	s.must(errors.Join(err, file.Close()))
	return func(other health.Node) bool {
		found, _ := findInWAL(other, string(damaged)+string(damaged))
		return found != ""
	}
}

func (s *scene) awaitDamage(since func() string) {
	s.t.Helper()
	testcluster.Eventually(s.t, "the member to find its damage", func() bool { return strings.Contains(since(), "is damaged: its WAL") })
}

func TestPrimaryThatLosesItsCurrentSegmentLosesNoCommit(t *testing.T) {
	s := newScene(t)
	since := s.log(s.primary)
	segment, _ := findInWAL(s.primary, s.markAll())
	s.must(os.Remove(segment))
	s.awaitDamage(since)
	s.check()
}

// A receiver that connects again asks for its whole segment, and writes that over its own.
func TestDamagedWALReplacesNoSoundCopy(t *testing.T) {
	for name, resend := range map[string]func(s *scene, text string) (damaged health.Node, hasSpread func(health.Node) bool){
		"from the primary's sender": func(s *scene, text string) (health.Node, func(health.Node) bool) {
			hasSpread := s.flip(s.primary, text)
			s.must(local.Signal(syscall.SIGTERM, append(processes(s.first, "walreceiver"), processes(s.second, "walreceiver")...)...))
			return s.primary, hasSpread
		},
		"from an earlier timeline": func(s *scene, text string) (health.Node, func(health.Node) bool) {
			hasSpread := s.flip(s.first, text)
			_ = s.switchTo(s.first) // it cannot serve
			return s.first, hasSpread
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			logs := map[string]func() string{s.primary.Name: s.log(s.primary), s.first.Name: s.log(s.first)}
			damaged, hasSpread := resend(s, s.markAll())
			testcluster.Eventually(t, "the member to find its damage", func() bool {
				if hasSpread(s.second) {
					t.Fatalf("%s has got the damaged record", s.second.Name)
				}
				return strings.Contains(logs[damaged.Name](), "is damaged: its WAL")
			})
			s.awaitCommits()
			s.must(cluster.Kill(s.primary.Name, s.first.Name, s.second.Name))
			s.check()
		})
	}
}

// The standby that comes back could flush what follows the damaged record, but never replay it.
func TestNoCommitIsAcknowledgedBehindDamagedWAL(t *testing.T) {
	s := newScene(t)
	since := s.log(s.primary)
	s.must(cluster.Kill(s.second.Name))
	s.flip(s.primary, s.mark())
	s.must(cluster.Kill(s.first.Name))
	before := s.commits()
	s.must(cluster.Start(s.second.Name))
	testcluster.Eventually(t, "commits, or the damage to be found", func() bool {
		return s.commits() > before+2 || strings.Contains(since(), "is damaged: its WAL")
	})
	s.killPrimary()
	s.check()
}

// The commits are on two members. One dies, and the other's PostgreSQL restarts on a log that damage has cut short.
func TestMemberWhoseReplayFallsShortDoesNotCount(t *testing.T) {
	for _, role := range []string{"standby", "primary"} {
		t.Run(role, func(t *testing.T) {
			s := newScene(t)
			short, dead := s.first, s.primary
			if role == "primary" {
				short, dead = dead, short
			}
			receiver := processes(s.second, "walreceiver")
			s.must(local.Signal(syscall.SIGSTOP, receiver...))
			s.flip(short, s.mark())
			// No election may begin before the restart, and no sender mend the log.
			s.must(cluster.Signal(dead.Name, syscall.SIGSTOP))
			s.must(local.Signal(syscall.SIGKILL, short.PostgresPID))
			s.must(cluster.Kill(dead.Name))
			s.expectNoPrimary()
			s.check()
		})
	}
}

func TestStandbysWhosePostgreSQLCrashesWithThePrimaryElect(t *testing.T) {
	s := newScene(t)
	s.must(cluster.Signal(s.primary.Name, syscall.SIGSTOP))
	s.signal(syscall.SIGKILL, s.first, s.second)
	s.killPrimary()
	s.awaitFailover()
	s.check()
}

// Autovacuum takes such a lock to shorten a catalog. A standby keeps it until it is promoted, and every login waits.
func TestCrashWhileACatalogOfLoginsIsLocked(t *testing.T) {
	for _, catalog := range []string{"pg_db_role_setting", "pg_authid", "pg_database"} {
		t.Run(catalog, func(t *testing.T) {
			s := newScene(t)
			holder := directly(t, s.primary)
			holder.Run("BEGIN; LOCK %s", catalog)
			text := rand.Text()
			holder.Run("SELECT pg_logical_emit_message(true, 'test', '%s'), pg_switch_wal()", text)
			for _, n := range []health.Node{s.first, s.second} {
				testcluster.Eventually(t, n.Name+" to get the lock", func() bool { path, _ := findInWAL(n, text); return path != "" })
			}
			s.killPrimary()
			s.awaitFailover()
			s.check()
		})
	}
}

// A primary sends only what is on its disk. One that comes back with less than the others got may have files that are ahead of its log.
func TestFormerPrimaryWhoseWALWasCutCopiesAnew(t *testing.T) {
	s := newScene(t)
	session := cluster.Session(t, 0)
	session.Run("DROP TABLE IF EXISTS phantom; CREATE TABLE phantom (v text); INSERT INTO phantom VALUES ('kept')")
	text := s.markAll()
	s.must(cluster.Kill(s.first.Name, s.second.Name))
	s.flip(s.primary, text)
	postgres := directly(t, s.primary)
	// No standby gets this, and the rows after it push its page out to the disk.
	postgres.Run(`UPDATE public.phantom SET v = 'lost'`)
	postgres.Run(`CREATE UNLOGGED TABLE public.ballast AS SELECT 1 n WITH NO DATA;
		ALTER TABLE public.ballast SET (fillfactor = 10); INSERT INTO public.ballast SELECT generate_series(1, 400000)`)
	s.killPrimary()
	s.leadAgain()
	session.Want("kept", "SELECT v FROM phantom")
	s.check()
}
