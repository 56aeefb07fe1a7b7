package failover

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestMemberWithACutFileNeverServesAndCopiesAnew(t *testing.T) {
	for name, stopped := range map[string]bool{"while all are down": true, "under the primary": false} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			session := cluster.Session(t, 0)
			session.Run("DROP TABLE IF EXISTS cold; CREATE TABLE cold AS SELECT generate_series(1, 1000) v")
			primary := directly(t, s.primary)
			table := primary.Run("SELECT pg_relation_filepath('cold')")
			primary.Run("CHECKPOINT")
			testcluster.Eventually(t, "the measurement", func() bool {
				saved, _ := os.ReadFile(filepath.Join(dataOf(s.primary), "sluice_extents"))
				return strings.Contains(string(saved), table)
			})

			log, file := s.log(s.primary), filepath.Join(dataOf(s.primary), table)
			if stopped {
				s.must(cluster.Kill(s.primary.Name, s.first.Name, s.second.Name))
			}
			s.must(os.Truncate(file, 8<<10))
			if stopped {
				s.must(cluster.Start(s.primary.Name)) // first, so that it would win
				cluster.Heal(t)
			} else {
				s.awaitFailover()
			}
			session.Want("1000", "SELECT count(*) FROM cold")
			testcluster.Eventually(t, "a new copy", func() bool {
				info, err := os.Stat(file)
				return err == nil && info.Size() > 8<<10 && s.status(s.primary).Healthy
			})
			if since := log(); !strings.Contains(since, "lost the rows in "+table) || strings.Contains(since, "serving term") {
				t.Errorf("it did not say why, or it served:\n%s", since)
			}
			cluster.Heal(t)
			s.must(s.switchTo(s.primary))
			session.Want("1000", "SELECT count(*) FROM cold")
			s.check()
		})
	}
}
