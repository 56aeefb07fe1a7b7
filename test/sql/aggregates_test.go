package sql_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL drops the branch, with its aggregate, when it plans the query.
func TestAnAggregateInABranchThatIsNeverTaken(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE portions (k int, n int); SELECT create_distributed_table('portions', 'k')", "INSERT INTO portions VALUES (1, 0)")
	defer c.Run("DROP TABLE portions")
	c.Want("0", "SELECT CASE WHEN false THEN sum(k / n) ELSE 0 END FROM portions WHERE k = 1")
	_, err := c.Try("SELECT CASE WHEN false THEN sum(k / n) ELSE 0 END FROM portions")
	testcluster.KnownBug(t, "dead-branch-runs-aggregate", testcluster.SQLState(err) == "22012")
}
