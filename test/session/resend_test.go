package session

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Told that a result type has changed, JDBC and asyncpg prepare and send the statement again, and tell nobody.
func TestTheNotedIDCoversAResentStatement(t *testing.T) {
	distribute(t, "payments", "k int")
	const insert = "insert into payments values ($1) returning *"
	asker := connect(t, 1)
	resend := []string{"P again " + insert, "B - again 7", "E -", "S"}
	for i, test := range []struct {
		name string
		// With the other gateway's DDL, the refusal comes only from a shard.
		migrator int
		asks     bool
		next     []string
		// want are the outcomes of the refused transaction and of the next.
		want string
	}{
		{"resent", 0, false, resend, "committed committed"},
		{"resent after a shard's refusal", 1, false, resend, "committed committed"},
		{"resent after a driver's own query", 0, false, append([]string{"Q select 1"}, resend...), "committed committed"},
		{"stopped by a lookup", 0, true, resend, "aborted aborted"},
		{"other values", 0, false, []string{"P again " + insert, "B - again 8", "E -", "S"}, "aborted committed"},
		{"another statement", 0, false, []string{"Q insert into payments values (7)"}, "aborted committed"},
	} {
		t.Run(test.name, func(t *testing.T) {
			w := dial(t, cluster.DSNs()[0])
			w.send("P pay "+insert, "DS pay", "B - pay 1", "E -", "S")
			w.until("Z")
			connect(t, test.migrator).Run("alter table payments add column c%d int", i)
			noted := w.id
			w.send("B - pay 7", "E -", "S")
			w.expect("E 0A000 ERROR: cached plan must not change result type", "Z I")
			if test.asks {
				asker.Outcome(noted)
			}
			for _, line := range test.next {
				if w.send(line); line[0] == 'Q' || line == "S" {
					w.until("Z")
				}
			}
			// A pipeline has counted on both.
			if want := testcluster.Later(noted, 2); w.id != want {
				t.Errorf("the next id is %s, want %s", w.id, want)
			}
			if got := fmt.Sprint(asker.Outcome(noted), " ", asker.Outcome(testcluster.Later(noted, 1))); got != test.want {
				t.Errorf("the ids read %s, want %s", got, test.want)
			}
			w.send(resend[1:]...) // the same again is a new request, and must not meet the row of the last
			w.send("Q insert into payments values (7)")
			w.until("Z")
			w.expect("C INSERT 0 1", "Z I")
		})
	}
}

// pgx reports the refusal, and its application goes on to another request, or repeats this one.
func TestOnlyTheSameRequestCommitsUnderARefusedID(t *testing.T) {
	const insert = "insert into payments values (1, $1) returning *"
	for _, test := range []struct {
		name, from, to string
		first, next    []any
		// asks has the session look the id up first. want are the second request's error, and the outcomes of both.
		asks bool
		want string
	}{
		{"the same number", "int", "bigint", []any{7}, []any{7}, false, " committed committed"},
		{"another number", "int", "bigint", []any{7}, []any{8}, false, " aborted committed"},
		{"the same fraction", "real", "numeric", []any{0.123456789}, []any{0.123456789}, false, " committed committed"},
		{"another fraction", "float8", "numeric", []any{0.25}, []any{0.5}, false, " aborted committed"},
		{"a fraction that was cut", "int", "numeric", []any{7}, []any{7.5}, false, "40001 aborted aborted"},
		{"a fraction that was rounded", "int", "float8", []any{8}, []any{7.5}, false, "40001 aborted aborted"},
		{"the same text", "varchar", "text", []any{"a"}, []any{"a"}, false, " committed committed"},
		{"another text", "varchar", "text", []any{"7"}, []any{"07"}, false, " aborted committed"},
		{"values that cannot be compared", "date", "timestamptz", []any{time.Unix(0, 0)}, []any{time.Unix(1e6, 0)}, false, "40001 aborted aborted"},
		{"the same batch", "int", "bigint", []any{7, 8}, []any{7, 8}, false, " committed committed"},
		{"a batch that ends otherwise", "int", "bigint", []any{7, 8}, []any{7, 9}, false, " aborted committed"},
		{"a longer batch", "int", "bigint", []any{7}, []any{6, 7}, false, " aborted committed"},
		{"the same after a lookup", "int", "bigint", []any{7}, []any{7}, true, " aborted committed"},
	} {
		t.Run(test.name, func(t *testing.T) {
			distribute(t, "payments", "k int, amount "+test.from)
			c := connect(t, 0)
			pay := func(amounts ...any) (id string, err error) {
				batch := new(pgx.Batch)
				for _, amount := range amounts {
					batch.Queue(insert, amount)
				}
				id = c.ID()
				return id, c.SendBatch(t.Context(), batch).Close()
			}
			_, err := pay(test.first...)
			testcluster.Check(t, err)
			c.Run("alter table payments alter amount type " + test.to)
			refused, err := pay(test.first...)
			if testcluster.SQLState(err) != "0A000" {
				t.Fatalf("got %v, want a refusal", err)
			}
			if test.asks {
				c.Outcome(refused)
			}
			next, err := pay(test.next...)
			if got := fmt.Sprint(testcluster.SQLState(err), " ", c.Outcome(refused), " ", c.Outcome(next)); got != test.want {
				t.Errorf("got %q, want %q", got, test.want)
			}
			_, err = pay(test.next...)
			testcluster.Check(t, err)
		})
	}
}

