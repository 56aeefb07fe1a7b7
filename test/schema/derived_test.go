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

func TestNoCodeRunsWhileABodyIsStale(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	c.Session(t, 0).RunEach("CREATE TABLE sales (k int)", "SELECT create_distributed_table('sales', 'k')",
		"CREATE FUNCTION sell(key int) RETURNS void LANGUAGE plpgsql AS 'BEGIN INSERT INTO sales VALUES (key); END'")
	// A gateway with this switch wants another body, as another program might.
	testcluster.Check(t, c.Stop("gateway-0"))
	c.Env = append(c.Env, "SLUICE_ALWAYS_CALL=1")
	c.Heal(t)
	s := c.Session(t, 0)
	s.Fails("55000", "SELECT sell(1)")
	s.RunEach("INSERT INTO sales VALUES (9)", "COMMENT ON SCHEMA public IS 'mended'", "SELECT sell(g) FROM generate_series(1, 8) g")
	session{s}.placed("sales", "k", 9)
}
