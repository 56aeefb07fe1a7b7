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

// PostgreSQL comes to the buyer first, whose cascade leaves nothing for the seller's check.
func TestParentsThatAreStoredOutOfOrder(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE users (id int PRIMARY KEY)",
		"CREATE TABLE orders (seller int REFERENCES users, buyer int REFERENCES users ON DELETE CASCADE)",
		"SELECT create_distributed_table('users', 'id'), create_distributed_table('orders', 'buyer')")
	seller, buyer := min(s.clubOn(0), s.clubOn(1)), max(s.clubOn(0), s.clubOn(1))
	s.Run("INSERT INTO users VALUES (%d), (%d); INSERT INTO orders VALUES (%[2]d, %[1]d)", buyer, seller)
	_, err := s.Try("DELETE FROM users")
	testcluster.KnownBug(t, "parents-count-by-value", testcluster.SQLState(err) == "23503")
}

func TestARenameBeforeADeferredKeyIsChecked(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE cards (k int, rank int UNIQUE INITIALLY DEFERRED, holder bigint REFERENCES members INITIALLY DEFERRED)",
		"SELECT create_distributed_table('cards', 'k')")
	for _, change := range []string{"ALTER TABLE cards RENAME holder TO other", "DO $$BEGIN ALTER TABLE cards RENAME rank TO other; END$$"} {
		_, err := s.Try("BEGIN; INSERT INTO cards VALUES (1, 1, 1); %s", change)
		testcluster.KnownBug(t, "rename-meets-deferred-key", testcluster.SQLState(err) == "55006")
		s.Run("ROLLBACK")
	}
}
