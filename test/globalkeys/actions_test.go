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

func TestOrdersThatGeneratedWebsHaveFound(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	near, far := s.clubOn(0), s.clubOn(1)
	s.Run(`CREATE TABLE users (id int PRIMARY KEY, name text UNIQUE); CREATE TABLE log (id int, what text);
		CREATE TABLE posts (editor int REFERENCES users ON DELETE SET NULL, author int REFERENCES users ON DELETE CASCADE);
		CREATE TABLE letters (sender int REFERENCES users ON UPDATE CASCADE, reader int REFERENCES users ON UPDATE CASCADE);
		SELECT create_distributed_table('users', 'id'), create_distributed_table('posts', 'author'), create_distributed_table('log', 'id');
		CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (0, tg_table_name); RETURN NULL; END';
		CREATE TRIGGER log AFTER UPDATE ON posts FOR EACH ROW EXECUTE FUNCTION log();
		CREATE TRIGGER log BEFORE UPDATE ON letters EXECUTE FUNCTION log()`)
	s.Run("INSERT INTO users VALUES (%d, 'a'), (%d, 'b')", near, far)

	_, err := s.Try(`BEGIN; MERGE INTO users USING (VALUES (-1, 'a'), (%d, 'c')) s (n, new) ON id = n WHEN MATCHED THEN UPDATE SET name = new
		WHEN NOT MATCHED THEN INSERT VALUES (%d, new); ROLLBACK`, near, s.Int("SELECT max(g) FROM generate_series(1, 1000) g WHERE sluice.shard_of(g) = 1"))
	testcluster.KnownBug(t, "value-is-taken-before-it-is-freed", err == nil)
	s.Run("CREATE TABLE tags (id int, name text UNIQUE); SELECT create_distributed_table('tags', 'id'); INSERT INTO tags VALUES (%d, 'a')", near)
	_, err = s.Try("WITH old AS (DELETE FROM tags WHERE name = 'a') INSERT INTO tags VALUES (%d, 'a')", far)
	testcluster.KnownBug(t, "value-is-taken-before-it-is-freed", err == nil)

	s.Run("INSERT INTO posts VALUES (%d, %[1]d); DELETE FROM users WHERE id = %[1]d", near)
	testcluster.KnownBug(t, "cascade-skips-update-trigger", s.Int("SELECT count(*) FROM log WHERE what = 'posts'") == 0)

	s.Run("DROP TABLE posts; UPDATE users SET id = -id")
	testcluster.KnownBug(t, "each-action-fires-statement-trigger", s.Int("SELECT count(*) FROM log WHERE what = 'letters'") == 2)
}

func TestAnActionLendsNoTriggerTheOwnersRole(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	if s.Run("SHOW server_version_num") >= "180000" {
		t.Skip("PostgreSQL 18 fires those triggers as the owner")
	}
	s.RunEach("CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE posts (k int, author int REFERENCES users ON DELETE CASCADE)",
		"SELECT create_distributed_table('posts', 'k')", "INSERT INTO users VALUES (1); INSERT INTO posts SELECT generate_series(1, 8), 1",
		"CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE '%', pg_has_role('sluice', 'USAGE'); RETURN old; END $$",
		"CREATE TRIGGER later AFTER DELETE ON posts FOR EACH ROW EXECUTE FUNCTION tell()",
		"CREATE ROLE remover; GRANT remover TO sluice; GRANT ALL ON users TO remover")
	const remove = "SET LOCAL ROLE remover; DELETE FROM users"
	s.Fails("0A000", remove)
	s.Run("GRANT ALL ON posts TO remover; ALTER TABLE posts ENABLE ROW LEVEL SECURITY")
	s.Fails("0A000", remove)
	s.Run("ALTER TABLE posts DISABLE ROW LEVEL SECURITY; CREATE TRIGGER sooner BEFORE DELETE ON posts FOR EACH ROW EXECUTE FUNCTION tell()")
	s.Fails("0A000", remove)
	s.RunEach("DROP TRIGGER sooner ON posts", remove)
	s.Want("0", "SELECT count(*) FROM posts")
}

