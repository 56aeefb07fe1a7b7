package failover

import (
	"os"
	"path/filepath"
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

// A split takes the page after the file's new end, and the WAL of a GiST index does not tell that from a page's ordinary rewriting.
func TestGiSTIndexThatIsCutAndGrowsAtOnce(t *testing.T) {
	testcluster.KnownBug(t, "cut-index-grows-again", showsOnce(func() bool {
		s := newScene(t)
		session := cluster.Session(t, 0)
		session.Run(`CREATE TABLE places (p point) WITH (autovacuum_enabled = off); CREATE INDEX near ON places USING gist (p);
			INSERT INTO places SELECT point(i, i) FROM generate_series(1, 5000) i`)
		defer session.Run("DROP TABLE places")
		file := filepath.Join(dataOf(s.primary), directly(t, s.primary).Run("SELECT pg_relation_filepath('near')"))
		s.must(s.switchTo(s.first)) // which empties the buffers
		s.leadAgain()
		info, err := os.Stat(file)
		s.must(err)
		s.must(os.Truncate(file, info.Size()-8192))
		session.Run("INSERT INTO places SELECT point(-i, -i) FROM generate_series(1, 500) i")
		cluster.Heal(t)
		s.must(s.switchTo(s.first))
		session.Want("5500", "SELECT count(p) FROM places")
		session.Run("SET enable_seqscan = off")
		s.check()
		return session.Int("SELECT count(*) FROM places WHERE p >> point(0, 0)") != 5000
	}))
}
