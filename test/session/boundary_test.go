package session

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// stage forces a conflict at a chosen statement. A rival holds row 1 until the victim waits for it, and
// then commits, which fails the victim's first attempt at its first statement that writes that row.
type stage struct {
	*wire
	rival, watcher    testcluster.Session
	retries, restarts int
}

const (
	// contested hides its key, or it would queue for the row before the statements ahead of it have run.
	contested = "update rivalry set n = n + 1 where k + 0 = 1 returning n"
	pinned    = "update rivalry set n = n + 1 where k = 1 returning n"
	restart   = "E 40001 ERROR: restart transaction:"
)

func newStage(t *testing.T) *stage {
	s := &stage{wire: dial(t, cluster.DSNs()[0]), rival: connect(t, 1), watcher: connect(t, 0)}
	s.send("Q set statement_timeout = '1min'") // under which the views show exactly which statement of a batch is running
	s.until("Z")
	s.watcher.Run("delete from rivalry; insert into rivalry select k, 0 from generate_series(1, 9) k")
	s.retries, s.restarts = s.watcher.Stat("silent_retries"), s.watcher.Stat("restarts_sent")
	s.rival.Run("begin; update rivalry set n = 100 where k = 1")
	return s
}

// conflict lets the rival commit, once the victim has a snapshot and has come to the contested statement.
func (s *stage) conflict() {
	s.t.Helper()
	s.watcher.Await("t", "select query like '%%returning n' from sluice.sessions where pid = %d and state = 'active'", s.pid)
	s.rival.Run("commit")
}

func (s *stage) wantCounts(retries, restarts int) {
	s.t.Helper()
	gotRetries, gotRestarts := s.watcher.Stat("silent_retries")-s.retries, s.watcher.Stat("restarts_sent")-s.restarts
	if gotRetries != retries || gotRestarts != restarts {
		s.t.Errorf("got %d silent retries and %d restarts, want %d and %d", gotRetries, gotRestarts, retries, restarts)
	}
	s.watcher.Want("0", "select value from sluice.stats where name = 'early_flushes'")
}

// first reads on every shard, which fixes the snapshot, and writes, which rules out the 500 ms rule.
const first = "update rivalry set n = n + 1 where k > 1"

func TestRetryBoundary(t *testing.T) {
	c := connect(t, 0)
	c.Run("create table rivalry (k int primary key, n int); select create_distributed_table('rivalry', 'k'); create table gate ()")
	defer c.Run("drop table rivalry, gate")
	for name, test := range boundaryCases {
		t.Run(name, func(t *testing.T) { test(t, newStage(t)) })
	}
	for _, over := range []int{0, 1} {
		t.Run(fmt.Sprintf("a result %d bytes over the buffer", over), func(t *testing.T) { atTheBuffer(newStage(t), 1, over) })
		t.Run(fmt.Sprintf("a batch %d bytes over four buffers", over), func(t *testing.T) { atTheBuffer(newStage(t), 5, over) })
	}
}

