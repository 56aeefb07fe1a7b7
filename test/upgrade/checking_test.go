package upgrade

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// It runs the manual's own queries, before and after the harm that earlier releases could do.
func TestTheManualFindsMisplacedRowsAndCopiesThatDiffer(t *testing.T) {
	manual, err := os.ReadFile("../../docs/operations.md")
	testcluster.Check(t, err)
	checks := regexp.MustCompile("(?s)## Checking data.*?```sql\n(.*?)```.*?```sql\n(.*?)```").FindStringSubmatch(string(manual))
	misplaced, copies := checks[1], checks[2]

	c := testcluster.Start(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE wallets (id bigint PRIMARY KEY); SELECT create_distributed_table('wallets', 'id')",
		"CREATE TABLE rates (rate int); SELECT create_reference_table('rates')",
		"INSERT INTO wallets SELECT generate_series(1, 100); INSERT INTO rates VALUES (1), (2)")
	check := func(want, sql string) {
		t.Helper()
		if got := s.RunEach(strings.Split(strings.TrimSpace(sql), "\n")...); got != want {
			t.Errorf("%s\ngot %q, want %q", sql, got, want)
		}
		s.Run("DROP TABLE probe")
	}
	check("", misplaced)
	check("1", copies)

	key := s.Run("SELECT min(id) FROM wallets WHERE sluice.shard_of(id) = 1")
	behind(t, c, 2).Run("INSERT INTO wallets VALUES (%s); UPDATE rates SET rate = 3 WHERE rate = 2", key)
	check(key, misplaced)
	check("2", copies)
}
