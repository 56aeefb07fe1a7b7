package sql_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestOneSessionsWrites(t *testing.T) {
	connect(t).Run(`CREATE TABLE own_items (k int, n int); SELECT create_distributed_table('own_items', 'k');
		INSERT INTO own_items VALUES (NULL, 0), (NULL, 0), (1, 0), (2, 0), (3, 0), (4, 0)`)

	t.Run("setting the key to NULL updates the rows whose key is NULL too", func(t *testing.T) {
		c := connect(t)
		for n, key := range []string{"NULL", "NULL::int"} {
			tag, err := c.Exec(t.Context(), "UPDATE own_items SET k = "+key+", n = $1", n+1)
			updated := testcluster.Value[int](t, c.Conn, "SELECT count(*) FROM own_items WHERE k IS NULL AND n = $1", n+1)
			if err != nil || tag.RowsAffected() != 6 || updated != 6 {
				t.Errorf("%v, %v, and %d rows have the new values; want 6", tag, err, updated)
			}
		}
	})
}
