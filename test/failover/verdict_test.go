package failover

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/internal/wal"
	"github.com/sluicedb/sluice/test/testcluster"
)

func verdictFile(n health.Node) string { return filepath.Join(dataOf(n), "sluice_hollow") }

func sharedFile(n health.Node) string { return filepath.Join(dataOf(n), "..", "shared") }

// commitOnlyOn leaves all members stopped, and a row only on a sound disk that is called damaged. The other disk that had it is put back.
func (s *scene) commitOnlyOn(accused, outdated health.Node, rebooted ...health.Node) {
	s.check()
	session := cluster.Session(s.t, 0)
	session.Run("DROP TABLE IF EXISTS last; CREATE TABLE last (v int)")
	var floors []string
	for _, n := range rebooted {
		floors = append(floors, floorFile(s.t, n))
	}
	s.must(cluster.Kill(s.second.Name))
	dir, old := cluster.NodeDir(outdated.Name), filepath.Join(s.t.TempDir(), "old")
	s.copyRunning(outdated, old)
	copied, err := wal.ParseLSN(directly(s.t, s.primary).Run("SELECT pg_current_wal_insert_lsn()"))
	s.must(err)
	session.Run("INSERT INTO last VALUES (1)")
	testcluster.Eventually(s.t, "the member's mark", func() bool {
		var mark wal.Position
		text, _ := os.ReadFile(sharedFile(accused))
		return damage.Unseal(text, &mark) && mark.Compare(wal.Position{Timeline: s.primary.Term, LSN: copied}) > 0
	})
	s.must(cluster.Kill(s.primary.Name, s.first.Name))
	for _, file := range floors {
		s.must(os.RemoveAll(file))
	}
	s.must(os.RemoveAll(dir))
	s.must(os.Rename(old, dir))
	s.must(os.WriteFile(verdictFile(accused), []byte("a false verdict"), 0o600))
}

// elects starts all members, and reports whether one of them serves, or they find that data is missing.
func (s *scene) elects() (serves bool) {
	s.restart(s.primary, s.first, s.second)
	testcluster.Eventually(s.t, "the election's end", func() bool {
		status := cluster.Status(s.t.Context())
		_, serves = status.Primary(0)
		return serves || slices.ContainsFunc(status.Nodes, func(n health.Node) bool { return strings.Contains(n.Problem, "latest directory") })
	})
	return serves
}

func TestVerdictOfDamageHidesNoOldDisk(t *testing.T) {
	for name, fault := range map[string]func(s *scene){
		"a standby":          func(s *scene) { s.commitOnlyOn(s.first, s.primary, s.primary) },
		"a rebooted standby": func(s *scene) { s.commitOnlyOn(s.first, s.primary, s.primary, s.first) },
		"a primary":          func(s *scene) { s.commitOnlyOn(s.primary, s.first, s.first); s.must(os.Remove(sharedFile(s.primary))) },
		"a rebooted primary": func(s *scene) { s.commitOnlyOn(s.primary, s.first, s.primary, s.first) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			if fault(s); s.elects() {
				t.Error("a member that lacks the row serves")
				cluster.Heal(t)
			}
			s.must(os.RemoveAll(verdictFile(s.primary)))
			s.must(os.RemoveAll(verdictFile(s.first)))
			s.restart(s.primary, s.first)
			cluster.Heal(t)
			cluster.Session(t, 0).Want("1", "SELECT count(*) FROM last")
		})
	}
}

// Its log is the longest, but nobody was told of that end.
func TestDamagedPrimaryWithUnsentWALStopsNoElectionAfterAReboot(t *testing.T) {
	s := newScene(t)
	floors := []string{floorFile(t, s.primary), floorFile(t, s.first), floorFile(t, s.second)}
	postgres := directly(t, s.primary)
	s.must(cluster.Kill(s.first.Name, s.second.Name))
	postgres.Run("SELECT pg_logical_emit_message(true, '', ''); SELECT pg_switch_wal()")
	s.killPrimary()
	for _, file := range floors {
		s.must(os.Remove(file))
	}
	s.must(os.WriteFile(verdictFile(s.primary), []byte("a verdict"), 0o600))
	if !s.elects() {
		t.Fatal("two sound members elect nobody")
	}
	s.check()
}

// The loss of power takes the primary's latest mark with it.
func TestFalseVerdictOnAPrimaryThatLosesPowerAsItCommits(t *testing.T) {
	s := newScene(t)
	s.commitOnlyOn(s.primary, s.first, s.primary, s.first)
	s.must(os.Remove(sharedFile(s.primary)))
	if !s.elects() {
		t.Fatal("two sound members elect nobody")
	}
	cluster.Heal(t)
	cluster.Session(t, 0).Want("1", "SELECT count(*) FROM last")
}
