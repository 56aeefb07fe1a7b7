package globalkeys_test

import (
	"slices"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The second child waits only for the deleter, which waits only for the first child, which waits for the holder.
func TestADeadlockThroughARowsQueueIsFound(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1})
	here, there := s.clubOn(0), s.clubOn(1)
	s.RunEach("CREATE TABLE events (id int PRIMARY KEY, name text)", "CREATE TABLE orders (buyer int, event int REFERENCES events)", "CREATE TABLE users (id int PRIMARY KEY, n int)",
		"SELECT create_distributed_table('events', 'id'), create_distributed_table('orders', 'buyer'), create_distributed_table('users', 'id')")
	s.Run("INSERT INTO events VALUES (%d, 'a'); INSERT INTO users VALUES (%d, 0)", here, there)
	begin := func() testcluster.Session {
		session := s.cluster.Session(t, 0)
		session.RunEach("SET statement_timeout = '40s'", "BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT count(*) FROM users")
		return session
	}
	holder, first, deleter, second, shard := begin(), begin(), begin(), begin(), s.superuser(0)
	second.Run("UPDATE users SET n = 1 WHERE id = %d", there)
	holder.Run("SELECT FROM events WHERE id = %d FOR UPDATE", here)
	ended := make(chan error, 4)
	start := func(session testcluster.Session, sql string, args ...any) {
		go func() {
			_, err := session.Try(sql, args...)
			_, _ = session.Try("ROLLBACK") // it only lets the others go on
			ended <- err
		}()
	}
	const waiting = "SELECT count(*) FROM pg_locks WHERE NOT granted"
	start(first, "INSERT INTO orders VALUES (%d, %d)", there, here)
	shard.Await("1", waiting)
	start(deleter, "DELETE FROM events WHERE name = 'a'")
	shard.Await("2", waiting)
	start(second, "INSERT INTO orders VALUES (%d, %d)", there, here)
	shard.Await("3", waiting)
	start(holder, "UPDATE users SET n = 2 WHERE id = %d", there)
	var states []string
	for range 4 {
		states = append(states, testcluster.SQLState(<-ended))
	}
	if !slices.Contains(states, "40001") || slices.Contains(states, "57014") {
		t.Errorf("they ended with %q", states)
	}
}
