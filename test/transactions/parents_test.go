package transactions

import (
	"fmt"
	"testing"
)

// A commit is acknowledged before its participants have made it visible, and a foreign key's check does not wait for a new row.
func TestAChildFindsTheParentThatWasJustCommitted(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_parents (id int, k int, PRIMARY KEY (id, k))")
	s.do("SELECT create_distributed_table('@t_parents', 'id')")
	s.do("CREATE TABLE @t_children (id int, k int)")
	s.do("SELECT create_distributed_table('@t_children', 'id')")
	s.do("ALTER TABLE @t_children ADD FOREIGN KEY (id, k) REFERENCES @t_parents")
	k := 0
	for _, child := range []string{"%s", "BEGIN; %s; COMMIT", "BEGIN ISOLATION LEVEL READ COMMITTED; %s; COMMIT"} {
		for i := 0; i < 100 && !t.Failed(); i++ {
			k++
			s.do(fmt.Sprintf("INSERT INTO @t_parents VALUES (@0, %d), (@1, %[1]d), (@2, %[1]d)", k))
			s.want(fmt.Sprintf(child, fmt.Sprintf("INSERT INTO @t_children VALUES (@%d, %d)", i%shards, k)), "", "")
		}
	}
}