var boundaryCases = map[string]func(*testing.T, *stage){
	"before any result": func(t *testing.T, s *stage) {
		id := s.id
		s.send("Q " + first + "; " + contested + "; select sluice.transaction_id()")
		s.conflict()
		s.expect("C UPDATE 8", "T", "D 101", "C UPDATE 1", "T", "D "+id, "C SELECT 1", "Z I")
		s.wantCounts(1, 0)
		s.watcher.Want("109", "select sum(n) from rivalry")
		s.rival.Want("committed", "select sluice.transaction_outcome('%s')", id)
		if s.id != testcluster.Later(id, 1) {
			t.Errorf("id %s follows %s", s.id, id)
		}
	},
	"after a row has left": func(_ *testing.T, s *stage) {
		s.send("Q begin; select sum(n)::int as n from rivalry")
		s.expect("C BEGIN", "T", "D 0", "C SELECT 1", "Z T")
		id := s.id
		s.send("Q "+pinned, "Q commit")
		s.conflict()
		s.expect(restart, "Z E", "C ROLLBACK", "Z I")
		s.wantCounts(0, 1)
		s.rival.Want("aborted", "select sluice.transaction_outcome('%s')", id)
	},
	"after a row count has left by Flush": func(_ *testing.T, s *stage) {
		s.send("X "+first, "H")
		s.until("C UPDATE 8")
		s.send("X "+contested, "S")
		s.conflict()
		s.expect("1", "2", "T", restart, "Z I")
		s.wantCounts(0, 1)
		s.watcher.Want("100", "select sum(n) from rivalry")
	},
	"after a warning has left": func(_ *testing.T, s *stage) {
		s.send("Q begin; begin")
		s.until("Z")
		s.send("Q " + first + "; " + contested)
		s.conflict()
		s.expect("C UPDATE 8", restart, "Z E")
	},
	"after only replies have left": func(_ *testing.T, s *stage) {
		s.send("Q begin", "Q set local work_mem = '5MB'; savepoint a", "P first "+first, "DS first", "B portal first", "S")
		s.expect("C BEGIN", "Z T", "C SET", "C SAVEPOINT", "Z T", "1", "t \x00\x00", "n", "2", "Z T")
		s.send("E portal", "X show work_mem", "X "+pinned, "X rollback to a", "X commit", "S")
		s.conflict()
		s.expect("C UPDATE 8", "1", "2", "T", "D 5MB", "C SHOW", "1", "2", "T", "D 101", "C UPDATE 1",
			"1", "2", "n", "C ROLLBACK", "1", "2", "n", "C COMMIT", "Z I")
		s.wantCounts(1, 0)
		s.watcher.Want("100", "select sum(n) from rivalry")
	},
	"after NOTIFY has been answered": func(t *testing.T, s *stage) {
		listener := connect(t, 1)
		listener.Run("listen rivalry")
		s.send("Q begin", "Q notify rivalry, 'first'", "Q set application_name = later; savepoint a")
		s.expect("C BEGIN", "Z T", "C NOTIFY", "Z T", "C SET", "C SAVEPOINT", "S application_name\x00later\x00", "Z T")
		s.send("Q " + first + "; " + contested + "; commit")
		s.conflict()
		s.expect("C UPDATE 8", "T", "D 101", "C UPDATE 1", "C COMMIT", "Z I")
		s.wantCounts(1, 0)
		s.rival.Run("notify rivalry, 'second'")
		hear(listener, "first")
		hear(listener, "second")
	},
	"after an advisory lock was taken and released": func(t *testing.T, s *stage) {
		s.send("Q select pg_advisory_lock(7); " + first + "; select pg_advisory_unlock(7); " + contested)
		s.watcher.Await("t", "select query like '%%returning n' from sluice.sessions where pid = %d", s.pid)
		next := connect(t, 1)
		next.Run("select pg_advisory_lock(7)")
		s.conflict()
		s.watcher.Await("t", "select query like '%%advisory_lock%%' from sluice.sessions where pid = %d", s.pid)
		next.Want("t", "select pg_advisory_unlock(7)")
		s.expect("T", "D ", "C SELECT 1", "C UPDATE 8", "T", "D t", "C SELECT 1", "T", "D 101", "C UPDATE 1", "Z I")
		s.wantCounts(1, 0)
	},
	"after an older advisory lock was released first": func(_ *testing.T, s *stage) {
		s.send("Q select pg_advisory_lock(7)", "Q select pg_advisory_unlock(7); "+first+"; "+contested)
		s.conflict()
		s.expect("T", "D ", "C SELECT 1", "Z I", "T", "D t", "C SELECT 1", "C UPDATE 8", "T", "D 101", "C UPDATE 1", "Z I")
		s.wantCounts(1, 0)
	},
	"after work under an older advisory lock, since released": func(_ *testing.T, s *stage) {
		s.send("Q select pg_advisory_lock(7)", "Q "+first+"; select pg_advisory_unlock(7); "+contested)
		s.conflict()
		s.expect("T", "D ", "C SELECT 1", "Z I", "C UPDATE 8", "T", "D t", "C SELECT 1", "T", "D 101", "C UPDATE 1", "Z I")
		s.wantCounts(1, 0)
	},
	"in a pipeline after an earlier commit": func(t *testing.T, s *stage) {
		id := s.id
		s.send("X begin", "X update rivalry set n = n + 1000 where k = 2", "X commit", "X "+first, "X "+contested, "S")
		s.conflict()
		s.expect("1", "2", "n", "C BEGIN", "1", "2", "n", "C UPDATE 1", "1", "2", "n", "C COMMIT",
			"1", "2", "n", "C UPDATE 8", "1", "2", "T", "D 101", "C UPDATE 1", "Z I")
		s.wantCounts(1, 0)
		s.watcher.Want("1109", "select sum(n) from rivalry")
		s.rival.Want("committed", "select sluice.transaction_outcome('%s')", testcluster.Later(id, 1))
	},
	"in a query after an earlier commit, with batches behind it": func(_ *testing.T, s *stage) {
		s.send("Q begin; update rivalry set n = n + 1000 where k = 2; commit; "+first+"; "+contested, "Q select sum(n) from rivalry")
		s.conflict()
		s.expect("C BEGIN", "C UPDATE 1", "C COMMIT", "C UPDATE 8", "T", "D 101", "C UPDATE 1", "Z I", "T", "D 1109", "C SELECT 1", "Z I")
		s.wantCounts(1, 0)
	},
	"from the session's state at its start": func(_ *testing.T, s *stage) {
		s.send("Q prepare old as select 1; declare held cursor with hold for select k from rivalry order by k")
		s.until("Z")
		s.send("Q show application_name; set application_name = later; deallocate old; prepare new as select 2; fetch held; close held; " + first + "; " + contested)
		s.conflict()
		s.expect("T", "D ", "C SHOW", "C SET", "C DEALLOCATE", "C PREPARE", "T", "D 1", "C FETCH 1", "C CLOSE CURSOR",
			"C UPDATE 8", "T", "D 101", "C UPDATE 1", "S application_name\x00later\x00", "Z I")
		s.wantCounts(1, 0)
	},
	"after a small COPY": func(_ *testing.T, s *stage) {
		s.send("Q copy rivalry from stdin; " + first + "; " + contested)
		s.until("G")
		s.send("d 10\t5", "d 11\t5", "c")
		s.conflict()
		s.expect("C COPY 2", "C UPDATE 10", "T", "D 101", "C UPDATE 1", "Z I")
		s.wantCounts(1, 0)
		s.watcher.Want("121", "select sum(n) from rivalry")
	},
	"after more input than is kept": func(_ *testing.T, s *stage) {
		s.send("P - select length($1)", "B - - "+strings.Repeat("x", 17<<20), "E -", "X "+first, "X "+contested, "S")
		s.conflict()
		s.expect("1", "2", "D 17825792", "C SELECT 1", "1", "2", "n", "C UPDATE 8", "1", "2", "T", restart, "Z I")
		s.wantCounts(0, 1)
	},
	"with no time for retries": func(_ *testing.T, s *stage) {
		s.send("Q set sluice.retry_timeout = 0", "Q "+first+"; "+contested)
		s.conflict()
		s.expect("C SET", "Z I", "C UPDATE 8", restart, "Z I")
		s.wantCounts(0, 1)
	},
	"after a reader's rows have waited": func(t *testing.T, s *stage) {
		// The second statement cannot end before the keeper does, so only the delay can send the row.
		keeper := connect(t, 1)
		s.watcher.Run("table gate")
		keeper.Run("begin; lock gate")
		s.send("Q reset statement_timeout", "Q select n from rivalry where k = 2; table gate; set local work_mem = 64; "+contested)
		s.until("D 0")
		keeper.Run("rollback")
		s.conflict()
		got := s.until("Z")
		if !strings.HasPrefix(got[len(got)-2], restart) {
			s.t.Fatalf("got %q", got)
		}
		s.wantCounts(0, 1)
	},
}

