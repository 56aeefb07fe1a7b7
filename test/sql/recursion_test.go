package sql_test

import (
	"strings"
	"testing"
)

func TestRecursionGathersOnlyTheRowsThatItReaches(t *testing.T) {
	s := cluster.Session(t, 0)
	s.RunEach("CREATE TABLE walked (id int PRIMARY KEY, parent int)", "SELECT create_distributed_table('walked', 'id')",
		"INSERT INTO walked SELECT g, nullif(g / 3, 0) FROM generate_series(1, 3000) g")
	defer s.Run("DROP TABLE walked")
	for _, level := range []string{"READ COMMITTED", "REPEATABLE READ"} {
		for query, rows := range map[string]string{
			"SELECT * FROM walked WHERE id = 2900 UNION ALL SELECT w.* FROM walked w JOIN r ON w.id = r.parent": "rows=7",
			"SELECT 200, 0 UNION ALL SELECT id, 0 FROM walked, r AS above (x, y) WHERE x = parent":              "rows=12",
		} {
			s.Run("BEGIN ISOLATION LEVEL " + level)
			plan := s.Run("EXPLAIN ANALYZE WITH RECURSIVE r AS (" + query + ") TABLE r")
			s.Run("COMMIT")
			if _, levels, _ := strings.Cut(plan, "level by level"); !strings.Contains(strings.Split(levels, ";")[0], rows) {
				t.Errorf("%s\nwant %s, got %s", query, rows, plan)
			}
		}
	}
}
