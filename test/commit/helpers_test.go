// Package commit tests commits and snapshots on real clusters.
package commit

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

// cluster has no standbys, so a shard whose node dies stays down until it is healed.
var cluster *testcluster.Cluster

func TestMain(m *testing.M) {
	testcluster.Main(m, &cluster, testcluster.Options{Shards: 2, CrashPoints: true})
}

func exec(t testing.TB, conn *pgx.Conn, sql string, args ...any) {
	t.Helper()
	testcluster.Session{Conn: conn, T: t}.Run(sql, args...)
}

func try(t testing.TB, conn *pgx.Conn, sql string, args ...any) error {
	_, err := testcluster.Session{Conn: conn, T: t}.Try(sql, args...)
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
