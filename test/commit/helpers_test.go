// Package commit tests commits and snapshots on real clusters.
package commit

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

func exec(t testing.TB, conn *pgx.Conn, format string, args ...any) {
	t.Helper()
	if err := try(t, conn, format, args...); err != nil {
		t.Fatalf(format+": %v", append(args, err)...)
	}
}

// try sends one Query message.
func try(t testing.TB, conn *pgx.Conn, format string, args ...any) error {
	_, err := conn.PgConn().Exec(t.Context(), fmt.Sprintf(format, args...)).ReadAll()
	return err
}

// createItems makes a distributed table, and returns two keys of each of the first two shards.
func createItems(t testing.TB, conn *pgx.Conn, name string) (keys [2][]int) {
	exec(t, conn, "CREATE TABLE %s (k int, n int); SELECT create_distributed_table('%[1]s', 'k')", name)
	for k := 0; len(keys[0]) < 2 || len(keys[1]) < 2; k++ {
		if shard := testcluster.Value[int](t, conn, "SELECT sluice.shard_of($1::int)", k); shard < 2 {
			keys[shard] = append(keys[shard], k)
		}
	}
	return keys
}

func nextID(conn *pgx.Conn) string { return conn.PgConn().ParameterStatus("sluice.transaction_id") }

func outcome(t testing.TB, conn *pgx.Conn, id string) string {
	t.Helper()
	return testcluster.Value[string](t, conn, "SELECT sluice.transaction_outcome($1)", id)
}
