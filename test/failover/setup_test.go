package failover

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// A gateway may read the catalog from that moment on. A setup that is repeated gives other OIDs than a cluster's first.
func TestAShardsSetupOutlivesItsFirstPrimary(t *testing.T) {
	c := testcluster.New(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1, CrashPoints: true})
	crashed := c.CrashAt(t, "published")
	for _, n := range c.Nodes() {
		testcluster.Check(t, c.Start(n.Name))
	}
	testcluster.Eventually(t, "the first primary has died", crashed)
	const role = "SELECT 'sluice'::regrole::oid"
	want := directly(t, cluster.Primary(t, 0)).Run(role)
	testcluster.Dial(t, c.SocketDSN(c.Primary(t, 0))).Want(want, role)
}
