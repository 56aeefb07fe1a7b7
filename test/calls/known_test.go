package calls

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestALoopThatALoneBlockLeaves(t *testing.T) {
	s := openBank(t, cluster)
	s.RunEach("CREATE TABLE jobs AS SELECT generate_series(1, 100) AS id",
		"CREATE FUNCTION take(job int) RETURNS int LANGUAGE sql AS 'DELETE FROM jobs WHERE id = job RETURNING id'",
		"DO $$ DECLARE job int; BEGIN FOR job IN SELECT take(id) FROM jobs LOOP EXIT WHEN job = 3; END LOOP; END $$")
	// PostgreSQL leaves 97.
	testcluster.KnownBug(t, "lone-block-runs-loop-ten-rows-ahead", s.Int("SELECT count(*) FROM jobs") == 90)
}

func TestTheLocksOfACursorInCode(t *testing.T) {
	s, other := openBank(t, cluster), join(t, cluster, 1)
	s.RunEach("BEGIN", "DO $$ DECLARE c CURSOR FOR SELECT id FROM accounts ORDER BY id FOR UPDATE; x int; BEGIN OPEN c; FETCH c INTO x; CLOSE c; END $$")
	defer s.Run("ROLLBACK")
	// PostgreSQL leaves 7.
	testcluster.KnownBug(t, "cursor-in-code-locks-all-rows", other.Int("SELECT count(*) FROM (SELECT FROM accounts FOR UPDATE SKIP LOCKED) free") == 0)
}
