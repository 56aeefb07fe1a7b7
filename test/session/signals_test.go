package session

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The batch has given no result when it meets a conflict, and would be run again but for its signal.
func TestASignalEndsSilentRetries(t *testing.T) {
	distribute(t, "contested", "k int primary key, n int")
	holder := connect(t, 0)
	holder.Run(`insert into contested values (1, 0);
		create function nudge(pid int) returns bool language plpgsql as 'begin return pg_cancel_backend(pid); end'`)
	defer holder.Run("drop function nudge")
	for _, c := range []struct {
		signal  string
		gateway int
		code    string
	}{
		{"select pg_cancel_backend(%d)", 0, "40001"},
		{"select pg_cancel_backend(%d)", 1, "40001"},
		{"select nudge(%d)", 0, "40001"},
		{"select pg_cancel_backend(%d) from contested where n < 0", 0, ""},
	} {
		s, signal := connect(t, 0), fmt.Sprintf(c.signal, connect(t, c.gateway).PgConn().PID())
		holder.Run("begin; update contested set n = n + 1 where k = 1")
		id := s.Run("select sluice.transaction_id()")
		done := s.Start("begin; select n from contested where k = 1; %s; set local application_name = x; update contested set n = n + 1 where k = 1; commit", signal)
		holder.AwaitBlocked(testcluster.Later(id, 1))
		holder.Run("commit")
		if _, err := done(); testcluster.SQLState(err) != c.code {
			t.Errorf("%s: got %v, want %q", signal, err, c.code)
		}
		s.Run("rollback")
	}
}

// The statement waits behind a lock between its signal and its end, while a change of the schema commits.
func TestAStatementThatHasSignalledIsNotPlannedAgain(t *testing.T) {
	distribute(t, "altered", "k int")
	s, holder, first, second := connect(t, 0), connect(t, 0), connect(t, 0), connect(t, 1)
	for _, target := range []testcluster.Session{first, second} {
		target.Run("set application_name = target")
	}
	holder.Run("select pg_advisory_lock(7601)")
	done := s.Start(`select pg_terminate_backend(pid), pg_advisory_xact_lock(7601)
		from (select pid from pg_stat_activity where application_name = 'target' order by backend_start limit 1) oldest`)
	const targets = "select count(*) from pg_stat_activity where application_name = 'target'"
	holder.Await("1", targets)
	holder.RunEach("alter table altered add n int", "select pg_advisory_unlock(7601)")
	if _, err := done(); err != nil {
		testcluster.WantError(t, err, "40001")
	}
	second.Want("1", "select 1")
}

func TestARowLimitLimitsSignalsAndSessionLocks(t *testing.T) {
	c, first, second := connect(t, 0), connect(t, 0), connect(t, 1)
	w := dial(t, cluster.DSNs()[0])
	w.send("P - select n from generate_series(7701, 7720) n where pg_try_advisory_lock(n)", "B - -", "E - 1", "S")
	w.expect("1", "2", "D 7701", "s", "Z I")
	c.Want("1", "select count(*) from pg_locks where locktype = 'advisory' and objid between 7701 and 7720")

	w.send(fmt.Sprintf("P - select pg_terminate_backend(pid) from (values (%d), (%d)) v (pid)", first.PgConn().PID(), second.PgConn().PID()), "B - -", "E - 1", "S")
	w.expect("1", "2", "D t", "s", "Z I")
	second.Want("1", "select 1")
}
