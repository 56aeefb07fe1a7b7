package transactions

import "testing"

func TestFirstLockThatWaitsForDDLRestartsNothing(t *testing.T) {
	s := setUp(t, withTurns).withSale()
	migration := s.another(1)
	for _, c := range [][2]string{{"TRUNCATE @t_plain", "ACCESS EXCLUSIVE"}, {"ALTER TABLE @t_plain ADD c int", "ACCESS SHARE"}} {
		migration.do("BEGIN;" + c[0])
		locked := start(func() { s.want("BEGIN; LOCK @t_plain IN "+c[1]+" MODE", "", "") })
		s.another(0).awaitBlocked()
		migration.do("COMMIT")
		locked()
		s.want("SELECT count(*) FROM @t_plain", "0", "")
		s.do("ROLLBACK")
	}
}

func TestCodeFailsIfItsLockCannotBeHadOnAnotherShard(t *testing.T) {
	s := setUp(t, withTurns).withSale().withRelations()
	const body = "'BEGIN LOCK @t_copied; END'"
	s.do("CREATE PROCEDURE @t_take() LANGUAGE plpgsql AS " + body + "; CREATE FUNCTION @t_get() RETURNS void LANGUAGE plpgsql AS " + body)
	s.another(1).do("BEGIN; UPDATE @t SET n = (SELECT count(*) FROM @t_copied) WHERE id = @1")
	s.do("BEGIN; SET LOCAL lock_timeout = '300ms'; UPDATE @t SET n = 5 WHERE id = @2; SAVEPOINT a")
	for _, call := range []string{"DO " + body, "CALL @t_take()", "SELECT @t_get()"} {
		s.want(call, "", "55P03")
		s.do("ROLLBACK TO a")
	}
	s.want("COMMIT;"+values, "0 0 5", "")
}

// On one PostgreSQL the insert would run only after the read, when the key is free.
func TestErrorDoesNotOvertakeAReadThatWaitsForALock(t *testing.T) {
	s := setUp(t, withTurns).withSale()
	seller := s.another(1)
	const batch = "TABLE @t_plain; INSERT INTO @t VALUES (@1, 1)"
	s.want(batch, "", "23505") // or the lock would already stop its description
	seller.do("BEGIN; LOCK @t_plain")
	s.do("BEGIN; SELECT FROM @t_sales")
	answered := start(func() { s.wantOrRestart(batch, "") })
	s.another(0).awaitBlocked()
	seller.do("DELETE FROM @t WHERE id = @1; COMMIT")
	answered()
}
