package session

import (
	"bytes"
	"fmt"
	"testing"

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
