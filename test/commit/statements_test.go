package commit

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Backends keep statements prepared for all sessions, and PostgreSQL evaluates some literals as it parses.
func TestKeptStatementsCarryNothingOver(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	conn := cluster.Connect(t, 0)
	exec(t, conn, "CREATE TABLE one AS SELECT 1 AS k")
	const runs = 10 // more than there are backends

	t.Run("the time", func(t *testing.T) {
		var last time.Time
		for range runs {
			now := value[time.Time](t, conn, "SELECT timestamptz 'now' FROM one", pgx.QueryExecModeSimpleProtocol)
			if !now.After(last) {
				t.Fatalf("'now' was %v, and then %v", last, now)
			}
			last = now
		}
	})

	t.Run("a time zone that a function set", func(t *testing.T) {
		const noon = "SELECT timestamptz '2020-01-01 12:00' FROM one"
		exec(t, conn, "CREATE FUNCTION travel() RETURNS void LANGUAGE plpgsql AS 'BEGIN SET LOCAL timezone = 9; END'")
		for range runs {
			exec(t, conn, "BEGIN; SELECT travel() FROM one")
			exec(t, conn, noon)
			exec(t, conn, "COMMIT")
			if got := value[time.Time](t, conn, noon, pgx.QueryExecModeSimpleProtocol).UTC(); got.Hour() != 12 {
				t.Fatalf("noon in UTC was read as %v", got)
			}
		}
	})
}