// The values come in a message that is skipped, and the resent statement has run before its transaction ends.
func TestAStatementRefusedAtItsDescription(t *testing.T) {
	distribute(t, "payments", "k int")
	const insert = "insert into payments select generate_series(1, $1::int) returning *"
	c := connect(t, 0)
	for value, want := range map[string]string{"7": "committed", "8": "aborted"} {
		w := dial(t, cluster.DSNs()[0])
		w.send("P pay "+insert, "DS pay", "S")
		w.until("Z")
		c.Run("alter table payments add column c%s int", value)
		noted := w.id
		w.send("DS pay", "B - pay 7", "E -", "S")
		w.expect("E 0A000", "Z I")
		w.send("P again "+insert, "B - again "+value, "E -", "H")
		w.until("C INSERT")
		w.send("S")
		w.expect("Z I")
		if got := c.Outcome(noted); got != want {
			t.Errorf("after a request with %s, the refused id reads %s", value, got)
		}
	}
}

func TestDriversThatResendKeepTheirID(t *testing.T) {
	dsn := cluster.DSNs()[0]
	for name, driver := range map[string]example{
		"asyncpg": {"/usr/lib/python3/dist-packages/asyncpg", []string{python, drivers + "resend.py", dsn}},
		"JDBC":    {jdbcJar, []string{"java", "-cp", jdbcJar, drivers + "Resend.java", jdbcURL(t, dsn)}},
	} {
		t.Run(name, func(t *testing.T) {
			need(t, driver.needs)
			distribute(t, "payments", "k int")
			noted, err := command(t, driver.args...).Output()
			testcluster.Check(t, err)
			c := connect(t, 1)
			c.Want("committed", "select sluice.transaction_outcome('%s')", bytes.TrimSpace(noted))
			c.Want("1", "select count(*) from payments where k = 7")
		})
	}
}

// A request that gives up keeps its id to ask later, so the connection's next request needs another.
func TestAWriteThatIsCancelledWhilePreparedUsesItsID(t *testing.T) {
	distribute(t, "orders", "k int")
	holder, c := connect(t, 0), connect(t, 0)
	holder.Run("begin; lock orders")
	defer holder.Run("rollback")
	for sql, uses := range map[string]int{"insert into orders values ($1)": 1, "select * from orders where k = $1": 0} {
		noted, failed := c.ID(), make(chan error)
		go func() {
			_, err := c.PgConn().Prepare(t.Context(), "", sql, nil)
			failed <- err
		}()
		connect(t, 0).Await("active", "select state from sluice.sessions where pid = %d", c.PgConn().PID())
		testcluster.Check(t, c.PgConn().CancelRequest(t.Context()))
		testcluster.WantError(t, <-failed, "57014")
		if want := testcluster.Later(noted, uses); c.ID() != want {
			t.Errorf("%s: the next id is %s, want %s", sql, c.ID(), want)
		}
	}
}

// postgres.js resends behind what it has pipelined, and also after a statement has ceased to fit its table.
func TestAPipelineResendsItsRefusedRequests(t *testing.T) {
	const insert = "insert into payments values (1, $1) returning *"
	for ddl, code := range map[string]string{"add memo text": "0A000", "alter ref type bigint using ref::bigint": "42804"} {
		for migrator := range 2 {
			t.Run(fmt.Sprint(code, "/", migrator), func(t *testing.T) {
				distribute(t, "payments", "k int, ref text")
				w, c := dial(t, cluster.DSNs()[0]), connect(t, migrator)
				w.send("P pay "+insert, "DS pay", "B - pay 1", "E -", "S")
				w.until("Z")
				c.Run("alter table payments " + ddl)
				noted := w.id
				w.send("B - pay 7", "E -", "S", "B - pay 8", "E -", "S", "B - pay 9", "E -", "S", "Q insert into payments values (2)")
				w.expect("E "+code, "Z I", "E "+code, "Z I", "E "+code, "Z I", "C INSERT 0 1", "Z I")
				w.send("P again "+insert, "DS again", "H", "B - again 7", "E -", "S", "B - again 9", "E -", "S", "B - again 9", "E -", "S")
				for range 3 {
					w.until("Z")
				}
				for i, want := range []string{"committed", "aborted", "committed", "committed", "committed", "committed", "committed"} {
					if got := c.Outcome(testcluster.Later(noted, i)); got != want {
						t.Errorf("id %d reads %s, want %s", i, got, want)
					}
				}
			})
		}
	}
}

// postgres.js prepares a statement again only if the error comes from this routine.
func TestADiscardedStatementIsReportedAsByPostgres(t *testing.T) {
	_, err := connect(t, 0).PgConn().ExecPrepared(t.Context(), "gone", nil, nil, nil).Close()
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != "26000" || e.Routine != "FetchPreparedStatement" {
		t.Errorf("got %#v", err)
	}
}
