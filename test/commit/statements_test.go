package commit

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Backends keep statements prepared for all sessions, and PostgreSQL evaluates some literals as it parses.
func TestBackendsCarryNothingOver(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1})
	conn, other := cluster.Connect(t, 0), cluster.Connect(t, 0)
	exec(t, conn, "CREATE TABLE one AS SELECT 1 AS k")
	const runs = 10 // more than there are backends

	t.Run("the time", func(t *testing.T) {
		var last time.Time
		for range runs {
			now := testcluster.Value[time.Time](t, conn, "SELECT timestamptz 'now' FROM one", pgx.QueryExecModeSimpleProtocol)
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
			if got := testcluster.Value[time.Time](t, conn, noon, pgx.QueryExecModeSimpleProtocol).UTC(); got.Hour() != 12 {
				t.Fatalf("noon in UTC was read as %v", got)
			}
		}
	})

	exec(t, conn, `CREATE FUNCTION leak(int, int) RETURNS int LANGUAGE plpgsql STABLE
		AS $$BEGIN PERFORM set_config('work_mem', '77MB', false); RETURN 1; END$$`)
	workMem := func(t *testing.T, conn *pgx.Conn) string {
		return testcluster.Value[string](t, conn, "SELECT current_setting('work_mem') FROM one")
	}
	t.Run("a setting made by a policy", func(t *testing.T) {
		exec(t, conn, `CREATE TABLE guarded AS TABLE one; CREATE POLICY p ON guarded USING (leak(k, k) = 1);
			ALTER TABLE guarded ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
		for range runs {
			exec(t, conn, "TABLE guarded")
			if workMem(t, other) == "77MB" {
				t.Fatal("it stayed on the backend")
			}
			if got := workMem(t, conn); got != "77MB" {
				t.Fatalf("its own session has %s", got)
			}
			if exec(t, conn, "RESET work_mem"); workMem(t, conn) == "77MB" {
				t.Fatal("it outlasted a RESET")
			}
		}
	})

	// No session could take these settings over.
	for _, create := range []string{
		"CREATE OPERATOR ### (leftarg = int, rightarg = int, function = leak)",
		"CREATE DOMAIN d AS int CHECK (leak(VALUE, 1) = 1)",
		"CREATE TABLE checked (k int CHECK (set_config('synchronous_commit', 'off', false) <> ''))",
	} {
		if err := try(t, conn, "%s", create); testcluster.SQLState(err) != "0A000" {
			t.Errorf("%s gave %v", create, err)
		}
	}
}
