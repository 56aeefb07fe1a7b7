package failover

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// showsOnce is for a bug that must win a race against the node.
func showsOnce(attempt func() (shown bool)) bool {
	for range 12 {
		if attempt() {
			return true
		}
	}
	return false
}

// No disk is old here, but the node that has restarted cannot know that.
func TestShardWithOneMemberDownAndOneRestarted(t *testing.T) {
	s := newScene(t)
	s.check()
	s.must(cluster.Kill(s.primary.Name, s.first.Name))
	s.must(cluster.Start(s.first.Name))
	time.Sleep(5 * time.Second)
	_, serves := cluster.Status(t.Context()).Primary(0)
	cluster.Heal(t)
	testcluster.KnownBug(t, "restart-needs-all-three", !serves)
}
