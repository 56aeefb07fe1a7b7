package schema_test

import (
	"fmt"
	"testing"
)

// Shard 0's node keeps a statement for each sequence's name, which must follow the name to another sequence.
func TestEveryShardDrawsFromASequenceOfAnyName(t *testing.T) {
	const name = `"x"" s; --%s$1'é"`
	s := begin(t)
	s.Run("CREATE TABLE t (k int, id int); SELECT create_distributed_table('t', 'k')")
	for _, first := range []int{1, 101} {
		s.Run("CREATE SEQUENCE n START %d MAXVALUE %d; ALTER TABLE t ALTER id SET DEFAULT nextval('n')", first, first+7)
		s.Run("ALTER SEQUENCE n RENAME TO %s", name)
		for k := range 8 {
			s.Want("t", "INSERT INTO t VALUES (%d) RETURNING id = %d", k, first+k)
		}
		for k := range 8 {
			s.Fails("2200H", fmt.Sprintf("INSERT INTO t VALUES (%d)", k))
		}
		s.Run("DROP SEQUENCE %s CASCADE", name)
	}
}