func TestMovesThatGetFalseErrors(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE halls (id int PRIMARY KEY); CREATE TABLE seats (k int, hall int)",
		"SELECT create_reference_table('halls'), create_distributed_table('seats', 'k')")
	s.Run("INSERT INTO seats VALUES (%d, 99)", s.clubOn(0))
	s.Run("ALTER TABLE seats ADD FOREIGN KEY (hall) REFERENCES halls NOT VALID")
	_, err := s.Try("UPDATE seats SET k = %d", s.clubOn(1))
	testcluster.KnownBug(t, "moved-row-false-errors", testcluster.SQLState(err) == "23503")
}

func TestACheckBesideACascadeDuringASplit(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 1, Splits: 1})
	s.RunEach("CREATE TABLE users (id int PRIMARY KEY)",
		"CREATE TABLE orders (seller int REFERENCES users, buyer int REFERENCES users ON DELETE CASCADE, agent int REFERENCES users ON DELETE RESTRICT)",
		"SELECT create_distributed_table('users', 'id'), create_distributed_table('orders', 'buyer')",
		"INSERT INTO users SELECT generate_series(1, 4); INSERT INTO orders VALUES (1, 1, NULL), (NULL, 2, 2), (NULL, 4, 3)")
	restricted := "23503"
	if s.Run("SHOW server_version_num") >= "180000" {
		restricted = "23001"
	}
	s.Fails("23503", "DELETE FROM users")
	finish := s.cluster.SplitAndHold(t, 0)
	s.Fails("23503", "DELETE FROM users WHERE id = 1")
	s.Fails(restricted, "DELETE FROM users WHERE id IN (3, 4)")
	s.Run("DELETE FROM users WHERE id = 2")
	finish()
	s.Want("2", "SELECT count(*) FROM orders")
}

// PostgreSQL comes to the listing before the buyer's order, and the seller's key finds no order.
func TestKeysWithinShardsThatRunTooEarly(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE users (id int PRIMARY KEY)",
		"CREATE TABLE orders (buyer int PRIMARY KEY, seller int REFERENCES users ON DELETE CASCADE)",
		"CREATE TABLE listings (id int PRIMARY KEY REFERENCES users ON DELETE CASCADE)",
		"ALTER TABLE orders ADD FOREIGN KEY (buyer) REFERENCES users ON DELETE CASCADE",
		"CREATE TABLE tickets (buyer int REFERENCES orders ON DELETE CASCADE, listing int REFERENCES listings)",
		"SELECT create_distributed_table('users', 'id'), create_distributed_table('listings', 'id')",
		"SELECT create_distributed_table('orders', 'buyer'), create_distributed_table('tickets', 'buyer')",
		"INSERT INTO users VALUES (1); INSERT INTO listings VALUES (1); INSERT INTO orders VALUES (1); INSERT INTO tickets VALUES (1, 1)")
	s.Fails("23503", "DELETE FROM users")
	s.Want("0", "UPDATE orders SET seller = 1; DELETE FROM users; SELECT count(*) FROM tickets")
}

func TestATriggerPutsAParentBackWithAChild(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s.RunEach("CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE posts (k int, author int REFERENCES users ON DELETE CASCADE)",
		"SELECT create_distributed_table('users', 'id'), create_distributed_table('posts', 'k')",
		"INSERT INTO users VALUES (1); INSERT INTO posts VALUES (2, 1)",
		`CREATE FUNCTION revive() RETURNS trigger LANGUAGE plpgsql AS
			'BEGIN INSERT INTO users VALUES (old.id); INSERT INTO posts VALUES (old.id, old.id); RETURN NULL; END'`,
		"CREATE TRIGGER revive AFTER DELETE ON users FOR EACH ROW EXECUTE FUNCTION revive()")
	s.Want("1|1", "DELETE FROM users WHERE id = 1; TABLE posts")
	s.Fails("0A000", "CREATE OR REPLACE TRIGGER revive AFTER DELETE ON users REFERENCING OLD TABLE gone FOR EACH ROW EXECUTE FUNCTION revive()")
	s.Want("1|1", "DELETE FROM users WHERE id = 1; TABLE posts")
}
