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
