// Package transactions tests the retry boundary, contention and the commit on a real cluster.
// The cluster has few backends and little buffer memory, so that its limits are easy to reach.
package transactions

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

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
	*pgx.Conn
	t     *testing.T
	names *strings.Replacer
}

var tables int

// setUp makes a table with a row (id, 0) for each of the keys. With a primary key its updates
// queue for turns, and without one they wait in PostgreSQL.
func setUp(t *testing.T, idType string) *session {
	tables++
	s := &session{cluster.Connect(t, 0), t, strings.NewReplacer()}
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
	return &session{cluster.Connect(s.t, gateway), s.t, s.names}
}

// send sends one batch, and returns its rows as "a,b c,d" and its SQLSTATE.
func (s *session) send(sql string) (rows, code string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	var got []string
	results := s.PgConn().Exec(ctx, s.names.Replace(sql))
	for results.NextResult() {
		for r := results.ResultReader(); r.NextRow(); {
			var columns []string
			for _, value := range r.Values() {
				columns = append(columns, string(value))
			}
			got = append(got, strings.Join(columns, ","))
		}
	}
	err := results.Close()
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		s.t.Log(e)
		code = e.Code
	} else if err != nil {
		code = err.Error()
	}
	return strings.Join(got, " "), code
}

func (s *session) want(sql, rows, code string) {
	s.t.Helper()
	if gotRows, gotCode := s.send(sql); gotRows != rows || gotCode != code {
		s.t.Errorf("%.200s\n gave %.200q, %q\n want %.200q, %q", sql, gotRows, gotCode, rows, code)
	}
}

func (s *session) do(sql string) string {
	s.t.Helper()
	rows, code := s.send(sql)
	if code != "" {
		s.t.Fatalf("%s: %s", sql, code)
	}
	return rows
}

func (s *session) int(sql string) (n int) {
	s.t.Helper()
	if _, err := fmt.Sscan(s.do(sql), &n); err != nil {
		s.t.Fatalf("%s: %v", sql, err)
	}
	return n
}

func (s *session) stat(name string) int {
	s.t.Helper()
	for row := range strings.FieldsSeq(s.do("SELECT * FROM sluice.stats")) {
		var n int
		if _, err := fmt.Sscanf(row, name+",%d", &n); err == nil {
			return n
		}
	}
	s.t.Fatalf("sluice.stats has no %s", name)
	return 0
}

// values is a query for the three rows' n, by shard.
const values = "SELECT n FROM @t WHERE id IN (@0, @1, @2) ORDER BY id = @2, id = @1"

func (s *session) await(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("waited in vain until %s", what)
		}
	}
}

// awaitBlocked waits until a statement waits for a lock on shard 0.
func (s *session) awaitBlocked() {
	s.t.Helper()
	s.await("a statement was blocked", func() bool { return s.int("SELECT count(*) FROM pg_locks WHERE NOT granted") > 0 })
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
