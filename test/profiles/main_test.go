// Package profiles_test checks that sessions which share backends get the answers that they would on connections of their own.
package profiles_test

import (
	"net/url"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// With two backends a shard, sessions cannot help meeting on them.
var crowded = testcluster.Options{Shards: 2, Gateways: 2, ShardFlags: []string{"--max-backends=2"}}

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, crowded) }

// dsnOf logs a role in with its name as its password.
func dsnOf(t *testing.T, c *testcluster.Cluster, gateway int, role string) string {
	u, err := url.Parse(c.DSNs()[gateway])
	testcluster.Check(t, err)
	u.User = url.UserPassword(role, role)
	return u.String()
}

// newSession returns a session of the default role that has run the statements.
func newSession(t *testing.T, statements ...string) testcluster.Session {
	t.Helper()
	s := cluster.Session(t, 0)
	s.RunEach(statements...)
	return s
}
