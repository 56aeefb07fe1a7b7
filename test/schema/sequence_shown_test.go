package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Some ORMs draw one value for a block of ids, which other transactions then use. On one server their commits would save the draw.
func TestAValueThatAnotherTransactionHasCommittedSurvivesAFailover(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
	s, drawer := session{c.Session(t, 0)}, c.Session(t, 0)
	s.RunEach("CREATE SEQUENCE blocks", "CREATE TABLE t (k int, id bigint)", "SELECT create_distributed_table('t', 'k')")
	key, primary := s.keyOn(1), c.Primary(t, 0)
	drawer.Run("BEGIN")
	shown := drawer.Int("SELECT nextval('blocks')")
	s.Run("INSERT INTO t VALUES (%d, %d)", key, shown)
	testcluster.Check(t, c.Kill(primary.Name))
	if again := s.Int("SELECT nextval('blocks')"); again <= shown {
		t.Errorf("%d came after %d", again, shown)
	}
}
