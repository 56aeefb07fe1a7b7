package transactions

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

// firstRow executes a query with a row limit of one, and returns its SQLSTATE.
func (s *session) firstRow(sql string) (code string) {
	wire := s.PgConn().Frontend()
	wire.Send(&pgproto3.Parse{Query: s.names.Replace(sql)})
	wire.Send(&pgproto3.Bind{})
	wire.Send(&pgproto3.Execute{MaxRows: 1})
	wire.Send(&pgproto3.Sync{})
	if err := wire.Flush(); err != nil {
		s.T.Fatal(err)
	}
	for {
		m, err := wire.Receive()
		if err != nil {
			s.T.Fatal(err)
		}
		switch m := m.(type) {
		case *pgproto3.ErrorResponse:
			code = m.Code
		case *pgproto3.ReadyForQuery:
			return code
		}
	}
}

func TestARowLimitOnASortedFunctionThatMakesASetting(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_jobs (id int); CREATE TABLE @t_claims (id int); INSERT INTO @t_jobs VALUES (1), (2), (3);
		CREATE FUNCTION @t_claim(i int) RETURNS int LANGUAGE plpgsql AS $$BEGIN
			PERFORM set_config('app.actor', 'worker', true); INSERT INTO @t_claims VALUES (i); RETURN i; END$$`)
	code := s.firstRow("SELECT @t_claim(id) FROM @t_jobs ORDER BY 1")
	s.do("DROP FUNCTION @t_claim")
	if code != "" {
		t.Errorf("got %s", code)
	}
	s.want("SELECT count(*), current_setting('app.actor', true) FROM @t_claims", "3|", "")
}

func TestCodeThatWritesNothingOnceABlockHasBecomeReadOnly(t *testing.T) {
	s := setUp(t, withTurns)
	for _, sql := range []string{"DO 'BEGIN PERFORM 1; END'", "LOCK TABLE @t IN ACCESS SHARE MODE"} {
		s.RunEach("BEGIN", "SET TRANSACTION READ ONLY")
		s.want(sql, "", "")
		s.RunEach("ROLLBACK", "BEGIN", "SAVEPOINT a", "SET TRANSACTION READ ONLY")
		s.want(sql, "", "")
		s.do("COMMIT")
	}
}
