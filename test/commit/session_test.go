package commit

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestOneSessionsWrites(t *testing.T) {
	conn := testcluster.Start(t, testcluster.Options{Shards: 4}).Connect(t, 0)
	createItems(t, conn, "items")
	exec(t, conn, "INSERT INTO items VALUES (NULL, 0), (NULL, 0), (1, 0), (2, 0), (3, 0), (4, 0)")

	t.Run("the locks of its last transaction are gone", func(t *testing.T) {
		for range 500 {
			exec(t, conn, "BEGIN; SELECT * FROM items FOR UPDATE NOWAIT")
			exec(t, conn, "ROLLBACK")
		}
	})

	t.Run("setting the key to NULL updates the rows whose key is NULL too", func(t *testing.T) {
		for n, key := range []string{"NULL", "NULL::int"} {
			tag, err := conn.Exec(t.Context(), "UPDATE items SET k = "+key+", n = $1", n+1)
			updated := testcluster.Value[int](t, conn, "SELECT count(*) FROM items WHERE k IS NULL AND n = $1", n+1)
			if err != nil || tag.RowsAffected() != 6 || updated != 6 {
				t.Errorf("%v, %v, and %d rows have the new values; want 6", tag, err, updated)
			}
		}
	})
}
