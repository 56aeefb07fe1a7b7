package known_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestTheLocksOfASavepointThatHasFailed(t *testing.T) {
	s, other := begin(t, "CREATE TABLE jobs (k int PRIMARY KEY); INSERT INTO jobs SELECT generate_series(1, 9)"), cluster.Session(t, 1)
	s.distribute("jobs")
	s.RunEach("BEGIN; SAVEPOINT job", "SELECT FROM jobs FOR UPDATE")
	s.Fails("22012", "SELECT 1 / 0")
	free := other.Int("SELECT count(*) FROM (SELECT FROM jobs FOR UPDATE SKIP LOCKED) free")
	s.Run("ROLLBACK")
	testcluster.KnownBug(t, "failed-savepoint-keeps-locks", free < 9)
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
	s.RunEach("CREATE TABLE accounts (k int)", "SELECT create_distributed_table('accounts', 'k')", "SET sluice.retry_timeout = '1s'")
	write := fmt.Sprintf("INSERT INTO accounts VALUES (%d)", s.keyOn(1))
	testcluster.Check(t, c.Kill(c.Primary(t, 0).Name))
	_, err := s.Try("DO 'BEGIN %s; END'", write)
	testcluster.KnownBug(t, "calls-need-shard-zero", testcluster.SQLState(err) == "40001")
}

func TestAFirstQueryAfterALockBesideAFrozenShard(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	s, locker := session{c.Session(t, 0)}, c.Session(t, 0)
	s.RunEach("CREATE TABLE prices (k int)", "SELECT create_distributed_table('prices', 'k')", "CREATE TABLE visits ()", "INSERT INTO visits DEFAULT VALUES")
	locker.RunEach("SET sluice.retry_timeout = '1s'", "BEGIN", "LOCK prices")
	frozen := c.Primary(t, 1).PID
	testcluster.Check(t, syscall.Kill(frozen, syscall.SIGSTOP))
	read := locker.Start("SELECT count(*) FROM prices")
	var longest time.Duration
	for began := time.Now(); time.Since(began) < 3*time.Second; {
		sent := time.Now()
		s.Run("INSERT INTO visits DEFAULT VALUES")
		longest = max(longest, time.Since(sent))
	}
	testcluster.Check(t, syscall.Kill(frozen, syscall.SIGCONT))
	_, _ = read() // it may have been restarted
	testcluster.KnownBug(t, "lock-beside-frozen-shard-stops-commits", longest > time.Second)
}
