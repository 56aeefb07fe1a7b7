// Package rights_test checks that no role's code runs with another's rights.
package rights_test

import (
	"net/url"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// scene is a cluster in which the role tenant may use the schema public.
type scene struct {
	cluster       *testcluster.Cluster
	admin, tenant testcluster.Session
}

func newScene(t *testing.T, options testcluster.Options) scene {
	t.Parallel()
	options.Shards, options.Replicas, options.Gateways = 2, 1, 1
	s := scene{cluster: testcluster.Start(t, options)}
	s.admin = s.cluster.Session(t, 0)
	s.tenant = s.newRole("tenant", "ROLE sluice")
	return s
}

func (s scene) newRole(name, options string) testcluster.Session {
	s.admin.Run("CREATE USER %s PASSWORD 'secret' %s; GRANT ALL ON SCHEMA public TO %[1]s", name, options)
	dsn, err := url.Parse(s.cluster.DSNs()[0])
	testcluster.Check(s.admin.T, err)
	dsn.User = url.UserPassword(name, "secret")
	return testcluster.Dial(s.admin.T, dsn.String())
}

// onShards runs SQL as the superuser, past the gateways.
func (s scene) onShards(sql string) {
	for shard := range s.cluster.Shards() {
		testcluster.Dial(s.admin.T, s.cluster.SocketDSN(s.cluster.Primary(s.admin.T, shard))).Run("%s", sql)
	}
}

// ownOnly is a function that fails under any role but tenant.
const ownOnly = `CREATE FUNCTION own_only() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN
	IF current_user <> 'tenant' THEN RAISE 'ran as %', current_user; END IF; RETURN 0; END$$`
