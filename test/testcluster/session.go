package testcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Session is a client that fails its test on any surprise.
//
// Its methods send one Query message, and treat the SQL as a format if there are arguments.
// An answer is the rows of all results, as "a|b; c|d", or the last tag if no result has columns.
type Session struct {
	*pgx.Conn
	T testing.TB
}

// Dial opens a session, which is closed when the test ends. As the manual advises, it sends a query to learn its first id.
func Dial(t testing.TB, dsn string) Session {
	t.Helper()
	s := LogIn(t, dsn)
	if s.ID() == "" {
		Check(t, s.PgConn().Exec(t.Context(), "").Close())
	}
	return s
}

// LogIn is Dial without that query.
func LogIn(t testing.TB, dsn string) Session {
	t.Helper()
	conn, err := pgx.Connect(t.Context(), dsn)
	Check(t, err)
	t.Cleanup(func() { _ = conn.Close(context.Background()) })
	return Session{conn, t}
}

// Session opens a session on a gateway.
func (c *Cluster) Session(t testing.TB, gateway int) Session {
	t.Helper()
	return Dial(t, c.DSNs()[gateway])
}

func format(sql string, args []any) string {
	if len(args) == 0 {
		return sql
	}
	return fmt.Sprintf(sql, args...)
}

// Rows returns the rows that came, even if an error followed. The tag is empty if a result had columns.
func (s Session) Rows(sql string) (rows []string, tag string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), Patience) // also in a test's clean-up
	defer cancel()
	results, columns := s.PgConn().Exec(ctx, sql), false
	for results.NextResult() {
		r := results.ResultReader()
		for columns = columns || len(r.FieldDescriptions()) > 0; r.NextRow(); {
			rows = append(rows, string(bytes.Join(r.Values(), []byte("|"))))
		}
		last, _ := r.Close() // the error comes again below
		tag = last.String()
	}
	if err = results.Close(); columns || err != nil {
		tag = ""
	}
	return rows, tag, err
}

// Try returns the answer or the error.
func (s Session) Try(sql string, args ...any) (string, error) {
	rows, tag, err := s.Rows(format(sql, args))
	return strings.Join(rows, "; ") + tag, err
}

// Run returns the answer, and ends the test on an error.
func (s Session) Run(sql string, args ...any) string {
	s.T.Helper()
	answer, err := s.Try(sql, args...)
	if err != nil {
		s.T.Fatalf("%.300s: %v", format(sql, args), err)
	}
	return answer
}

// RunEach runs each statement by itself, and returns the last answer.
func (s Session) RunEach(statements ...string) (last string) {
	s.T.Helper()
	for _, sql := range statements {
		last = s.Run(sql)
	}
	return last
}

// Int returns an answer that is one number.
func (s Session) Int(sql string, args ...any) int {
	s.T.Helper()
	n, err := strconv.Atoi(s.Run(sql, args...))
	Check(s.T, err)
	return n
}

// Want checks the answer.
func (s Session) Want(want, sql string, args ...any) {
	s.T.Helper()
	if got := s.Run(sql, args...); got != want {
		s.T.Errorf("%.300s\n got %.300q\nwant %.300q", format(sql, args), got, want)
	}
}

// Fails checks that each statement gets an error, as WantError does.
func (s Session) Fails(code string, statements ...string) {
	s.T.Helper()
	for _, sql := range statements {
		if got, err := s.Try(sql); !proper(err, code) {
			s.T.Errorf("%.300s: got %.300q and %v, want a proper %s", sql, got, err, code)
		}
	}
}

// Await repeats a query until it gives the wanted answer.
func (s Session) Await(want, sql string, args ...any) {
	s.T.Helper()
	Eventually(s.T, format(sql, args)+" gives "+want, func() bool { return s.Run(sql, args...) == want })
}

// AwaitBlocked returns once the transaction with the given id waits for a lock or a turn.
// A lone statement that does not write runs under an unlisted number of the id's series.
func (s Session) AwaitBlocked(id string) {
	s.T.Helper()
	s.Await("t", `SELECT count(*) > 0 FROM sluice.lock_waits WHERE transaction_id = '%s'
		OR split_part(transaction_id, '-', 2) = '%s' AND split_part(transaction_id, '-', 3)::bigint > 2 ^ 39`, id, strings.Split(id, "-")[1])
}

// Start is Try beside the test, and returns a way to wait for it.
func (s Session) Start(sql string, args ...any) (wait func() (string, error)) {
	var answer string
	done := make(chan error, 1)
	go func() {
		var err error
		answer, err = s.Try(sql, args...)
		done <- err
	}()
	return func() (string, error) {
		err := <-done
		return answer, err
	}
}

// Stat returns one of the gateway's counters.
func (s Session) Stat(name string) int {
	s.T.Helper()
	rows, _, err := s.Rows("SELECT * FROM sluice.stats") // a WHERE would need a shard
	Check(s.T, err)
	for _, row := range rows {
		if value, ok := strings.CutPrefix(row, name+"|"); ok {
			n, err := strconv.Atoi(value)
			Check(s.T, err)
			return n
		}
	}
	s.T.Fatalf("sluice.stats has no %s", name)
	return 0
}

// ID returns the id of the session's open or next transaction.
func (s Session) ID() string { return s.PgConn().ParameterStatus("sluice.transaction_id") }

// Outcome looks a transaction up.
func (s Session) Outcome(id string) string {
	s.T.Helper()
	return s.Run("SELECT sluice.transaction_outcome('%s')", id)
}

// Later returns the id that comes n after this one.
func Later(id string, n int) string {
	at := strings.LastIndex(id, "-") + 1
	number, _ := strconv.Atoi(id[at:])
	return id[:at] + strconv.Itoa(number+n)
}

// WantError checks an error's code, and what is promised of the wording for that code.
func WantError(t testing.TB, err error, code string) pgconn.PgError {
	t.Helper()
	if e, _ := errors.AsType[*pgconn.PgError](err); proper(err, code) {
		return *e
	}
	t.Errorf("got %#v, want a proper %s", err, code)
	return pgconn.PgError{}
}

func proper(err error, code string) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && e.Code == code && (code != "40001" || strings.HasPrefix(e.Message, "restart transaction:")) && (code != "0A000" || e.Hint != "")
}
