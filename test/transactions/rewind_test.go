package transactions

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The shard undoes a Request that waits for a table, and its SAVEPOINT with it.
func TestASavepointOutlastsAWaitForATable(t *testing.T) {
	s := setUp(t, withTurns).withSale()
	holder := s.another(1)
	const sql = "UPDATE @t_sales SET open = true WHERE id = @1"
	s.do(sql)
	for _, begin := range []string{"BEGIN;", readCommitted} {
		for timeout, code := range map[string]string{"lock_timeout": "55P03", "statement_timeout": "57014"} {
			holder.do("BEGIN; LOCK @t_sales IN SHARE MODE")
			s.do(begin + "UPDATE @t SET n = n + 1 WHERE id = @0")
			s.do("SAVEPOINT a; SET LOCAL " + timeout + " = '550ms'")
			s.want(sql, "", code)
			s.do("ROLLBACK TO a")
			holder.do("ROLLBACK")
			s.do("UPDATE @t SET n = n + 1 WHERE id = @1; COMMIT")
		}
	}
	s.want(values, "4 4 0", "")
}

func TestRollbackToASavepointUnderAShortTimeout(t *testing.T) {
	s := setUp(t, withTurns)
	holder := s.another(1)
	holder.do("BEGIN; UPDATE @t SET n = 5 WHERE id = @1")
	const sql = "UPDATE @t SET n = 7 WHERE id = @1"
	s.do("BEGIN; UPDATE @t SET n = 1 WHERE id = @0; SET LOCAL statement_timeout = '50ms'; SAVEPOINT a; SET LOCAL statement_timeout = 0")
	s.do("INSERT INTO @t SELECT generate_series(2001, 2012), 1")
	s.do("SET LOCAL statement_timeout = '50ms'")
	s.want(sql, "", "57014")
	s.do("ROLLBACK TO a")
	s.do("SET LOCAL statement_timeout = 0")
	s.do("COMMIT")
	holder.do("ROLLBACK")
	s.want("SELECT sum(n) FROM @t", "1", "")
}

func TestRollbackToASavepointBesideASlowCursor(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("BEGIN; UPDATE @t SET n = 1")
	s.do("DECLARE c CURSOR FOR SELECT repeat('x', 100000), pg_sleep(0.1) FROM @t, generate_series(1, 600) WHERE id = @1")
	s.do("MOVE 1 IN c")
	s.do("SAVEPOINT a; SET LOCAL statement_timeout = '10s'")
	s.do("ROLLBACK TO a")
	s.do("ROLLBACK")
}

// The first query after LOCK takes the snapshot on all shards, which no savepoint can undo in part.
func TestASavepointOutlastsACancelJustAfterLock(t *testing.T) {
	s := setUp(t, withTurns)
	for i := range 40 {
		s.do("BEGIN; LOCK @t IN SHARE MODE; SAVEPOINT a; LOCK @t IN ROW SHARE MODE")
		cancelled := start(func() {
			time.Sleep(time.Duration(i) * 50 * time.Microsecond)
			testcluster.Check(t, s.PgConn().CancelRequest(t.Context()))
		})
		s.send("SELECT pg_sleep(0.02), count(*) FROM @t")
		cancelled()
		s.do("ROLLBACK TO a")
		s.do("ROLLBACK")
	}
}

func TestStatementAfterAReleaseWaitsForAMigration(t *testing.T) {
	for _, described := range []bool{true, false} {
		setUp(t, withTurns).withSale().waitAfterRelease(described)
	}
}

func (s *session) waitAfterRelease(described bool) {
	migration := s.another(1)
	const sql = "UPDATE @t_sales SET open = true WHERE id = @1"
	first, want := "UPDATE @t SET n = 1", "1 1 1"
	if described { // two branches then begin inside savepoint b
		s.do(sql)
		first, want = first+" WHERE id = @1", "0 1 0"
	}
	s.do("INSERT INTO @t_sales VALUES (@1, false)")
	s.do(readCommitted + "SAVEPOINT a;" + first + "; RELEASE a")
	migration.do("BEGIN; ALTER TABLE @t_sales ADD c int")
	id := s.ID()
	updated := start(func() { s.want(sql, "", "") })
	s.another(1).AwaitBlocked(id)
	migration.do("COMMIT")
	updated()
	s.do("SAVEPOINT b; UPDATE @t SET n = 2; ROLLBACK TO b; COMMIT")
	s.want(values, want, "")
	s.want("SELECT open FROM @t_sales", "t", "")
}
