package testcluster

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Patience bounds every wait, so that a hang fails with a message. It says nothing about speed.
const Patience = 2 * time.Minute

// Check ends the test on an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually ends the test unless the condition comes to hold.
func Eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain: %s", what)
		}
	}
}

// Lengthen is for a run of fixed length that must see something happen, which a slow machine may
// not get to. It repeats the run with a doubled factor until it returns nil or has had 32 times as long.
// The run must itself fail the test for anything that was wrong and not merely missing.
func Lengthen(t testing.TB, run func(factor int) (missing error)) {
	t.Helper()
	for factor := 1; ; factor *= 2 {
		if missing := run(factor); missing == nil || t.Failed() {
			return
		} else if t.Log(missing); factor == 32 {
			t.FailNow()
		}
	}
}

// Value returns the one value that a query yields.
func Value[T any](t testing.TB, conn *pgx.Conn, sql string, args ...any) (v T) {
	t.Helper()
	if err := conn.QueryRow(t.Context(), sql, args...).Scan(&v); err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return v
}

// SQLState returns the code of a server's error, and "" for any other or none.
func SQLState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return ""
}
