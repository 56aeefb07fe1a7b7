// Package session tests what clients see of a gateway, on a real cluster.
package session

import (
	"context"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// patience bounds every wait, so that a hang fails with a message.
const patience = 2 * time.Minute

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{}) }

// client is a session that fails the test on any error that the test does not ask for.
type client struct {
	t testing.TB
	*pgconn.PgConn
}

func connect(t testing.TB, gateway int) client { return connectTo(t, cluster.DSNs()[gateway]) }

func connectTo(t testing.TB, dsn string) client {
	t.Helper()
	conn, err := pgconn.Connect(t.Context(), dsn)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return client{t, conn}
}

// try runs a Query message, and returns the first value of its last result, if there is one.
func (c client) try(sql string, args ...any) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if len(args) > 0 {
		sql = fmt.Sprintf(sql, args...)
	}
	results, err := c.Exec(ctx, sql).ReadAll()
	if err != nil || len(results) == 0 || len(results[len(results)-1].Rows) == 0 {
		return "", err
	}
	return string(results[len(results)-1].Rows[0][0]), nil
}

func (c client) run(sql string, args ...any) string {
	c.t.Helper()
	value, err := c.try(sql, args...)
	if err != nil {
		c.t.Fatalf("%s: %v", sql, err)
	}
	return value
}

func (c client) want(want, sql string, args ...any) {
	c.t.Helper()
	if got := c.run(sql, args...); got != want {
		c.t.Fatalf("%s %v: got %q, want %q", sql, args, got, want)
	}
}

func (c client) wantError(code, sql string, args ...any) {
	c.t.Helper()
	if _, err := c.try(sql, args...); testcluster.SQLState(err) != code {
		c.t.Fatalf("%s %v: got error %v, want SQLSTATE %s", sql, args, err, code)
	}
}

// await repeats a query until it gives the wanted value.
func (c client) await(want, sql string, args ...any) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); c.run(sql, args...) != want; time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("%s %v never gave %q", sql, args, want)
		}
	}
}

func (c client) stat(name string) int {
	c.t.Helper()
	n, err := strconv.Atoi(c.run("select value from sluice.stats where name = '%s'", name))
	if err != nil {
		c.t.Fatal(err)
	}
	return n
}

func (c client) nextID() string { return c.ParameterStatus("sluice.transaction_id") }
