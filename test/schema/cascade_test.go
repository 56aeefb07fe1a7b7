package schema_test

import "testing"

func TestNoCascadeMovesAKeyOffItsShard(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE r (n int, code int GENERATED ALWAYS AS (n) STORED PRIMARY KEY)", "CREATE TABLE d (k int REFERENCES r ON UPDATE CASCADE)",
		"SELECT create_reference_table('r'), create_distributed_table('d', 'k')",
		"INSERT INTO r SELECT generate_series(1, 30)", "INSERT INTO d SELECT n FROM r")
	s.refuses("UPDATE r SET n = n + 100")
	s.placed("d", "k", 30)
}
