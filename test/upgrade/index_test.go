package upgrade

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAnUpgradeDropsTheIndexOfAnUnfinishedBuild(t *testing.T) {
	fromEach(t, func(t *testing.T, release string) {
		c := begun(t, release)
		c.Session(t, 0).RunEach("CREATE TABLE t (k int PRIMARY KEY, v int); CREATE INDEX kept ON t (v)", "SELECT create_distributed_table('t', 'k')")
		// As a build left it, if its gateway died before it came to shard 0.
		behind(t, c, 1).Run("CREATE UNIQUE INDEX once ON public.t (k, v)")
		testcluster.Check(t, c.Down())
		c.Heal(t)
		c.Session(t, 0).Run("CREATE INDEX once ON t (v)")
		behind(t, c, 1).Await("kept; once; t_pkey", "SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = 'public.t'::regclass ORDER BY 1")
	})
}
