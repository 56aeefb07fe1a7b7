package transactions

import "testing"

// The second transaction has the row's turn, and waits for the lock that the first took for its foreign key.
func TestATurnMakesNoDeadlockWherePostgreSQLHasNone(t *testing.T) {
	first := setUp(t, withTurns)
	second := first.another(1)
	first.do("CREATE TABLE @t_child (parent int REFERENCES @t); SELECT create_distributed_table('@t_child', 'parent')")
	for _, s := range []*session{first, second} {
		s.do("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT n FROM @t WHERE id = @1") // no silent retry can hide a restart
	}
	first.do("INSERT INTO @t_child VALUES (@0)")
	wait := start(func() { second.want("SELECT n FROM @t WHERE id = @0 FOR UPDATE; COMMIT", "1", "") })
	first.another(0).awaitBlocked()
	first.want("UPDATE @t SET n = 1 WHERE id = @0", "", "")
	first.do("COMMIT")
	wait()
}
