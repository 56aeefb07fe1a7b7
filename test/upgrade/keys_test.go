package upgrade

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAnUpgradeEnforcesAKeyThatWasPending(t *testing.T) {
	fromEach(t, func(t *testing.T, release string) {
		c := begun(t, release)
		c.Session(t, 0).RunEach("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (k int, parent int REFERENCES parent)",
			"INSERT INTO parent SELECT generate_series(1, 9); INSERT INTO child SELECT id, id FROM parent", "SELECT create_distributed_table('child', 'k')")
		testcluster.Check(t, c.Down())
		c.Heal(t)
		s := c.Session(t, 0)
		for id := 1; id <= 9; id++ {
			_, err := s.Try("DELETE FROM parent WHERE id = %d", id)
			_ = testcluster.WantError(t, err, "23503")
		}
		s.RunEach("INSERT INTO child SELECT id + 1, id FROM parent")
	})
}

func TestAnUpgradeKeepsKeysAcrossShards(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	c.Session(t, 0).RunEach("CREATE TABLE t (k int, id int PRIMARY KEY, up int REFERENCES t)", "SELECT create_distributed_table('t', 'k')",
		"INSERT INTO t SELECT g, g, 1 FROM generate_series(1, 9) g")
	for shard := range 2 {
		behind(t, c, shard).Run("UPDATE sluice.release SET installed = 'older', described = 'older'")
	}
	testcluster.Check(t, c.Down())
	c.Heal(t)
	s := c.Session(t, 0)
	s.Fails("23505", "INSERT INTO t SELECT g, 10 FROM generate_series(1, 9) g")
	s.Fails("23503", "DELETE FROM t WHERE id = 1")
	s.RunEach("INSERT INTO t SELECT g, g + 10, g FROM generate_series(1, 9) g")
}

// The prepared transaction has locks on Sluice's own tables, which it keeps until its shard serves.
//
//test:old-release ab35effb 90aa9339
func TestAWriteOfKeysInDoubtDoesNotStopTheUpgrade(t *testing.T) {
	for _, release := range []string{fourth, fifth, sixth} {
		t.Run(release, func(t *testing.T) { upgradeWithKeysInDoubt(t, release) })
	}
}

func upgradeWithKeysInDoubt(t *testing.T, release string) {
	c := begun(t, release)
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE users (id int PRIMARY KEY, email text UNIQUE); CREATE TABLE orders (id serial PRIMARY KEY, buyer int REFERENCES users)",
		"SELECT create_distributed_table('users', 'id'), create_distributed_table('orders', 'id')", "CREATE PUBLICATION everything FOR TABLE users, orders")
	behind(t, c, 1).Await("0", "SELECT count(*) FROM pg_prepared_xacts")
	crashed := c.CrashAt(t, "participant-before-finish")
	s.Run(`BEGIN; INSERT INTO users SELECT g, g FROM generate_series(1, 20) g; INSERT INTO orders (id, buyer) SELECT g, mod(g, 5) + 1 FROM generate_series(1, 20) g;
		UPDATE orders SET id = id + 100; NOTIFY sold; COMMIT`)
	testcluster.Eventually(t, "a participant has died with a prepared transaction", crashed)
	testcluster.Check(t, c.Down())

	c.Heal(t)
	s = c.Session(t, 0)
	s.Want("20; 20", "SELECT count(*) FROM users; SELECT count(*) FROM orders WHERE id > 100")
	s.Fails("23505", "INSERT INTO users VALUES (21, '1')")
	s.Fails("23503", "DELETE FROM users WHERE id = 1")
	s.RunEach("UPDATE users SET email = email || '@'", "ALTER TABLE users ADD note text")
	if dump := run(t, ".", "pg_dump", c.DSNs()[0]); strings.Contains(dump, "retired") {
		t.Errorf("the dump has one of Sluice's own objects:\n%s", dump)
	}
}