// atTheBuffer has results reach a limit, or pass it, ahead of the conflict. With one
// statement the limit is the buffer's size, and with more it is four times that.
func atTheBuffer(s *stage, statements, over int) {
	const buffer, framing = 64 << 10, len("D....nn....") + len("C....SELECT 1.")
	total := buffer
	if statements > 1 {
		total = 4*buffer - len("C....UPDATE 8.")
	}
	sql := "Q " + first
	for left := statements; left > 0; left-- {
		size := total / left
		if total -= size; left == 1 {
			size += over
		}
		sql += fmt.Sprintf("; select repeat('x', %d) from rivalry where k = 2", size-framing)
	}
	s.send("Q set sluice.result_buffer = '64kB'")
	s.until("Z")
	s.send(sql + "; " + contested)
	var got []string
	for range over * statements { // they leave while the rival still holds its row
		got = append(got, s.until("C SELECT 1")...)
	}
	s.conflict()
	got = append(got, s.until("Z")...)
	restarted := strings.HasPrefix(got[len(got)-2], restart)
	if restarted != (over > 0) || slices.Contains(got, "D 101") == restarted || slices.Contains(got[1:], "C UPDATE 8") {
		s.t.Fatalf("got %.40q", got)
	}
	s.wantCounts(1-over, over)
}

