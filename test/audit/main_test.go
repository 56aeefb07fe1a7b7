// Package audit tests the documented behaviour as an outside program sees it:
// through a driver, the program's output and signals, with none of Sluice's own types.
package audit

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// patience bounds every wait, so that a hang fails with a message.
const patience = time.Minute

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{Shards: 2}) }

type session struct {
	t testing.TB
	*pgconn.PgConn
}

func connect(t testing.TB, gateway int) session { return connectTo(t, cluster.DSNs()[gateway]) }

func connectTo(t testing.TB, dsn string) session {
	t.Helper()
	conn, err := pgconn.Connect(t.Context(), dsn)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Conn().Close() })
	return session{t, conn}
}

// try sends a Query message, and returns the values of all its rows, joined by spaces.
func (s session) try(sql string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	results, err := s.Exec(ctx, sql).ReadAll()
	var values []string
	for _, result := range results {
		for _, row := range result.Rows {
			for _, value := range row {
				values = append(values, string(value))
			}
		}
	}
	return strings.Join(values, " "), err
}

func (s session) run(format string, args ...any) string {
	s.t.Helper()
	values, err := s.try(fmt.Sprintf(format, args...))
	if err != nil {
		s.t.Fatalf("%s: %v", fmt.Sprintf(format, args...), err)
	}
	return values
}

func (s session) want(want, format string, args ...any) {
	s.t.Helper()
	if got := s.run(format, args...); got != want {
		s.t.Errorf("%s: got %q, want %q", fmt.Sprintf(format, args...), got, want)
	}
}

// start sends a Query message, and returns a way to wait for its answer.
func (s session) start(format string, args ...any) (wait func() (string, error)) {
	var values string
	done := make(chan error, 1)
	go func() {
		var err error
		values, err = s.try(fmt.Sprintf(format, args...))
		done <- err
	}()
	return func() (string, error) {
		err := <-done
		return values, err
	}
}

func (s session) id() string { return s.ParameterStatus("sluice.transaction_id") }

func (s session) outcome(id string) string {
	s.t.Helper()
	return s.run("SELECT sluice.transaction_outcome('%s')", id)
}

// table makes a distributed table with a row on each shard, and returns their keys.
func (s session) table(name string) (keys []string) {
	s.t.Helper()
	s.run("CREATE TABLE %[1]s (k int PRIMARY KEY, n int NOT NULL DEFAULT 0); SELECT create_distributed_table('%[1]s', 'k')", name)
	keys = strings.Fields(s.run("SELECT min(g) FROM generate_series(1, 1000) g GROUP BY sluice.shard_of(g) ORDER BY sluice.shard_of(g)"))
	s.run("INSERT INTO %s VALUES (%s)", name, strings.Join(keys, "), ("))
	return keys
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("it never came true that %s", what)
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// wantError checks the code, and what is promised of the wording for that code.
func wantError(t testing.TB, err error, code string) pgconn.PgError {
	t.Helper()
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok || e.Code != code || code == "40001" && !strings.HasPrefix(e.Message, "restart transaction:") || code == "0A000" && e.Hint == "" {
		t.Errorf("got %#v, want a proper %s", err, code)
		return pgconn.PgError{}
	}
	return *e
}

// later returns the id that comes n after this one.
func later(id string, n int) string {
	at := strings.LastIndex(id, "-") + 1
	number, _ := strconv.Atoi(id[at:])
	return id[:at] + strconv.Itoa(number+n)
}
