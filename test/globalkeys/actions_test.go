package globalkeys_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestActionsThatDifferFromPostgres(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE users (id int PRIMARY KEY)",
		"CREATE TABLE orders (event int, buyer int REFERENCES users ON UPDATE CASCADE ON DELETE CASCADE, PRIMARY KEY (event, buyer))",
		"CREATE TABLE tickets (event int, buyer int REFERENCES users ON UPDATE CASCADE ON DELETE CASCADE, CONSTRAINT ordered FOREIGN KEY (event, buyer) REFERENCES orders)",
		"SELECT create_distributed_table('orders', 'event'), create_distributed_table('tickets', 'event')",
		"INSERT INTO users VALUES (1); INSERT INTO orders VALUES (7, 1); INSERT INTO tickets VALUES (7, 1)")
	_, err := s.Try("UPDATE users SET id = 2")
	testcluster.KnownBug(t, "action-is-checked-early", testcluster.SQLState(err) == "23503")

	s.Run("ALTER TABLE tickets DROP CONSTRAINT ordered, ADD FOREIGN KEY (event, buyer) REFERENCES orders ON UPDATE CASCADE")
	s.Want("7|2", "UPDATE users SET id = 2; TABLE tickets")

	s.RunEach("CREATE FUNCTION depth() RETURNS int LANGUAGE sql AS 'SELECT pg_trigger_depth()'",
		"CREATE FUNCTION nested() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF depth() < 2 THEN RETURN NULL; END IF; RETURN OLD; END'",
		"CREATE TRIGGER nested BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION nested()")
	s.Fails("0A000", "DELETE FROM users")
	s.Run("CREATE OR REPLACE TRIGGER nested AFTER DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION nested()")
	s.Want("0", "DELETE FROM users; SELECT count(*) FROM tickets")
}
