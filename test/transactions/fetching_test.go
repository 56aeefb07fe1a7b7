package transactions

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/test/testcluster"
)

// withCurrent gives @t the keys from 1 up, and a volatile function that reads a row's n again.
func (s *session) withCurrent(rows int) *session {
	s.do(fmt.Sprintf("DELETE FROM @t; INSERT INTO @t SELECT generate_series(1, %d), 0", rows))
	s.do("CREATE FUNCTION @t_now(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM @t WHERE id = k); END'")
	return s
}

// exchange sends messages and a Sync, which must all succeed.
func (s *session) exchange(t *testing.T, messages ...pgproto3.FrontendMessage) {
	t.Helper()
	wire := s.PgConn().Frontend()
	for _, m := range append(messages, &pgproto3.Sync{}) {
		wire.Send(m)
	}
	testcluster.Check(t, wire.Flush())
	for {
		m, err := wire.Receive()
		testcluster.Check(t, err)
		switch m := m.(type) {
		case *pgproto3.ErrorResponse:
			t.Fatal(m.Message)
		case *pgproto3.ReadyForQuery:
			return
		}
	}
}

// openPortal runs a query in the portal p, with a row limit.
func (s *session) openPortal(t *testing.T, query string, limit uint32) {
	t.Helper()
	s.exchange(t, &pgproto3.Parse{Query: s.names.Replace(query)}, &pgproto3.Bind{DestinationPortal: "p"}, &pgproto3.Execute{Portal: "p", MaxRows: limit})
}

func TestACursorTakesASettingOnce(t *testing.T) {
	s := setUp(t, withTurns).withCurrent(30)
	for _, condition := range []string{"(SELECT current_setting('app.x')::int)", "current_setting('app.x')::int ORDER BY n, id"} {
		raise := "BEGIN; SET LOCAL app.x = '10'; DECLARE c CURSOR FOR SELECT @t_now(id) FROM @t WHERE id <= " + condition + "; FETCH c; SET LOCAL app.x = '30';"
		s.want(raise+"FETCH ALL FROM c", "0", "0A000")
		s.do("ROLLBACK")
		if got := strings.Fields(s.do(raise + "SELECT FROM @t WHERE n < 0; SET LOCAL app.x = '10'; FETCH ALL FROM c; COMMIT")); len(got) != 10 {
			t.Errorf("%s gave %d rows", condition, len(got))
		}
	}
}

func TestIdleCursorsWithAVolatileFunctionStopNoWriter(t *testing.T) {
	s := setUp(t, withTurns).withCurrent(30)
	for range 100 {
		s.another(0).do("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY; DECLARE c CURSOR FOR SELECT @t_now(id) FROM @t; FETCH c")
	}
	s.do("BEGIN; UPDATE @t SET n = 1")
	s.do("COMMIT")
}

func TestAPortalIsClosedInAFailedSavepoint(t *testing.T) {
	s := setUp(t, withTurns).withCurrent(30)
	s.do("BEGIN")
	s.openPortal(t, "SELECT @t_now(id) FROM @t", 1)
	s.want("SAVEPOINT s; SELECT 1 / 0", "", "22012")
	s.exchange(t, &pgproto3.Close{ObjectType: 'P', Name: "p"})
	s.do("ROLLBACK TO s; TRUNCATE @t; COMMIT")
}

func TestACursorGoesOnAfterItsTransactionsUnrelatedDDL(t *testing.T) {
	s := setUp(t, withTurns).withCurrent(3)
	s.do("CREATE TABLE @t_p (id int PRIMARY KEY); CREATE FUNCTION @t_unused() RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE @t_p SET id = id + 1; END'")
	s.do("BEGIN; DECLARE c CURSOR FOR SELECT @t_now(id) FROM @t; FETCH c; CREATE TABLE @t_log (id int REFERENCES @t_p)")
	s.want("FETCH ALL FROM c; COMMIT", "0 0", "")
}

func TestAReadWithARowLimitLetsTheSnapshotMove(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_p (id int PRIMARY KEY, n int); INSERT INTO @t_p VALUES (1, 0)")
	s.do("CREATE FUNCTION @t_now(k int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM @t WHERE id = k); END'")
	s.do("BEGIN")
	s.openPortal(t, "SELECT @t_now(id) FROM @t WHERE id = @0", 100)
	const update = "UPDATE @t_p SET n = n + 1 WHERE id = 1"
	s.another(1).do(update)
	s.do(update)
	s.want("COMMIT; SELECT n FROM @t_p", "2", "")
}

func TestDDLOnATableThatItsTransactionsCursorReadsInAFunction(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("DELETE FROM @t; INSERT INTO @t SELECT generate_series(1, 30000), 0")
	s.do("CREATE TABLE @t_r (v int); SELECT create_reference_table('@t_r'); INSERT INTO @t_r VALUES (1)")
	s.do("CREATE FUNCTION @t_f(k int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT v FROM @t_r); END'")
	for _, ddl := range []string{"ALTER TABLE @t_r ADD z int", "TRUNCATE @t_r"} {
		s.do("BEGIN; DECLARE c CURSOR FOR SELECT @t_f(id), repeat('x', 1000) FROM @t; FETCH c")
		s.do(ddl)
		if rows := s.do("FETCH ALL FROM c; ROLLBACK"); strings.Count(rows, "x ") != 29998 {
			t.Errorf("rows are missing after %s", ddl)
		}
	}
}

func TestALongSortedCursorWithAVolatileFunction(t *testing.T) {
	const rows = 25000
	s := setUp(t, withTurns).withCurrent(rows)
	s.do("BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT id + @t_now(id) FROM @t ORDER BY id / 7, id")
	got := strings.Fields(s.do("FETCH 1 FROM c; FETCH 1700 FROM c; FETCH 12000 FROM c; COMMIT; FETCH ALL FROM c; CLOSE c"))
	for i := range rows {
		if len(got) != rows || got[i] != fmt.Sprint(i+1) {
			t.Fatalf("row %d of %d is wrong", i, len(got))
		}
	}
}

func TestACursorWithAVolatileFunctionGoesOnBesideOtherWork(t *testing.T) {
	for _, begin := range []string{readCommitted, "BEGIN;"} {
		for _, order := range []string{"", " ORDER BY id"} {
			s := setUp(t, withTurns).withCurrent(12)
			s.do(begin + "DECLARE c CURSOR FOR SELECT @t_now(id), date '2020-01-02' FROM @t" + order)
			s.want("FETCH c", "0|2020-01-02", "")
			if order == "" {
				s.do("CREATE TABLE @t_own (i int)")
			} else {
				s.another(1).do("CREATE TABLE @t_others (i int)")
			}
			s.want("FETCH c", "0|2020-01-02", "")
			s.want("SET LOCAL DateStyle = 'SQL, DMY'; FETCH c; SET LOCAL DateStyle = 'SQL, MDY'; FETCH c; SET LOCAL DateStyle = ISO", "0|02/01/2020 0|01/02/2020", "")
			s.want("SAVEPOINT s; FETCH c; ROLLBACK TO s; FETCH c", "0|2020-01-02 0|2020-01-02", "")
			s.want("DECLARE inner_one CURSOR FOR SELECT @t_now(id) FROM @t; FETCH inner_one; SELECT 1 / n FROM @t", "0", "22012")
			s.want("ROLLBACK TO s; RELEASE s; FETCH c", "0|2020-01-02", "")
			s.want("CLOSE c; SELECT count(*) FROM pg_cursors WHERE statement ~ '^DECLARE'; COMMIT", "0", "")
		}
	}
}
