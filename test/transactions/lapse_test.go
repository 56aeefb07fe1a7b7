package transactions

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// passReader has a buyer read a table and order on another shard, while a seller locks that table and counts the orders.
// The buyer commits before the step of the seller that has this number. It reports whether both have committed without the order being counted.
func (s *session) passReader(begin, read, lock string, before int) bool {
	buyer := s.another(1)
	s.do("DELETE FROM @t")
	buyer.do(begin + read)
	var counted string
	failed := false
	for i, step := range []string{begin + "SELECT FROM @t_other WHERE id = @2", lock, "SELECT FROM @t_other WHERE id = @2", "SELECT count(*) FROM @t", "INSERT INTO @t_other VALUES (@2); COMMIT", ""} {
		code := ""
		if i == before {
			_, code = buyer.send("INSERT INTO @t VALUES (@1, 1); COMMIT")
		}
		if code == "" && step != "" && !failed {
			var rows string
			if rows, code = s.send(step); i == 3 {
				counted = rows
			}
		}
		if code != "" && code != "40001" {
			s.T.Fatalf("%s: %s", step, code)
		}
		failed = failed || code != ""
	}
	buyer.send("ROLLBACK")
	s.send("ROLLBACK")
	return !failed && counted != "1"
}

func (s *session) withOther() *session {
	s.do(`CREATE TABLE @t_other (id int); SELECT create_distributed_table('@t_other', 'id'); INSERT INTO @t_sales VALUES (@0, true)`)
	return s
}

const readSale = "SELECT open FROM @t_sales WHERE id = @0"

// PostgreSQL makes the seller wait for the buyer, whose order it then counts.
func TestLockBehindAReaderThatWritesOnAnotherShard(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	for _, begin := range []string{"BEGIN;", readCommitted} {
		for before := 1; before <= 5; before++ {
			for _, c := range [][2]string{
				{readSale, "LOCK @t_sales"},
				{readSale, fmt.Sprintf("ALTER TABLE @t_sales ADD c%d_%d int", len(begin), before)},
				{"TABLE @t_plain", "LOCK @t_plain"},
			} {
				if s.passReader(begin, c[0], c[1], before) {
					t.Errorf("%s %s has missed a reader that committed before step %d", begin, c[1], before)
				}
			}
		}
	}
}

func TestReaderThatHasWaitedForALockCommits(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	buyer := s.another(1)
	buyer.do(readSale)
	s.do("BEGIN; LOCK @t_sales; SELECT FROM @t; INSERT INTO @t_other VALUES (@2)")
	read := start(func() { buyer.do(readCommitted + readSale) })
	s.another(0).awaitBlocked()
	s.do("COMMIT")
	read()
	buyer.want("UPDATE @t SET n = 1 WHERE id = @1; COMMIT", "", "")
}

// Claims do not tell partitions apart, nor which locks a rollback has freed. A read that has not waited for the lock does.
func TestReaderThatComesAfterALockDoesNotFailForIt(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	buyer := s.another(0)
	s.do(`CREATE TABLE @t_days (id int) PARTITION BY LIST (id); CREATE TABLE @t_old PARTITION OF @t_days FOR VALUES IN (1);
		CREATE TABLE @t_new PARTITION OF @t_days DEFAULT`)
	for _, begin := range []string{"BEGIN;", readCommitted} {
		for _, lock := range []string{"LOCK @t_old", "SAVEPOINT a; LOCK @t_sales; ROLLBACK TO a"} {
			s.do(begin + lock + "; SELECT FROM @t_other")
			buy := func() {
				buyer.do(begin + readSale + "; TABLE @t_new")
				buyer.do("INSERT INTO @t VALUES (@1 + 1000, 0); DELETE FROM @t WHERE id = @1 + 1000; COMMIT")
			}
			buy()
			s.do("SELECT FROM @t")
			buy()
			s.do("INSERT INTO @t_other VALUES (@2); COMMIT")
		}
	}
}

