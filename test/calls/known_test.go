package calls

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestTheLocksOfACursorWithAnOuterJoinAtReadCommitted(t *testing.T) {
	s, other := openBank(t, cluster), join(t, cluster, 1)
	s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", `DO $$ DECLARE c CURSOR FOR SELECT id FROM accounts a LEFT JOIN accounts b USING (id) ORDER BY id FOR UPDATE OF a; x int;
		BEGIN OPEN c; FETCH c INTO x; CLOSE c; END $$`)
	defer s.Run("ROLLBACK")
	// PostgreSQL leaves 7.
	testcluster.KnownBug(t, "cursor-in-code-locks-all-rows", other.Int("SELECT count(*) FROM (SELECT FROM accounts FOR UPDATE SKIP LOCKED) free") == 0)
}

func TestACursorOnAViewOfAClosedTable(t *testing.T) {
	s := openBank(t, cluster)
	clerk, role := asClerk(t, s)
	s.Run(`CREATE VIEW open_accounts AS TABLE accounts; GRANT SELECT, UPDATE ON open_accounts TO %s;
		CREATE FUNCTION visits(OUT n int) LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT id FROM open_accounts FOR UPDATE; BEGIN
		n := 0; FOR r IN c LOOP n := n + 1; UPDATE open_accounts SET balance = 0; END LOOP; END $$`, role)
	s.Want("1", "SELECT visits()")
	testcluster.KnownBug(t, "cursor-in-code-repeats-rows", clerk.Int("SELECT visits()") == 8)
}

func TestALoopOverALockingJoinUpdatesItsRows(t *testing.T) {
	s := openBank(t, cluster)
	s.RunEach(`CREATE TABLE orders (id int PRIMARY KEY, account int, done bool); SELECT create_distributed_table('orders', 'id')`,
		"INSERT INTO orders SELECT row_number() OVER (ORDER BY id DESC), id FROM accounts",
		`DO $$ DECLARE r record; BEGIN FOR r IN SELECT o.id, o.account FROM orders o JOIN accounts a ON a.id = o.account ORDER BY o.id FOR UPDATE LOOP
			UPDATE orders SET done = true WHERE id = r.id; UPDATE accounts SET balance = 7 WHERE id = r.account; END LOOP; END $$`)
	if left := s.Int("SELECT (SELECT count(*) FROM orders WHERE done IS NULL) + (SELECT count(*) FROM accounts WHERE balance <> 7)"); left != 0 {
		t.Errorf("%d rows were left out", left)
	}
}

func TestATriggerArchivesAValueThatBreaksItsDomain(t *testing.T) {
	s := openBank(t, cluster)
	s.RunEach(`CREATE DOMAIN quantity AS int; CREATE TABLE stock (id int, amount quantity); CREATE TABLE archive (LIKE stock);
		SELECT create_distributed_table('stock', 'id'); INSERT INTO stock VALUES (1, -1);
		CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO archive TABLE gone; RETURN NULL; END';
		CREATE TRIGGER keep AFTER DELETE ON stock REFERENCING OLD TABLE gone EXECUTE FUNCTION keep()`,
		"ALTER DOMAIN quantity ADD CHECK (VALUE >= 0) NOT VALID")
	_, err := s.Try("DELETE FROM stock")
	testcluster.KnownBug(t, "code-checks-domains-again", testcluster.SQLState(err) == "23514")
}
