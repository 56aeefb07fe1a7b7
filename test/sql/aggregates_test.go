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

// PostgreSQL moves the condition into WHERE.
func TestAGroupThatAnExpressionInHavingRulesOut(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE traits (k int, kind text, v text); SELECT create_distributed_table('traits', 'k')", "INSERT INTO traits VALUES (1, 'Age', '7'), (1, 'Name', 'Ann')")
	defer c.Run("DROP TABLE traits")
	c.Want("7", "SELECT sum(v::int) FROM traits WHERE k = 1 GROUP BY kind HAVING lower(kind) = 'age'")
	_, err := c.Try("SELECT sum(v::int) FROM traits GROUP BY kind HAVING lower(kind) = 'age'")
	testcluster.KnownBug(t, "having-computes-excluded-groups", testcluster.SQLState(err) == "22P02")
}
