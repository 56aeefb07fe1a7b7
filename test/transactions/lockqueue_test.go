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
