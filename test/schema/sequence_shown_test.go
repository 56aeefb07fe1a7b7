package schema_test

import (
	"strconv"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Some ORMs draw one value for a block of ids, which other transactions then use. On one server their commits would save the draw.
func TestAValueThatAnotherTransactionHasCommittedSurvivesAFailover(t *testing.T) {
	const draw = "SELECT nextval('blocks')"
	for name, batch := range map[string]struct{ sql, code string }{
		"open":                {"BEGIN; " + draw, ""},
		"failed":              {"BEGIN; " + draw + "; SELECT 1 / 0", "22012"},
		"failed itself":       {"BEGIN; " + draw + " FROM generate_series(1, 2) i WHERE 1 / (2 - i) > 0", "22012"},
		"failed itself alone": {draw + " FROM generate_series(1, 2) i WHERE 1 / (2 - i) > 0", "22012"},
	} {
		t.Run(name, func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3, Gateways: 1})
			s, drawer := session{c.Session(t, 0)}, c.Session(t, 0)
			s.RunEach("CREATE SEQUENCE blocks", "CREATE TABLE t (k int, id bigint)", "SELECT create_distributed_table('t', 'k')")
			key, primary := s.keyOn(1), c.Primary(t, 0)
			rows, _, err := drawer.Rows(batch.sql)
			if len(rows) != 1 || testcluster.SQLState(err) != batch.code {
				t.Fatalf("got %q and %v", rows, err)
			}
			shown, err := strconv.Atoi(rows[0])
			testcluster.Check(t, err)
			s.Run("INSERT INTO t VALUES (%d, %d)", key, shown)
			testcluster.Check(t, c.Kill(primary.Name))
			if again := s.Int(draw); again <= shown {
				t.Errorf("%d came after %d", again, shown)
			}
		})
	}
}