// Rows that left while a write still gathers would turn its silent retry into a 40001.
func TestRowsStayWhileAWriteOnlyReads(t *testing.T) {
	c := connect(t, 0)
	c.Run(`create table lingering (k int); select create_distributed_table('lingering', 'k'); insert into lingering values (1);
		create function linger(k int) returns int language plpgsql stable as 'begin perform pg_sleep(2); return k + 1; end'`)
	defer c.Run("drop table lingering; drop function linger")
	sent := time.Now()
	results := c.PgConn().Exec(t.Context(), "select 1; insert into lingering select linger(k) from lingering")
	results.NextResult()
	waited := time.Since(sent)
	if err := results.Close(); err != nil || waited < 2*time.Second {
		t.Errorf("the first result came after %v, and the batch gave %v", waited, err)
	}
}

func TestRowsStayWhileAWriteIsPrepared(t *testing.T) {
	c, holder := connect(t, 0), connect(t, 1)
	c.Run("create table undescribed (k int)")
	defer c.Run("drop table undescribed")
	for i, first := range []string{"select set_config('app.named', 1::bigint::text, false)", "select set_config('app.named', $1::bigint::text, false)", "select count(*) from pg_class"} {
		holder.Run("begin; lock undescribed")
		name, batch := fmt.Sprint("write", i), c.PgConn().StartPipeline(t.Context())
		var args [][]byte
		if strings.Contains(first, "$1") {
			args = [][]byte{[]byte("1")}
		}
		batch.SendQueryParams("begin", nil, nil, nil, nil)
		batch.SendQueryParams(first, args, nil, nil, nil)
		batch.SendPrepare(name, "insert into undescribed values (1) returning k as "+name, nil)
		batch.SendQueryPrepared(name, nil, nil, nil)
		batch.SendQueryParams("commit", nil, nil, nil, nil)
		sent, released := time.Now(), make(chan error)
		time.AfterFunc(2*time.Second, func() {
			_, err := holder.Try("commit")
			released <- err
		})
		synced := batch.Sync()
		_, read := batch.GetResults()
		waited := time.Since(sent)
		if err := errors.Join(synced, read, batch.Close(), <-released); err != nil || waited < 2*time.Second {
			t.Errorf("%s: the first result came after %v, and the batch gave %v", first, waited, err)
		}
	}
}