// The shard has let go of the table long before the client has the last rows.
func TestLockBehindAReaderThatIsStillFetching(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	buyer := s.another(0)
	for _, rows := range []int{600, 1000, 1500} {
		s.do("DELETE FROM @t")
		buyer.do(readCommitted + fmt.Sprintf("DECLARE c CURSOR FOR SELECT repeat('x', 200) FROM @t_sales, generate_series(1, %d) WHERE id = @0; MOVE 1 IN c", rows))
		closed := start(func() { s.do("BEGIN; LOCK @t_sales; SELECT FROM @t; INSERT INTO @t_other VALUES (@2); COMMIT") })
		done := make(chan struct{})
		go func() { closed(); close(done) }()
		for fetching := true; fetching; { // an idle session's cursor would be buffered
			select {
			case <-done:
				fetching = false
			case <-time.After(10 * time.Millisecond):
				buyer.do("MOVE 1 IN c")
			}
		}
		buyer.do("MOVE ALL IN c")
		buyer.want("INSERT INTO @t VALUES (@1, 1); COMMIT", "", "40001")
		buyer.do("ROLLBACK")
	}
}

func TestLockInAFunctionBehindAReader(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	s.do("CREATE FUNCTION @t_close() RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK @t_plain; END'")
	for _, begin := range bothLevels {
		for before := 1; before <= 5; before++ {
			if s.passReader(begin, "TABLE @t_plain", "SELECT @t_close()", before) {
				t.Errorf("%s the function has missed a reader that committed before step %d", begin, before)
			}
		}
	}
}

// The buyer's snapshot is older than the commit that its read has waited for.
func TestReaderBehindALockSeesItsHolder(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	buyer := s.another(1)
	const scan = "SELECT bool_and(open) FROM @t_sales"
	for _, begin := range []string{"BEGIN;", readCommitted} {
		for _, read := range []string{readSale, scan} {
			s.do("UPDATE @t_sales SET open = true")
			buyer.do(read)
			buyer.do(begin + "SELECT FROM @t_other WHERE id = @2")
			s.do("BEGIN; LOCK @t_sales; SELECT FROM @t; UPDATE @t_sales SET open = false")
			var open, code string
			id := buyer.ID()
			asked := start(func() { open, code = buyer.send(read) })
			s.another(0).AwaitBlocked(id)
			s.do("COMMIT")
			if asked(); open == "t" {
				_, code = buyer.send("UPDATE @t SET n = 1 WHERE id = @1; COMMIT")
			}
			if open != "f" && code != "40001" {
				t.Errorf("%s %s: it has bought from a closed sale: %q", begin, read, code)
			}
			buyer.do("ROLLBACK")
		}
	}
}

// buysBehindLock has a buyer write on every shard, and then read the sale while a seller locks a table,
// counts the orders and closes the sale. It reports whether the buyer could order all the same.
func (s *session) buysBehindLock(begin, locked, read string) bool {
	buyer := s.another(0) // another gateway's clock would lag, and so put the read before the lock
	s.do("UPDATE @t_sales SET open = true")
	buyer.do(begin + read + "; ROLLBACK")
	buyer.do(begin + "INSERT INTO @t_other SELECT generate_series(1, 20)")
	s.do(readCommitted + "LOCK " + locked + "; SELECT FROM @t; UPDATE @t_sales SET open = false")
	var open, code string
	id := buyer.ID()
	asked := start(func() { open, code = buyer.send(read) })
	s.another(0).AwaitBlocked(id)
	s.do("COMMIT")
	if asked(); open == "t" {
		_, code = buyer.send("UPDATE @t SET n = 1 WHERE id = @1; COMMIT")
	}
	buyer.do("ROLLBACK")
	return open != "f" && code != "40001"
}

func TestWriterThatReadsBehindALockMeetsItsHolder(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	s.do("INSERT INTO @t_plain DEFAULT VALUES; INSERT INTO @t_sales VALUES (@2, true)")
	for _, c := range [][3]string{
		{readCommitted, "@t_plain", "SELECT open FROM @t_plain, @t_sales WHERE @t_sales.id = @2"},
		{"BEGIN;", "@t_sales", "SELECT open FROM @t_sales WHERE id = @2"},
	} {
		s.do(c[2]) // or the lock would already stop its description
		if s.buysBehindLock(c[0], c[1], c[2]) {
			t.Errorf("%s %s: it has bought from a closed sale", c[0], c[2])
		}
	}
}

func TestClosedCursorBehindALock(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	const read = "DECLARE c CURSOR FOR SELECT open FROM @t_sales, generate_series(1, 1000000); FETCH c; CLOSE c"
	for _, begin := range bothLevels {
		if s.buysBehindLock(begin, "@t_sales", read) {
			t.Errorf("%s it has bought from a closed sale", begin)
		}
	}
}

