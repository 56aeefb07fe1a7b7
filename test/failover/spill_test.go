package failover

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The last step of heldJoin waits for a lock on the table gate, by when the shards have their files.
const heldJoin = "SELECT count(*), sum(a.id) FROM a JOIN b ON b.id = a.b WHERE is_open(a.id + b.id)"

func startWithJoin(t *testing.T, gatewayFlags ...string) (*testcluster.Cluster, testcluster.Session) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 2, GatewayFlags: gatewayFlags})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE a (id int, b int); CREATE TABLE b (id int); CREATE TABLE gate (id int)",
		"SELECT create_distributed_table('a', 'id'), create_distributed_table('b', 'id'), create_reference_table('gate')",
		"CREATE FUNCTION is_open(int) RETURNS bool LANGUAGE plpgsql STABLE AS 'BEGIN RETURN NOT EXISTS (SELECT FROM gate); END'",
		"INSERT INTO a SELECT i, 101 - i FROM generate_series(1, 100) i; INSERT INTO b SELECT generate_series(1, 100)",
		"SET sluice.gather_memory = 0; SET sluice.retry_timeout = '10min'")
	return c, s
}

func TestSpilledRowsLastOnlyAsLongAsTheirAttempt(t *testing.T) {
	c, s := startWithJoin(t)
	holder, pid := c.Session(t, 1), s.Int("SELECT pg_backend_pid()")
	dirs := []string{c.Primary(t, 0).Dir, c.Primary(t, 1).Dir}
	files := func() (all []string) {
		for _, dir := range dirs {
			found, err := filepath.Glob(filepath.Join(dir, "postgres/data/base/pgsql_tmp/*rows*"))
			testcluster.Check(t, err)
			all = append(all, found...)
		}
		return all
	}
	for _, step := range []struct {
		name, want string
		fault      func()
	}{
		{"nothing", "5050", func() {}},
		{"lost files", "5050", func() {
			for _, file := range files() {
				testcluster.Check(t, os.RemoveAll(file))
			}
		}},
		{"a cancel", "57014", func() {
			c.Session(t, 0).Run("SELECT pg_cancel_backend(%d)", pid)
			testcluster.Eventually(t, "the files to go", func() bool { return files() == nil })
		}},
		{"a shard's crash", "5050", func() {
			testcluster.Check(t, c.Kill(c.Primary(t, 1).Name))
			c.Heal(t)
		}},
		{"the gateway's crash", "", func() { testcluster.Check(t, c.Kill("gateway-0")) }},
	} {
		holder.Run("BEGIN; LOCK gate")
		wait := s.Start(heldJoin)
		testcluster.Eventually(t, "each shard to have a file", func() bool { return len(files()) >= len(dirs) })
		step.fault()
		holder.Run("ROLLBACK")
		if got, err := wait(); !strings.HasSuffix(got+testcluster.SQLState(err), step.want) {
			t.Errorf("after %s the join gave %q, %v", step.name, got, err)
		}
		testcluster.Eventually(t, "the files to go after "+step.name, func() bool { return files() == nil })
	}
}

func TestSpilledRowsHaveABudgetOfDisk(t *testing.T) {
	_, s := startWithJoin(t, "--buffer-size=1MiB", "--spill-size=8MiB")
	const wide = "SELECT sum(length(pad)) FROM b JOIN (SELECT b, repeat('x', %d) AS pad FROM a OFFSET 0) a ON a.b = b.id"
	for range 2 {
		_, err := s.Try(wide, 100_000)
		testcluster.WantError(t, err, "53400")
		s.Want("1500000", wide, 15_000)
	}
}
