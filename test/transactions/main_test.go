// Package transactions tests the retry boundary, contention and the commit on a real cluster.
// The cluster has few backends and little buffer memory, so that its limits are easy to reach.
package transactions

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const (
	shards   = 3
	backends = 12
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) {
	testcluster.Main(m, &cluster, testcluster.Options{
		Shards: shards, CrashPoints: true,
		ShardFlags: []string{fmt.Sprint("--max-backends=", backends)}, GatewayFlags: []string{"--buffer-size=1MiB"},
	})
}

// session is a client. In its SQL, @t is the test's table and @0, @1 and @2 are keys on those shards.
type session struct {
	testcluster.Session
	names *strings.Replacer
}

var tables int

// setUp makes a table with a row (id, 0) for each of the keys. With a primary key its updates
// queue for turns, and without one they wait in PostgreSQL.
func setUp(t *testing.T, idType string) *session {
	tables++
	s := &session{cluster.Session(t, 0), strings.NewReplacer()}
	names := []string{"@t", fmt.Sprint("t", tables)}
	for shard := range shards {
		key := s.int(fmt.Sprintf("SELECT min(g) FROM generate_series(1, 1000) g WHERE sluice.shard_of(g) = %d", shard))
		names = append(names, fmt.Sprint("@", shard), fmt.Sprint(key))
	}
	s.names = strings.NewReplacer(names...)
	s.do("CREATE TABLE @t (id " + idType + ", n int NOT NULL)")
	s.do("SELECT create_distributed_table('@t', 'id')")
	s.do("INSERT INTO @t VALUES (@0, 0), (@1, 0), (@2, 0)")
	return s
}

const (
	withTurns    = "int PRIMARY KEY"
	withoutTurns = "int"
)

func (s *session) another(gateway int) *session {
	return &session{cluster.Session(s.T, gateway), s.names}
}

// send sends one batch, and returns the rows that came, as "a|b c|d", and its SQLSTATE.
func (s *session) send(sql string) (rows, code string) {
	got, _, err := s.Rows(s.names.Replace(sql))
	if err != nil {
		s.T.Log(err)
		code = cmp.Or(testcluster.SQLState(err), err.Error())
	}
	return strings.Join(got, " "), code
}

func (s *session) want(sql, rows, code string) {
	s.T.Helper()
	if gotRows, gotCode := s.send(sql); gotRows != rows || gotCode != code {
		s.T.Errorf("%.200s\n gave %.200q, %q\n want %.200q, %q", sql, gotRows, gotCode, rows, code)
	}
}

func (s *session) do(sql string) string {
	s.T.Helper()
	rows, code := s.send(sql)
	if code != "" {
		s.T.Fatalf("%s: %s", sql, code)
	}
	return rows
}

func (s *session) int(sql string) int { return s.Int(s.names.Replace(sql)) }

// values is a query for the three rows' n, by shard.
const values = "SELECT n FROM @t WHERE id IN (@0, @1, @2) ORDER BY id = @2, id = @1"

// awaitBlocked waits until a statement waits for a lock on shard 0.
func (s *session) awaitBlocked() {
	s.T.Helper()
	s.Await("t", "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted")
}

// start runs f beside the test, and returns a way to wait for it.
func start(f func()) (wait func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		f()
	}()
	return func() { <-done }
}
