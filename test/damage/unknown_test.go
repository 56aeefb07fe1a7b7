package damage_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/test/testcluster"
)

// The directories are left as by a release that kept no bounds.
func TestMembersCompareTheirZerosAfterAnUpgrade(t *testing.T) {
	s := newScene(t, testcluster.Start(t, oneShard))
	s.Run("CREATE TABLE cold WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 5000) v")
	s.Run("VACUUM FREEZE cold")
	s.restart() // whose checkpoints leave replay nothing to write there
	file := s.fileOf("cold")
	s.must(s.cluster.Down())
	for _, n := range s.cluster.Members(0) {
		for _, name := range []string{"sluice_bounds", "sluice_extents"} {
			s.must(os.RemoveAll(filepath.Join(s.cluster.NodeDir(n.Name), "postgres/data", name)))
		}
	}
	s.must(zero(file, nil))
	s.cluster.Heal(t)
	_ = s.switchTo(s.victim) // unless it has been found out already
	s.Session = s.cluster.Session(t, 0)
	s.Run("SET sluice.retry_timeout = '1min'")
	s.wantStored("5000", "SELECT count(*) FROM cold")
	for _, n := range s.cluster.Members(0) {
		if n.Name != s.victim.Name && strings.Contains(string(s.read(s.cluster.LogFile(n.Name))), postgres.ErrDamaged.Error()) {
			t.Errorf("%s was called damaged", n.Name)
		}
	}
}

// A shard of one has nobody to ask.
func TestPagesThatWereZeroedBeforeAnUpgrade(t *testing.T) {
	s := newScene(t, testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1}))
	s.Run("CREATE TABLE cold WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 5000) v")
	s.directly().Run("CHECKPOINT")
	file := s.fileOf("cold")
	s.must(s.cluster.Kill(s.victim.Name))
	s.must(os.RemoveAll(s.path("sluice_bounds")))
	s.must(os.RemoveAll(s.path("sluice_extents")))
	s.must(zero(file, nil))
	s.cluster.Heal(t)
	testcluster.KnownBug(t, "upgrade-learns-bounds-from-own-disk", s.Run("SELECT count(*) FROM cold") != "5000")
}

// Any other commit flushes the record, and the cut is then noticed. So it may take several tries.
func TestFileThatIsCutBeforeItsRecordIsFlushed(t *testing.T) {
	c, shown := testcluster.Start(t, oneShard), false
	for try := 0; try < 20 && !shown; try++ {
		s := newScene(t, c)
		got, err := s.directly().Try("INSERT INTO public.answers VALUES (1); COPY (SELECT WHERE false) TO '%s'; SELECT count(*) FROM public.answers",
			"/proc/self/cwd/"+s.directly().Run("SELECT pg_relation_filepath('public.answers')"))
		shown = err == nil && got == "0"
	}
	testcluster.KnownBug(t, "unlogged-pages-are-lost", shown)
}
