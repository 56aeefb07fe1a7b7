package sql_test

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/testcluster"
)

const readCommitted = "BEGIN ISOLATION LEVEL READ COMMITTED"

type client struct{ testcluster.Session }

func connect(t *testing.T) client { return client{cluster.Session(t, 0)} }

// try returns the answer, or the SQLSTATE.
func (c client) try(sql string) string {
	answer, err := c.Try(sql)
	if err != nil {
		return cmp.Or(testcluster.SQLState(err), err.Error())
	}
	return answer
}

// start returns once the statement is waiting for a lock.
func (c client) start(sql string) <-chan string {
	c.T.Helper()
	result, id := make(chan string, 1), c.ID()
	go func() { result <- c.try(sql) }()
	cluster.Session(c.T, 0).AwaitBlocked(id)
	return result
}

// table makes one with the rows (k, id, n) = (1, 1, 0) and so on.
func (c client) table(name string, rows int) {
	c.T.Helper()
	c.Want("CREATE TABLE", "CREATE TABLE "+name+" (k int, id int, n int)")
	c.Want("", "SELECT create_distributed_table('"+name+"', 'k')")
	c.Want(fmt.Sprint("INSERT 0 ", rows), fmt.Sprintf("INSERT INTO %s SELECT g, g, 0 FROM generate_series(1, %d) g", name, rows))
}

func TestWriterWaitsForMovedRow(t *testing.T) {
	mover, writer := connect(t), connect(t)
	mover.table("moved", 8)
	far := mover.try("SELECT min(g) FROM generate_series(3000, 3100) g WHERE sluice.shard_of(g) <> sluice.shard_of(2000)")
	for _, c := range []struct{ move, begin, write, want string }{
		{"k = k + 1000", "", "id = 1", "UPDATE 1"},
		{"k = 2000", "", "id = 1", "UPDATE 1"},
		{"k = k + 0", "", "k = 2000", "UPDATE 1"},
		{"k = k - 2000 + " + far, readCommitted, "id = 1", "40001"},
		{"k = 2000", readCommitted, "id = 1", "40001"},
		// The key stays, as when an ORM sets every column.
		{"k = 2000, n = n", readCommitted, "id = 1", "UPDATE 1"},
	} {
		mover.Want("UPDATE 1", "BEGIN; UPDATE moved SET "+c.move+" WHERE id = 1")
		if c.begin != "" {
			writer.Want("1", c.begin+"; SELECT 1")
		}
		result := writer.start("UPDATE moved SET n = n + 1 WHERE " + c.write)
		mover.Want("COMMIT", "COMMIT")
		if got := <-result; got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
		writer.try("COMMIT")
	}
	mover.Want("2000|4", "SELECT k, n FROM moved WHERE id = 1")
}

func TestLimitLocksNoMoreRows(t *testing.T) {
	for i, begin := range []string{"BEGIN", readCommitted} {
		a, b, name := connect(t), connect(t), fmt.Sprint("queue", i)
		a.table(name, 200)
		free := "SELECT count(*) FROM (SELECT FROM " + name + " FOR UPDATE SKIP LOCKED) s"
		a.Want("1; 2", begin+"; SELECT id FROM "+name+" ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED")
		b.Want("198", free)
		a.Want("150", "SELECT count(*) FROM (SELECT FROM "+name+" ORDER BY id LIMIT 150 FOR UPDATE) s")
		b.Want("151; 152; 153", begin+"; SELECT id FROM "+name+" ORDER BY id LIMIT 3 FOR UPDATE SKIP LOCKED")
		b.Want("47", "SELECT count(*) FROM (SELECT FROM "+name+" WHERE id > 153 LIMIT 100 FOR UPDATE SKIP LOCKED) s")
		b.Want("COMMIT", "COMMIT")
		a.Want("COMMIT", "COMMIT")
	}
}

func TestLimitFollowsUpdatedRow(t *testing.T) {
	a, b := connect(t), connect(t)
	a.table("followed", 20)
	for _, c := range []struct{ set, want string }{{"1", "1|1"}, {"9", "2|0"}} {
		a.Want("UPDATE 1", "BEGIN; UPDATE followed SET n = "+c.set+" WHERE id = 1")
		result := b.start(readCommitted + "; SELECT id, n FROM followed WHERE n < 5 ORDER BY id LIMIT 1 FOR UPDATE")
		a.Want("COMMIT", "COMMIT")
		if got := <-result; got != c.want {
			t.Errorf("after n = %s: got %s, want %s", c.set, got, c.want)
		}
		b.Want("COMMIT", "COMMIT")
	}
}

func TestWorkersTakeEachJobOnce(t *testing.T) {
	const jobs = 120
	c := connect(t)
	c.table("jobs", jobs)
	var workers sync.WaitGroup
	for range 6 {
		w := connect(t)
		workers.Go(func() {
			for got := "UPDATE 1"; got != "UPDATE 0"; w.try("COMMIT") {
				got = w.try(readCommitted + "; UPDATE jobs SET n = n + 1 WHERE id IN (SELECT id FROM jobs WHERE n = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)")
				if got != "UPDATE 1" && got != "UPDATE 0" {
					t.Error(got)
					return
				}
			}
		})
	}
	workers.Wait()
	c.Want("1|1", "SELECT min(n), max(n) FROM jobs")
}

