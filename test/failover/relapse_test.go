package failover

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestStandbyThatKeepsLosingOneFileCopiesEachTime(t *testing.T) {
	s := newScene(t)
	cluster.Session(t, 0).Run(`DROP TABLE IF EXISTS cold; CREATE TABLE cold (v int) WITH (autovacuum_enabled = off);
		INSERT INTO cold SELECT generate_series(1, 5000)`)
	table := directly(t, s.primary).Run("SELECT pg_relation_filepath('cold')")
	file := filepath.Join(dataOf(s.first), table)
	for range 3 {
		directly(t, s.primary).Run("CHECKPOINT")
		testcluster.Eventually(t, "the standby to have noted the file's size", func() bool {
			directly(t, s.first).Run("CHECKPOINT")
			saved, _ := os.ReadFile(filepath.Join(dataOf(s.first), "sluice_extents"))
			return bytes.Contains(saved, []byte(table))
		})
		s.must(os.Truncate(file, 8192))
		testcluster.Eventually(t, "a new copy", func() bool {
			info, err := os.Stat(file)
			return err == nil && info.Size() > 8192 && s.status(s.first).Healthy
		})
		cluster.Heal(t)
	}
	s.check()
}
