package meta_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/health"
	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

// move replaces a meta node by one at a new address, which it puts into addrs.
func move(t *testing.T, c *testcluster.Cluster, addrs []string, name string) {
	at := slices.Index(all, name)
	addrs[at] = ports.Addr(ports.For(t, 2))
	testcluster.Check(t, c.Kill(name))
	testcluster.Check(t, os.RemoveAll(c.NodeDir(name)))
	testcluster.Check(t, c.Start(name, "--addr="+addrs[at], "--meta="+strings.Join(addrs, ",")))
	awaitMetas(t, c, addrs)
}

func awaitMetas(t *testing.T, c *testcluster.Cluster, addrs []string) (oracle string) {
	t.Helper()
	testcluster.Eventually(t, "three healthy meta nodes, and an oracle", func() bool {
		report, _ := health.Remote(t.Context(), addrs, c.Secret)
		holder, _ := report.Oracle()
		oracle = holder.Name
		return oracle != "" && !slices.ContainsFunc(addrs, func(addr string) bool {
			return !slices.ContainsFunc(report.Nodes, func(n health.Node) bool { return n.Addr == addr && n.Healthy })
		})
	})
	return oracle
}

// The gateway and the standbys last spoke to the two other meta nodes before those moved.
func TestOracleIsFoundAfterAllNodesHaveMoved(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 3, Gateways: 1})
	s, addrs := c.Session(t, 0), c.MetaAddrs()
	s.Run("CREATE TABLE t (n int)")
	for left := slices.Clone(all); len(left) > 0; {
		oracle := awaitMetas(t, c, addrs)
		next := max(slices.IndexFunc(left, func(name string) bool { return name != oracle }), 0)
		move(t, c, addrs, left[next])
		left = slices.Delete(left, next, next+1)
		time.Sleep(2 * time.Second) // in which running nodes learn the address
		s.Run("INSERT INTO t VALUES (1)")
	}
	testcluster.Check(t, c.Kill(c.Primary(t, 0).Name))
	s.Run("INSERT INTO t VALUES (1)")
}

func TestNodeWithANewDiskAndAnOldListJoins(t *testing.T) {
	c := startTrio(t)
	addrs := c.MetaAddrs()
	move(t, c.Cluster, addrs, "meta-c")
	c.emptyDisk("meta-a", "meta-a")
	c.start("meta-a")
	awaitMetas(t, c.Cluster, addrs)

	// It has saved the list, or they could not found a cluster together.
	c.check(c.Kill(all...))
	c.start("meta-a", "meta-b")
	c.check(c.Start("meta-c", "--addr="+addrs[2], "--meta="+strings.Join(addrs, ",")))
	awaitMetas(t, c.Cluster, addrs)
}
