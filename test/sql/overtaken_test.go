package sql_test

import (
	"slices"
	"testing"
)

// While the query waits, earlier rows come to qualify. It may take the first rows of the old state or of the new, but not some of each.
func TestFirstRowsAreThoseOfOneState(t *testing.T) {
	a, b := connect(t), connect(t)
	a.table("ranked", 8)
	for _, rest := range []string{"LIMIT 3", "LIMIT 2 OFFSET 1"} {
		query := "SELECT k FROM ranked WHERE n = 1 ORDER BY k " + rest
		a.Run("UPDATE ranked SET n = (k >= 5)::int")
		before := a.try(query)
		a.Run("BEGIN; UPDATE ranked SET n = 1 WHERE k IN (1, 2, 3, 6)")
		after := a.try(query)
		b.Run(readCommitted + "; SELECT 1")
		result := b.start(query + " FOR UPDATE")
		a.Run("COMMIT")
		if got := <-result; !slices.Contains([]string{before, after}, got) {
			t.Errorf("%s: got %s, want %s or %s", query, got, before, after)
		}
		b.Run("COMMIT")
	}
}

// A policy keeps more rows from being locked than a first list holds, and all of them tie.
func TestFirstRowsThatPolicyLetsLock(t *testing.T) {
	c := connect(t)
	c.table("policed", 100)
	c.RunEach("CREATE ROLE policed_clerk", "GRANT policed_clerk TO CURRENT_USER", "GRANT ALL ON policed TO policed_clerk",
		"ALTER TABLE policed ENABLE ROW LEVEL SECURITY", "CREATE POLICY seen ON policed FOR SELECT USING (true)",
		"CREATE POLICY locked ON policed FOR UPDATE USING (k % 40 = 0)", "SET ROLE policed_clerk", readCommitted)
	c.Want("40; 80", "SELECT k FROM policed ORDER BY k LIMIT 3 FOR UPDATE")
	c.Want("0; 0", "SELECT n FROM policed ORDER BY n LIMIT 2 FOR UPDATE")
	c.Run("COMMIT")
}

func TestVolatileWriteToReferenceTableWaitsForRow(t *testing.T) {
	a, b := connect(t), connect(t)
	a.halls("drawn")
	a.Run("BEGIN; UPDATE drawn SET n = 10 WHERE id = 1")
	b.Run(readCommitted + "; SELECT 1")
	result := b.start("UPDATE drawn SET n = n + 1 + (0 * random())::int WHERE id = 1 RETURNING n")
	a.Run("COMMIT")
	b.await(result, "11")
	b.Run("COMMIT")
	a.Want("11", "SELECT DISTINCT n FROM drawn_show JOIN drawn ON id = hall")
}
