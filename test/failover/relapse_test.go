package failover

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// quietTable makes a table that nothing writes again, and returns its file.
func (s *scene) quietTable() string {
	cluster.Session(s.t, 0).Run(`DROP TABLE IF EXISTS cold; CREATE TABLE cold (v int) WITH (autovacuum_enabled = off);
		INSERT INTO cold SELECT generate_series(1, 5000)`)
	return directly(s.t, s.primary).Run("SELECT pg_relation_filepath('cold')")
}

// cutOnStandby cuts a file once the first standby has noted its size, and waits for a new copy. Around the cut it calls around.
func (s *scene) cutOnStandby(table string, around func(cut func())) {
	file := filepath.Join(dataOf(s.first), table)
	directly(s.t, s.primary).Run("CHECKPOINT")
	testcluster.Eventually(s.t, "the standby to have noted the file's size", func() bool {
		directly(s.t, s.first).Run("CHECKPOINT")
		saved, _ := os.ReadFile(filepath.Join(dataOf(s.first), "sluice_extents"))
		return bytes.Contains(saved, []byte(table))
	})
	around(func() { s.must(os.Truncate(file, 8192)) })
	testcluster.Eventually(s.t, "a new copy", func() bool {
		info, err := os.Stat(file)
		return err == nil && info.Size() > 8192 && s.status(s.first).Healthy
	})
	cluster.Heal(s.t)
}

func atOnce(cut func()) { cut() }

func TestStandbyThatKeepsLosingOneFileCopiesEachTime(t *testing.T) {
	s := newScene(t)
	table := s.quietTable()
	for range 3 {
		s.cutOnStandby(table, atOnce)
	}
	s.check()
}

// unguardFirst lets that standby's PostgreSQL go on while its node is frozen, until the test ends.
func (s *scene) unguardFirst() {
	name := s.first.Name
	s.must(cluster.Stop(name))
	s.must(cluster.Start(name, "--no-page-guard=true"))
	s.t.Cleanup(func() { s.must(cluster.Stop(name)) })
	cluster.Heal(s.t)
}

// Without the WAL since the last look at a file, a cut could not be told from a truncation.
func TestFileThatIsCutAsACheckpointRemovesTheWAL(t *testing.T) {
	s := newScene(t)
	s.unguardFirst()
	table := s.quietTable()
	s.cutOnStandby(table, atOnce) // the new copy's WAL tells nothing of the table
	s.cutOnStandby(table, func(cut func()) {
		primary := directly(t, s.primary)
		s.replayUnwatched(func() {
			for range 8 {
				primary.Run("SELECT pg_logical_emit_message(true, '', ''); SELECT pg_switch_wal()")
			}
		}, cut)
		s.must(cluster.Signal(s.first.Name, syscall.SIGCONT))
	})
	s.check()
}
