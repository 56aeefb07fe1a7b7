package transactions

import "testing"

// The cursor runs on another backend than the DDL, which would wait for its lock.
func TestDDLOnTheTableOfAnOwnCursor(t *testing.T) {
	for _, ddl := range []string{"ALTER TABLE @t RENAME TO @t_old", "ALTER TABLE @t RENAME n TO m", "DROP TABLE @t_child"} {
		s := setUp(t, withTurns)
		s.do("CREATE TABLE @t_child (id int REFERENCES @t); SELECT create_distributed_table('@t_child', 'id')")
		s.do("BEGIN; DECLARE c CURSOR FOR SELECT repeat('x', 10000) FROM @t, generate_series(1, 2000); MOVE 1 IN c; " + ddl)
		s.Want("MOVE 5999", "MOVE ALL IN c")
		s.do("COMMIT")
	}
}

func TestBlockOnATableThatAnotherGatewayHasJustMadePlain(t *testing.T) {
	s := setUp(t, withTurns)
	other := s.another(1)
	other.do("TABLE @t")
	s.do("DROP TABLE @t; CREATE TABLE @t (n int)")
	other.do("DO $$BEGIN UPDATE @t SET n = 1; END$$")
}
