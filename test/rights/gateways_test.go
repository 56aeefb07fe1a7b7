package rights_test

import (
	"net/url"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A gateway polls for changes of the schema, so each round is likely to find its caches outdated, and one of them is almost sure to.
func TestAChangeOfRightsHoldsAtOnceOnAnotherGateway(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 2})
	admin := c.Session(t, 0)
	admin.RunEach("CREATE TABLE t AS SELECT g AS id, g AS v FROM generate_series(1, 10) g; ALTER TABLE t ADD PRIMARY KEY (id); SELECT create_distributed_table('t', 'id')",
		"CREATE ROLE staff; CREATE USER ann PASSWORD 'secret'")
	dsn, err := url.Parse(c.DSNs()[1])
	testcluster.Check(t, err)
	dsn.User = url.UserPassword("ann", "secret")
	ann := testcluster.Dial(t, dsn.String())
	const join = "SELECT a.id FROM t a JOIN t b USING (v) ORDER BY 1 LIMIT 1 FOR UPDATE"
	for range 3 {
		admin.Run("GRANT staff TO ann; REVOKE ALL ON t FROM ann")
		ann.Fails("42501", "TABLE t")
		ann.RunEach("SET ROLE staff", "RESET ROLE")
		admin.Run("REVOKE staff FROM ann")
		ann.Fails("42501", "SET ROLE staff", "TABLE t")
		if _, err := ann.Try(join); err == nil {
			t.Fatal("the join needs no rights")
		}
		admin.Run("GRANT ALL ON t TO ann")
		ann.Want("1", join)
	}
}
