package split_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestADeletionOverACutFileDoesNotCount(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE t (id int) WITH (autovacuum_enabled = off)", "SELECT create_distributed_table('t', 'id')", "INSERT INTO t SELECT generate_series(1, 5000)")
	damaged, parent := c.Primary(t, 0), behind(t, c, 0)
	finish := c.SplitAndHold(t, 0)
	parent.RunEach("VACUUM FREEZE t", "CHECKPOINT")
	time.Sleep(3 * time.Second) // the node measures its files each second
	file := parent.Run("SELECT pg_relation_filepath('t')")
	testcluster.Check(t, os.Truncate(filepath.Join(c.NodeDir(damaged.Name), "postgres", "data", file), 8192))
	finish()
	testcluster.Eventually(t, "another member leads", func() bool { return c.Primary(t, 0).Name != damaged.Name })
	s.Want("5000", "SELECT count(*) FROM t")
}
