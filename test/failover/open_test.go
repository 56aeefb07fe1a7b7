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

// The statement gets no error and its WAL names no lost page, so every member stores what it has read.
func TestStatementThatReadsAZeroedPageBeforeTheScrub(t *testing.T) {
	testcluster.KnownBug(t, "damaged-file", showsOnce(func() bool {
		s := newScene(t)
		file := s.coldTable()
		s.leadAgain()
		session := cluster.Session(t, 0)
		session.Run("DROP TABLE IF EXISTS counted; CREATE TABLE counted (n bigint)")
		s.zeroPage(file)
		session.Run("INSERT INTO counted SELECT count(*) FROM cold")
		s.awaitFailover()
		session.Want("5000", "SELECT count(*) FROM cold")
		s.check()
		return session.Int("SELECT n FROM counted") != 5000
	}))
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
