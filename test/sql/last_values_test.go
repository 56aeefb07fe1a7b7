package sql_test

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The row's shard draws for the first, and shard 0 for the rest.
func TestLastvalAfterAPipelineOfInsertsIsNotTheFirst(t *testing.T) {
	c := connect(t)
	c.RunEach("CREATE TABLE piped (k int, id serial); SELECT create_distributed_table('piped', 'k')")
	key := c.Int("SELECT min(g) FROM generate_series(1, 99) g WHERE sluice.shard_of(g) <> 0")
	c.Run("BEGIN")
	var batch pgx.Batch
	for range 8 {
		batch.Queue("INSERT INTO piped VALUES ($1)", key)
	}
	testcluster.Check(t, c.SendBatch(t.Context(), &batch).Close())
	if got := c.try("SELECT lastval()"); got != "8" && got != "0A000" {
		t.Errorf("got %s", got)
	}
	c.RunEach("ROLLBACK", "DROP TABLE piped")
}
