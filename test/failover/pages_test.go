package failover

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// coldTable makes a table of 5,000 rows, and stops the primary once they are on its disk.
func (s *scene) coldTable() (file string) {
	cluster.Session(s.t, 0).Run(`DROP TABLE IF EXISTS cold; CREATE TABLE cold (v int) WITH (autovacuum_enabled = off);
		INSERT INTO cold SELECT generate_series(1, 5000)`)
	file = directly(s.t, s.primary).Run("SELECT pg_relation_filepath('cold')")
	s.must(s.switchTo(s.first)) // which writes a checkpoint
	cluster.Heal(s.t)
	s.must(cluster.Kill(s.primary.Name))
	return file
}

func (s *scene) zeroPage(name string) {
	file, err := os.OpenFile(filepath.Join(dataOf(s.primary), name), os.O_WRONLY, 0)
	s.must(err)
	_, err = file.WriteAt(make([]byte, 8192), 3*8192)
	s.must(errors.Join(err, file.Close()))
}

func (s *scene) leadAgain() {
	cluster.Heal(s.t)
	s.must(s.switchTo(s.primary))
	cluster.Heal(s.t)
}

func TestPrimaryWithAZeroedPageCopiesAnew(t *testing.T) {
	s := newScene(t)
	file := s.coldTable()
	s.leadAgain()
	s.zeroPage(file)
	s.awaitFailover()
	cluster.Session(t, 0).Want("5000", "SELECT count(*) FROM cold")
	s.leadAgain()
	cluster.Session(t, 0).Want("5000", "SELECT count(*) FROM cold")
	s.check()
}

// PostgreSQL takes zeros for an empty page, and only the WAL says that this one had rows.
func TestPageThatIsZeroedBeforeTheScrubHasSeenIt(t *testing.T) {
	s := newScene(t)
	s.zeroPage(s.coldTable())
	s.leadAgain()
	cluster.Session(t, 0).Want("5000", "SELECT count(*) FROM cold")
	s.check()
}

// The sizes are saved after a checkpoint, and replay mends only what came after it.
func TestFileThatIsCutBeforeItsGrowthWasMeasured(t *testing.T) {
	s := newScene(t)
	s.unguardFirst()
	session, primary := cluster.Session(t, 0), directly(t, s.primary)
	s.replayUnwatched(func() {
		session.Run(`DROP TABLE IF EXISTS grown; CREATE TABLE grown (v int) WITH (autovacuum_enabled = off);
			INSERT INTO grown SELECT generate_series(1, 5000)`)
		session.Want("5000", "SELECT count(*) FROM grown")
	}, func() {})
	file := primary.Run("SELECT pg_relation_filepath('grown')")
	s.must(cluster.Kill(s.first.Name))
	s.must(os.Truncate(filepath.Join(dataOf(s.first), file), 8192))
	cluster.Heal(t)
	s.must(s.switchTo(s.first))
	session.Want("5000", "SELECT count(*) FROM grown")
	s.check()
}

// The row goes where PostgreSQL sees an empty page, and replay would clear that page on the standbys too.
func TestInsertIntoACutFileIsRetriedOnASoundMember(t *testing.T) {
	s := newScene(t)
	file := s.coldTable()
	s.leadAgain()
	session := cluster.Session(t, 0)
	s.must(os.Truncate(filepath.Join(dataOf(s.primary), file), 8192))
	session.Run("INSERT INTO cold SELECT generate_series(1, 500)")
	s.awaitFailover()
	session.Want("5500", "SELECT count(*) FROM cold")
	s.check()
}

// PostgreSQL keeps pages of such an index in mind through the TRUNCATE, and may read behind the file's end.
func TestStatementsOwnReadBehindAFilesEndIsNoDamage(t *testing.T) {
	s := newScene(t)
	session, since := cluster.Session(t, 0), s.log(s.primary)
	session.Run("DROP TABLE IF EXISTS spots; CREATE TABLE spots (p text); CREATE INDEX ON spots USING spgist (p)")
	const fill = "TRUNCATE spots; INSERT INTO spots SELECT md5(i::text) FROM generate_series(1, %d) i;"
	failures := 0
	for rows := 400; rows <= 1200; rows += 100 {
		switch _, err := session.Try("BEGIN;"+fill+fill+"COMMIT", rows, rows); {
		case testcluster.SQLState(err) == "XX001":
			failures++
			session.Run("ROLLBACK")
		case err != nil:
			t.Fatal(err)
		}
	}
	t.Logf("this PostgreSQL failed %d times", failures)
	time.Sleep(2 * time.Second) // for the node's upkeep
	if !s.status(s.primary).Primary || strings.Contains(since(), "is damaged") {
		t.Errorf("the primary took that for damage:\n%s", since())
	}
	s.check()
}
