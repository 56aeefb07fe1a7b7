// Package audit tests the documented behaviour as an outside program sees it:
// through a driver, the program's output and signals, with none of Sluice's own types.
package audit

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{Shards: 2}) }

type session struct{ testcluster.Session }

func connect(t testing.TB, gateway int) session { return connectTo(t, cluster.DSNs()[gateway]) }

func connectTo(t testing.TB, dsn string) session { return session{testcluster.Dial(t, dsn)} }

// table makes a distributed table with a row on each shard, and returns their keys.
func (s session) table(name string) (keys []string) {
	s.T.Helper()
	s.Run("CREATE TABLE %[1]s (k int PRIMARY KEY, n int NOT NULL DEFAULT 0); SELECT create_distributed_table('%[1]s', 'k')", name)
	keys = strings.Split(s.Run("SELECT min(g) FROM generate_series(1, 1000) g GROUP BY sluice.shard_of(g) ORDER BY sluice.shard_of(g)"), "; ")
	s.Run("INSERT INTO %s VALUES (%s)", name, strings.Join(keys, "), ("))
	return keys
}