// Each transaction of the writers adds one to a row of both tables, so their sums are equal in any one snapshot.
func TestStepsShareOneSnapshot(t *testing.T) {
	c := connect(t)
	for _, name := range []string{"debits", "credits", "checks"} {
		c.table(name, 8)
	}
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for i := 1; i <= 4; i++ {
		w := connect(t)
		writers.Go(func() {
			for ctx.Err() == nil {
				w.try(fmt.Sprintf("UPDATE debits SET n = n + 1 WHERE k = %d; UPDATE credits SET n = n + 1 WHERE k = %d", i, 9-i))
			}
		})
	}
	const differ = "(SELECT sum(n) FROM debits) <> (SELECT sum(n) FROM credits)"
	for round := range 150 {
		c.Want("UPDATE 1", fmt.Sprintf("%s; UPDATE checks SET n = n + 1 WHERE k = %d", readCommitted, round%8+1))
		c.Want("f", "SELECT "+differ)
		c.Want("UPDATE 0", "UPDATE checks SET n = 0 WHERE "+differ)
		c.Want("COMMIT", "COMMIT")
	}
	c.Want("t", "SELECT sum(n) > 0 FROM debits")
}

func TestStepThatHoldsCommitsLetsItsBlockerCommit(t *testing.T) {
	a, b := connect(t), connect(t)
	a.table("awaited", 8)
	a.table("marked", 8)
	a.Want("UPDATE 1", "BEGIN; UPDATE awaited SET n = 1 WHERE k = 1")
	b.Want("BEGIN", readCommitted)
	result := b.start("UPDATE marked SET n = 1 WHERE id IN (SELECT id FROM awaited FOR UPDATE)")
	a.Want("COMMIT", "COMMIT")
	if got := <-result; got != "UPDATE 8" {
		t.Errorf("the statement that waited gave %s", got)
	}
	b.Want("COMMIT", "COMMIT")
}

func TestCursorsLockWhatTheyFetch(t *testing.T) {
	c, other := connect(t), connect(t)
	c.table("fetched", 20)
	c.Run("INSERT INTO fetched SELECT 1, g, 0 FROM generate_series(21, 30) g")
	locked := func(want int) {
		t.Helper()
		other.Want(fmt.Sprint(30-want), "SELECT count(*) FROM (SELECT FROM fetched FOR UPDATE SKIP LOCKED) s")
	}
	for begin, all := range map[string]int{
		"BEGIN; DECLARE c CURSOR FOR SELECT * FROM fetched FOR UPDATE":                                                        30,
		"BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR SELECT * FROM fetched WHERE k = 1 ORDER BY id FOR UPDATE": 11,
	} {
		c.Run(begin)
		locked(0)
		c.RunEach("FETCH 2 c", "SELECT count(*) FROM fetched")
		locked(2)
		c.Want("MOVE 7", "MOVE 7 c")
		locked(9)
		c.Want(fmt.Sprint("MOVE ", all-9), "MOVE ALL c")
		locked(all)
		c.RunEach("TRUNCATE fetched", "ROLLBACK")
		other.Await("30", "SELECT count(*) FROM (SELECT FROM fetched FOR UPDATE SKIP LOCKED) s")
	}
	for _, sql := range []string{
		"DECLARE c CURSOR FOR SELECT * FROM fetched ORDER BY id FOR UPDATE", "WITH l AS (SELECT * FROM fetched FOR UPDATE) SELECT * FROM l LIMIT 2",
		"SELECT * FROM (SELECT * FROM fetched ORDER BY id LIMIT 9 FOR UPDATE) l LIMIT 2",
	} {
		c.Fails("0A000", "BEGIN; "+sql)
		c.Run("ROLLBACK")
	}
	c.Run("BEGIN; SELECT EXISTS (SELECT FROM fetched FOR UPDATE)")
	locked(1)
	c.Run("ROLLBACK")
}

func TestPortalsLockWhatTheyFetch(t *testing.T) {
	c, other := connect(t), connect(t)
	c.table("portioned", 20)
	portion := func(sql string, rows uint32) (got int, code string) {
		f := c.PgConn().Frontend()
		f.Send(&pgproto3.Parse{Query: sql})
		f.Send(&pgproto3.Bind{ResultFormatCodes: []int16{1}})
		f.Send(&pgproto3.Execute{MaxRows: rows})
		f.Send(&pgproto3.Sync{})
		testcluster.Check(t, f.Flush())
		for {
			m, err := c.PgConn().ReceiveMessage(t.Context())
			testcluster.Check(t, err)
			switch m := m.(type) {
			case *pgproto3.DataRow:
				got += len(m.Values[0]) / 4
			case *pgproto3.ErrorResponse:
				code = m.Code
			case *pgproto3.ReadyForQuery:
				return got, code
			}
		}
	}
	c.Run("BEGIN")
	if got, code := portion("SELECT id FROM portioned FOR UPDATE", 8); got != 8 || code != "" {
		t.Errorf("got %d rows and error %q", got, code)
	}
	other.Want("12", "SELECT count(*) FROM (SELECT FROM portioned FOR UPDATE SKIP LOCKED) s")
	if got, code := portion("SELECT id FROM portioned ORDER BY id FOR UPDATE", 20); got != 20 || code != "" {
		t.Errorf("got %d rows and error %q", got, code)
	}
	if _, code := portion("SELECT id FROM portioned ORDER BY id FOR UPDATE", 8); code != "0A000" {
		t.Errorf("got error %q", code)
	}
}
