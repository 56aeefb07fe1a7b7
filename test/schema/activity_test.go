package schema_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// commit_delay keeps a backend in its PREPARE TRANSACTION long enough to be seen.
func TestNoActivityShowsATransactionsID(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1, ShardFlags: []string{
		"--pg-setting", "commit_delay=100000", "--pg-setting", "commit_siblings=0", "--pg-setting", "track_activity_query_size=4kB",
	}})
	s, watcher := c.Session(t, 0), c.Session(t, 0)
	s.Run("CREATE TABLE t (k int); SELECT create_distributed_table('t', 'k')")
	const key = "SELECT min(k) FROM generate_series(1, 99) k WHERE sluice.shard_of(k) = %d"
	keys := []int{s.Int(key, 0), s.Int(key, 1)}
	var writing sync.WaitGroup
	var seen atomic.Bool
	defer writing.Wait()
	defer seen.Store(true)
	writing.Go(func() {
		for i := 0; !seen.Load(); i++ { // in one of the two orders, shard 0 prepares
			if _, err := s.Try("INSERT INTO t VALUES (%d); INSERT INTO t VALUES (%d)", keys[i%2], keys[1-i%2]); err != nil {
				t.Error(err)
			}
		}
	})
	for _, texts := range []string{"pg_stat_get_activity(NULL)", "pg_stat_get_backend_idset() id, pg_stat_get_backend_activity(id) query"} {
		var shown string
		testcluster.Eventually(t, texts+" shows a PREPARE", func() bool {
			shown = watcher.Run("SELECT coalesce(max(trim(query)), '') FROM %s WHERE query ^@ 'PREPARE'", texts)
			return shown != ""
		})
		if shown != "PREPARE TRANSACTION" {
			t.Errorf("%s shows %s", texts, shown)
		}
	}
}
