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

func TestAVolatileFunctionRunsWhenItsRowIsFetched(t *testing.T) {
	for _, c := range []struct{ query, want string }{
		{"SELECT @t_now(1)", "1"},
		{"SELECT @t_now(id), n FROM @t", "1|0 1|0 2|0 2|0 3|0"},
		{"SELECT @t_now(id) FROM @t LIMIT 3 OFFSET 1", "1 1 2"},
		{"SELECT id, n, @t_now(id) FROM @t ORDER BY id DESC", "5|0|1 4|0|1 3|0|2 2|0|2 1|0|3"},
		{"SELECT *, @t_now(id) FROM @t WHERE id > 1 ORDER BY id * 0.5 LIMIT 3 OFFSET 1", "3|0|1 4|0|1 5|0|2"},
		{"SELECT @t_now(id) FROM @t WHERE id IN (1, 2, 3, 4) ORDER BY n, id::text", "1 1 2 2"},
		{"SELECT @t_now(id) FROM @t WHERE id < 0 ORDER BY id", ""},
	} {
		for _, mode := range []struct {
			begin  string
			others bool
		}{{readCommitted, true}, {readCommitted, false}, {"BEGIN;", false}} {
			s := setUp(t, withTurns).withCurrent(5)
			writer := s
			if mode.others {
				writer = s.another(1)
			}
			s.do(mode.begin + "DECLARE c CURSOR FOR " + c.query)
			var got []string
			for range 4 {
				writer.do("UPDATE @t SET n = n + 1")
				got = append(got, strings.Fields(s.do("FETCH 2 FROM c"))...)
			}
			if s.do("COMMIT"); strings.Join(got, " ") != c.want {
				t.Errorf("%s %s gave %v, not %s", mode.begin, c.query, got, c.want)
			}
		}
	}
}

func TestAVolatileFunctionInAPortalWithARowLimit(t *testing.T) {
	s := setUp(t, withTurns).withCurrent(3)
	other, wire := s.another(1), s.PgConn().Frontend()
	s.do(readCommitted)
	wire.Send(&pgproto3.Parse{Query: s.names.Replace("SELECT @t_now(id) FROM @t WHERE id > $1 ORDER BY id")})
	wire.Send(&pgproto3.Bind{DestinationPortal: "p", Parameters: [][]byte{[]byte("0")}})
	var got []string
	for range 4 {
		wire.Send(&pgproto3.Execute{Portal: "p", MaxRows: 1})
		wire.Send(&pgproto3.Sync{})
		testcluster.Check(t, wire.Flush())
		for ready := false; !ready; {
			m, err := wire.Receive()
			testcluster.Check(t, err)
			switch m := m.(type) {
			case *pgproto3.DataRow:
				got = append(got, string(m.Values[0]))
			case *pgproto3.ErrorResponse:
				t.Fatal(m.Message)
			case *pgproto3.ReadyForQuery:
				ready = true
			}
		}
		other.do("UPDATE @t SET n = n + 1")
	}
	if s.do("COMMIT"); strings.Join(got, " ") != "0 1 2" {
		t.Errorf("the portal gave %v", got)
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
			s.want("SAVEPOINT s; UPDATE @t SET n = 1; FETCH c; ROLLBACK TO s; FETCH c", "1|2020-01-02 0|2020-01-02", "")
			s.want("DECLARE inner_one CURSOR FOR SELECT @t_now(id) FROM @t; FETCH inner_one; SELECT 1 / n FROM @t", "0", "22012")
			s.want("ROLLBACK TO s; RELEASE s; FETCH c", "0|2020-01-02", "")
			s.want("CLOSE c; SELECT count(*) FROM pg_cursors WHERE statement ~ '^DECLARE'; COMMIT", "0", "")
		}
	}
}
