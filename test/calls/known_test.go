package calls

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestTheLocksOfACursorWithALimit(t *testing.T) {
	s, other := openBank(t, cluster), join(t, cluster, 1)
	s.RunEach("BEGIN", "DO $$ DECLARE c CURSOR FOR SELECT id FROM accounts ORDER BY id LIMIT 8 FOR UPDATE; x int; BEGIN OPEN c; FETCH c INTO x; CLOSE c; END $$")
	defer s.Run("ROLLBACK")
	// PostgreSQL leaves 7.
	testcluster.KnownBug(t, "cursor-in-code-locks-all-rows", other.Int("SELECT count(*) FROM (SELECT FROM accounts FOR UPDATE SKIP LOCKED) free") == 0)
}

func TestACursorWithALimitSkipsRewrittenRows(t *testing.T) {
	s := openBank(t, cluster)
	s.Run(`CREATE FUNCTION visits(OUT n int) LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT id FROM accounts ORDER BY id LIMIT 8 FOR UPDATE; BEGIN
		n := 0; FOR r IN c LOOP n := n + 1; UPDATE accounts SET balance = 0; END LOOP; END $$`)
	// PostgreSQL gives 1.
	testcluster.KnownBug(t, "cursor-in-code-repeats-rows", s.Int("SELECT visits()") == 8)
}
