package split_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The new members take no connections for as long as such a transaction lasts.
func TestASplitDoesNotWaitForATransactionOfManySavepoints(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: replicas, Splits: 1})
			s, job := c.Session(t, 0), c.Session(t, 0)
			s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 1000)")
			job.Run("BEGIN;" + strings.Repeat("SAVEPOINT s; INSERT INTO t VALUES (0); RELEASE s;", 100))
			split(t, c, 0)
			if _, err := job.Try("COMMIT"); testcluster.SQLState(err) != "40001" {
				t.Errorf("the commit gave %v", err)
			}
			s.Want("1000", "SELECT count(*) FROM t")
		})
	}
}
