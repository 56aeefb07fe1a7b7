package transactions

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAVolatileFunctionSeesLaterCommitsOnlyAtReadCommitted(t *testing.T) {
	for _, c := range []struct{ begin, call, want string }{
		{"BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT @t_await(@1)", "t"},
		{"BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY", "SELECT @t_stable(@1)", "t"},
		{"SET default_transaction_isolation = 'read committed'", "SELECT @t_await(@1)", "t"},
		{"BEGIN; SELECT FROM @t", "SELECT @t_await(@1)", "f"},
	} {
		s := setUp(t, withTurns)
		s.do(`CREATE FUNCTION @t_await(k int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
				FOR i IN 1..200 LOOP
					IF (SELECT n > 0 FROM @t WHERE id = k) THEN RETURN true; END IF;
					PERFORM pg_sleep(0.01);
				END LOOP;
				RETURN false;
			END $$;
			CREATE FUNCTION @t_stable(k int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN @t_await(k); END'`)
		writer := s.another(1)
		writer.do("BEGIN;" + add(1, 1))
		s.do(c.begin)
		wait := start(func() { s.want(c.call, c.want, "") })
		writer.Run("SELECT pg_sleep(0.5)")
		writer.do("COMMIT")
		wait()
		s.do("ROLLBACK")
	}
}

func TestAVolatileFunctionInAnAggregateSeesLaterCommits(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE FUNCTION @t_await(k int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			FOR i IN 1..200 LOOP
				IF (SELECT n > 0 FROM @t WHERE id = k) THEN RETURN 1; END IF;
				PERFORM pg_sleep(0.01);
			END LOOP;
			RETURN 0;
		END $$; CREATE TABLE @t_plain AS SELECT id FROM @t`)
	await := func(query string) (rows string) {
		s.do("UPDATE @t SET n = 0")
		writer := s.another(1)
		writer.do("BEGIN; UPDATE @t SET n = 1")
		s.do(readCommitted)
		wait := start(func() { rows, _ = s.send(query) })
		writer.Run("SELECT pg_sleep(0.5)")
		writer.do("COMMIT")
		wait()
		s.do("ROLLBACK")
		return rows
	}
	for _, query := range []string{
		"SELECT min(@t_await(id)) FROM @t",
		"SELECT min(@t_await(@t.id)) FROM @t JOIN @t_plain USING (id)",
		"SELECT DISTINCT @t_await(@t.id) FROM @t JOIN @t_plain USING (id)",
		"SELECT min(id) / min(id) FROM @t_plain WHERE id <> 0 AND 1 = (SELECT min(@t_await(id)) FROM @t)",
	} {
		if got := await(query); got != "1" {
			t.Errorf("%s gave %q", query, got)
		}
	}
	s.do(`CREATE FUNCTION @t_spin(k int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
			WHILE clock_timestamp() < statement_timestamp() + '2 s' LOOP
				IF (SELECT n > 0 FROM @t WHERE id = k) THEN RETURN 1; END IF;
			END LOOP;
			RETURN 0;
		END $$`)
	testcluster.KnownBug(t, "volatile-function-after-gathering", await("SELECT max(@t_spin(@t.id)) FROM @t JOIN @t_plain USING (id)") == "0")
}

func TestAVolatileFunctionInACursor(t *testing.T) {
	s := setUp(t, withTurns).withCurrent(3)
	s.do(readCommitted + "DECLARE c CURSOR FOR SELECT @t_now(1)")
	s.another(1).do("UPDATE @t SET n = 1")
	s.want("FETCH c; COMMIT", "0", "") // a statement has one snapshot
	s.do("BEGIN; DECLARE c CURSOR FOR SELECT @t_now(1); UPDATE @t SET n = 2")
	s.want("FETCH c", "", "0A000")
}
