package sql_test

import (
	"fmt"
	"strings"
	"testing"
)

// Flattened, each link of the chain would triple the expression.
func TestMaterializedWithIsNotFlattened(t *testing.T) {
	s := cluster.Session(t, 0)
	s.RunEach("CREATE TABLE chained (k int, v int)", "SELECT create_distributed_table('chained', 'k')", "INSERT INTO chained SELECT i, i FROM generate_series(1, 5) i")
	query := "WITH s0 AS MATERIALIZED (TABLE chained)"
	for i := range 5 {
		query += fmt.Sprintf(", s%d AS MATERIALIZED (SELECT k, CASE WHEN v > 0 THEN v + 1 ELSE v END AS v FROM s%d)", i+1, i)
	}
	s.Want("40", query+" SELECT sum(v) FROM s5")
	if n := strings.Count(s.Run("EXPLAIN VERBOSE "+query+" TABLE s5"), "CASE"); n > 20 {
		t.Errorf("the plan has the expression %d times", n)
	}
}
