package known_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestTheLocksOfASavepointThatHasFailed(t *testing.T) {
	s, other := begin(t, "CREATE TABLE jobs (k int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 9)"), cluster.Session(t, 1)
	s.distribute("jobs")
	free := func() int { return other.Int("SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) free") }
	s.RunEach("BEGIN", "SELECT FROM jobs WHERE k = 1 FOR UPDATE", "SAVEPOINT outside", "SELECT FROM jobs WHERE k = 2 FOR UPDATE", "SAVEPOINT job")
	for _, failing := range []struct{ code, sql string }{
		{"22012", "SELECT 1 / 0"}, {"42601", "SELEC"}, {"22012", "UPDATE jobs SET k = k WHERE 1 / (k - 5) = 0"}, {"23505", "INSERT INTO jobs VALUES (3)"},
	} {
		s.Run("SELECT FROM jobs FOR UPDATE")
		s.Fails(failing.code, failing.sql)
		testcluster.Eventually(t, "only the outer locks were left", func() bool { return free() == 7 })
		s.Fails("25P02", "TABLE jobs")
		s.Run("ROLLBACK TO job")
	}
	s.Run("DELETE FROM jobs")
	s.Fails("22012", "SELECT 1 / 0")
	s.RunEach("ROLLBACK TO outside", "DELETE FROM jobs WHERE k = 9")
	if n := free(); n != 7 {
		t.Errorf("%d rows are free", n)
	}
	s.Run("COMMIT")
	s.Want("8", "SELECT count(*) FROM jobs")
}

func TestSkippingARowThatChangesShards(t *testing.T) {
	s, other := begin(t, "CREATE TABLE jobs (id int PRIMARY KEY, k int); INSERT INTO jobs SELECT g, g FROM generate_series(1, 20) g"), cluster.Session(t, 1)
	s.distribute("jobs")
	s.Run("BEGIN; UPDATE jobs SET k = k + 1")
	other.Run("SET default_transaction_isolation = 'read committed'; SET lock_timeout = '200ms'")
	_, err := other.Try("SELECT id FROM jobs FOR KEY SHARE SKIP LOCKED")
	s.Run("ROLLBACK")
	testcluster.KnownBug(t, "skip-locked-waits-for-moving-row", testcluster.SQLState(err) == "55P03")
}

func TestAFunctionWithDDLThatDeletesAParent(t *testing.T) {
	s := begin(t, `CREATE TABLE channels (name text PRIMARY KEY); INSERT INTO channels VALUES ('old'); CREATE TABLE posts (k int, channel text REFERENCES channels);
		CREATE TABLE archive (); CREATE FUNCTION close_old() RETURNS void LANGUAGE plpgsql AS $$BEGIN DELETE FROM channels; DROP TABLE archive; END$$`)
	s.distribute("posts")
	_, err := s.Try("SELECT close_old()")
	testcluster.KnownBug(t, "function-with-ddl-cannot-delete-parent", testcluster.SQLState(err) == "0A000")
}

func TestCallsWhileShardZeroIsDown(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s := session{c.Session(t, 0)}
	s.RunEach("CREATE TABLE accounts (k int)", "SELECT create_distributed_table('accounts', 'k')", "PREPARE pay(int) AS INSERT INTO accounts VALUES ($1)",
		"CREATE PROCEDURE pay(n int) LANGUAGE plpgsql AS 'BEGIN INSERT INTO accounts VALUES (n), (n + 0); END'", "SET sluice.retry_timeout = '1min'")
	key := s.keyOn(1)
	write := fmt.Sprintf("INSERT INTO accounts VALUES (%d)", key)
	testcluster.Check(t, c.Kill(c.Primary(t, 0).Name))
	s.RunEach("DO 'BEGIN "+write+"; END'", fmt.Sprintf("CALL pay(%d)", key), fmt.Sprintf("EXECUTE pay(%d + 0)", key))
	s.Want("4", "SELECT count(*) FROM accounts WHERE k = %d", key)
}
