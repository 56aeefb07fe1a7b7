package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestBodiesFollowMigrationsThatUndoEachOther(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 3})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE stubs (n int)", "CREATE FUNCTION stub() RETURNS int LANGUAGE sql AS 'INSERT INTO stubs VALUES (1) RETURNING n'",
		"CREATE TABLE sales (k int, n int DEFAULT stub())", "SELECT create_distributed_table('sales', 'k')",
		"CREATE FUNCTION sell(key int) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO sales (k) VALUES (key); END'",
		"ALTER TABLE sales ALTER n DROP DEFAULT", "ALTER TABLE sales ALTER n SET DEFAULT stub()")
	for k := range 12 {
		c.Session(t, 0).Run("SELECT sell(%d)", k)
		s.Want("1", "SELECT count(*) FROM sales WHERE k = %d", k)
	}
	s.Want("12", "SELECT count(*) FROM stubs")
}
