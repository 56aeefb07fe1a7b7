package split_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAFailedBuildLeavesNoIndexOnANewShard(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 3, Splits: 1})
	s, obstacle := c.Session(t, 0), behind(t, c, 2)
	s.RunEach("CREATE TABLE t (id int)", "SELECT create_distributed_table('t', 'id')")
	s.Run("INSERT INTO t VALUES (%d), (%[1]d)", s.Int("SELECT min(g) FROM generate_series(1, 99) g WHERE sluice.shard_of(g) = 2"))
	obstacle.Run("BEGIN; LOCK public.t IN ROW EXCLUSIVE MODE")
	built := s.Start("CREATE UNIQUE INDEX CONCURRENTLY once ON t (id)")
	const indexes = "SELECT count(*) FROM pg_index WHERE indrelid = 'public.t'::regclass"
	behind(t, c, 1).Await("1", indexes+" AND indisvalid")
	split(t, c, 1)
	obstacle.Run("ROLLBACK")
	_, err := built()
	testcluster.WantError(t, err, "23505")
	for shard := range 4 {
		behind(t, c, shard).Want("0", indexes)
	}
}
