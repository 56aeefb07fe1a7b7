package globalkeys_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// withOrders adds an order that its seller's key protects, and that its buyer's key would remove.
func (s scene) withOrders(seller, buyer int) {
	s.RunEach("CREATE TABLE users (id int PRIMARY KEY)",
		"CREATE TABLE orders (seller int REFERENCES users ON DELETE RESTRICT, buyer int REFERENCES users ON DELETE CASCADE)",
		"SELECT create_distributed_table('users', 'id'), create_distributed_table('orders', 'buyer')")
	s.Run("INSERT INTO users VALUES (%d), (%d) ON CONFLICT DO NOTHING; INSERT INTO orders VALUES (%[1]d, %[2]d)", seller, buyer)
}

// PostgreSQL comes to the seller first, and gives 23503.
func TestADeletionOfTwoParentsOnDifferentShards(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	one, other := s.clubOn(0), s.clubOn(1)
	s.withOrders(min(one, other), max(one, other))
	_, err := s.Try("DELETE FROM users WHERE id IN (%d, %d)", one, other)
	testcluster.KnownBug(t, "restrict-yields-to-other-parents-cascade", err == nil)
}

func TestRestrictBesideACascadeDuringASplit(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 1, Splits: 1})
	s.withOrders(1, 1)
	s.Fails("23503", "DELETE FROM users")
	finish := s.cluster.SplitAndHold(t, 0)
	s.RunEach("SET statement_timeout = '20s'")
	_, err := s.Try("DELETE FROM users WHERE id = 1")
	finish()
	testcluster.KnownBug(t, "restrict-yields-during-split", err == nil)
}

// PostgreSQL keeps the rows in ascending order, so each finds its new value free.
func TestRenumberingTwice(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE t (id int PRIMARY KEY)", "SELECT create_distributed_table('t', 'id')",
		"INSERT INTO t SELECT generate_series(1, 30)", "UPDATE t SET id = id - 1")
	_, err := s.Try("UPDATE t SET id = id - 1")
	testcluster.KnownBug(t, "second-renumbering-is-called-duplicate", testcluster.SQLState(err) == "23505")
}

func TestReindexLateInATransaction(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE t (id int PRIMARY KEY, e int UNIQUE DEFERRABLE INITIALLY DEFERRED, f int UNIQUE)",
		"SELECT create_distributed_table('t', 'id')", "BEGIN", "INSERT INTO t VALUES (1, 1, 1)")
	_, err := s.Try("REINDEX INDEX t_f_key")
	testcluster.KnownBug(t, "reindex-in-transaction-is-refused", testcluster.SQLState(err) == "55006")
	s.RunEach("ROLLBACK", "CREATE TABLE history (was t)", "BEGIN", "SELECT count(*) FROM t")
	_, err = s.Try("REINDEX INDEX t_f_key")
	testcluster.KnownBug(t, "reindex-in-transaction-is-refused", testcluster.SQLState(err) == "0A000")
}
