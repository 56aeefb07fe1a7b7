package globalkeys_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// PostgreSQL keeps the rows in ascending order, so each finds its new value free.
func TestRenumberingTwice(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE t (id int PRIMARY KEY)", "SELECT create_distributed_table('t', 'id')",
		"CREATE PUBLICATION everything FOR TABLE t", "INSERT INTO t SELECT generate_series(1, 30)", "UPDATE t SET id = id - 1")
	_, err := s.Try("UPDATE t SET id = id - 1")
	testcluster.KnownBug(t, "second-renumbering-is-called-duplicate", testcluster.SQLState(err) == "23505")
}
