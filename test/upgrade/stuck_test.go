package upgrade

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The second release could not finish these upgrades from the first, which then no longer served either.
//
//test:old-release
func TestAClusterThatAnEarlierUpgradeLeftStuckOpens(t *testing.T) {
	logged := func(text string) func(*testing.T, *testcluster.Cluster) {
		return func(t *testing.T, c *testcluster.Cluster) {
			testcluster.Eventually(t, "the upgrade has failed with "+text, func() bool { return strings.Contains(logs(t, c), text) })
		}
	}
	for _, way := range []struct {
		name             string
		stop, awaitStuck func(*testing.T, *testcluster.Cluster)
		mended           string
	}{
		{"an index that needs the search path", stopWithAnUnqualifiedCall, logged("unaccent(text) does not exist"), "true"},
		{"commits in doubt both ways", crashInDoubtBothWays, awaitBlockedRebuilds, "true"},
		{"a grant in doubt", crashWithAGrantInDoubt, logged("install schema sluice: "), "has_database_privilege('app', 'sluice', 'CREATE')"},
	} {
		t.Run(way.name, func(t *testing.T) {
			c := begun(t, first)
			c.Session(t, 0).Run(application)
			way.stop(t, c)

			current := c.Program
			c.Program = buildRelease(t, second)
			for _, n := range c.Nodes() {
				testcluster.Check(t, c.Start(n.Name))
			}
			way.awaitStuck(t, c)
			testcluster.Check(t, c.Down())

			c.Program = current
			c.Heal(t)
			s := c.Session(t, 0)
			s.Want("100; 100; 100", `SET enable_seqscan = off; SELECT count(*) FROM people; SELECT count(*) FROM people WHERE plain(name) = 'Zoe'; SELECT count(*) FROM visits`)
			s.RunEach("INSERT INTO people SELECT generate_series(200, 299)", "ALTER TABLE people ADD note text")
			for shard := range 2 {
				behind(t, c, shard).Want("t|0", "SELECT %s, count(*) FROM pg_index WHERE NOT indisvalid", way.mended)
			}
		})
	}
}

func stopWithAnUnqualifiedCall(t *testing.T, c *testcluster.Cluster) {
	s := c.Session(t, 0)
	if s.Int("SHOW server_version_num") >= 170000 {
		t.Skip("later versions build no index on such a function")
	}
	s.Run("CREATE OR REPLACE FUNCTION plain(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT unaccent($1)'")
	testcluster.Check(t, c.Down())
}

func awaitBlockedRebuilds(t *testing.T, c *testcluster.Cluster) {
	for shard := range 2 {
		testcluster.Eventually(t, "a rebuild waits for a prepared transaction", func() bool {
			conn, err := pgx.Connect(t.Context(), behindDSN(c, shard))
			if err != nil {
				return false
			}
			defer conn.Close(t.Context())
			return testcluster.Value[bool](t, conn, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE 0 = ANY (pg_blocking_pids(pid)))")
		})
	}
}