// At REPEATABLE READ a read counts from its transaction's snapshot.
func TestALockFailsOnlyReadersWhoseSnapshotLacksIt(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	buyer := s.another(1)
	for _, c := range []struct{ begin, between, code string }{
		{"BEGIN;", "SELECT", ""},
		{"BEGIN;", "BEGIN; LOCK @t_sales; UPDATE @t_sales SET open = true; COMMIT", "40001"},
		{readCommitted, "BEGIN; LOCK @t_sales; UPDATE @t_sales SET open = true; COMMIT", ""},
	} {
		s.do("BEGIN; LOCK @t_sales; SELECT FROM @t; UPDATE @t_sales SET open = true; COMMIT")
		buyer.do(readSale)
		buyer.do(c.begin + "SELECT FROM @t_other WHERE id = @2")
		s.do(c.between)
		buyer.do(readSale)
		buyer.want("UPDATE @t SET n = 1 WHERE id = @1; COMMIT", "", c.code)
		buyer.send("ROLLBACK")
	}
}

// An advisory lock's statement may do anything, for all that its shard knows.
func TestReaderWithAnAdvisoryLockCommitsAfterALocker(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	reader := s.another(1)
	reader.do("BEGIN; SELECT pg_advisory_xact_lock(hashtext('@t')); SELECT FROM @t_other")
	s.do("BEGIN; LOCK @t_sales; UPDATE @t SET n = 1; COMMIT")
	reader.do("SELECT count(*) FROM @t_sales; COMMIT")
}

// ordersBehindLock sends batches, of which the first waits for a seller that locks a table,
// counts the orders and closes the sale. It returns how many orders there are afterwards.
func (s *session) ordersBehindLock(locked string, batches ...string) string {
	buyer := s.another(0)
	s.do("INSERT INTO @t_plain DEFAULT VALUES; INSERT INTO @t_sales VALUES (@1, true)")
	for _, batch := range batches { // or the lock would already stop its description
		buyer.do(batch)
	}
	s.do("DELETE FROM @t")
	s.do("BEGIN; LOCK " + locked + "; SELECT FROM @t; UPDATE @t_sales SET open = false")
	id := buyer.ID()
	bought := start(func() {
		for _, batch := range batches {
			if _, code := buyer.send(batch); code != "" && code != "40001" {
				s.T.Errorf("%s: %s", batch, code)
			}
		}
	})
	s.another(0).AwaitBlocked(id)
	s.do("COMMIT")
	bought()
	orders, _ := s.send("SELECT count(*) FROM @t")
	return orders
}

const orderIfOpen = "INSERT INTO @t SELECT id, 1 FROM @t_sales WHERE id = @1 AND open; COMMIT"

func TestWriteThatComesWithItsCommitMeetsALocker(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	s.do("DELETE FROM @t")
	if orders := s.ordersBehindLock("@t_sales", "BEGIN;"+orderIfOpen); orders != "0" {
		t.Errorf("the closed sale has %s orders", orders)
	}
}

func TestLaterStatementBehindALock(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	s.do("DELETE FROM @t")
	if orders := s.ordersBehindLock("@t_plain", "BEGIN; TABLE @t_plain", orderIfOpen); orders != "0" {
		t.Errorf("the closed sale has %s orders", orders)
	}
}

// The shards have forgotten the first commits after the buyers' snapshots, and one locker among them.
func TestALongTransactionMeetsOnlyLocksFromItsOwnTime(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	spared, passed := s.another(1), s.another(1)
	s.do("BEGIN; LOCK @t_sales; SELECT FROM @t; INSERT INTO @t_other VALUES (@0); COMMIT")
	spared.do("BEGIN; SELECT FROM @t_sales")
	passed.do("BEGIN; SELECT FROM @t_plain")
	s.do("BEGIN; LOCK @t_plain; INSERT INTO @t_other VALUES (@0); COMMIT")
	for range 90 {
		s.do(strings.Repeat("BEGIN; INSERT INTO @t_other VALUES (@0); COMMIT;", 100))
	}
	spared.do("SELECT count(*) FROM @t_sales")
	spared.do("INSERT INTO @t_other VALUES (@0); COMMIT")
	passed.want("INSERT INTO @t_other VALUES (@0); COMMIT", "", "40001")
}
