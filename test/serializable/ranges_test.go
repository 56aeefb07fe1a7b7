package serializable_test

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAShortRangeOfKeysConflictsOnlyWithWritesInIt(t *testing.T) {
	sessions := [2]testcluster.Session{cluster.Session(t, 0), cluster.Session(t, 1)}
	w := newWard(sessions[0])
	w.Run(w.sql("INSERT INTO :t (k, id) SELECT generate_series(2000, 2019), 1"))
	for id, c := range []struct {
		condition string
		// Each transaction reads the range, and inserts a row with this key.
		key, rows, commits int
	}{
		{"k BETWEEN 1995 AND 2004", 1994, 5, 2},
		{"k BETWEEN 1995 AND 2004", 2005, 5, 2},
		{"k BETWEEN 1995 AND 2004", 1995, 5, 1},
		{"k BETWEEN 1995 AND 2004", 2004, 5, 1},
		{"k > 2010 AND 2025 >= k", 2026, 9, 2},
		{"k > 2010 AND 2025 >= k", 2025, 9, 1},
		{"k >= 2009.6 AND k < 2012.4", 2012, 3, 1},
		{"k NOT BETWEEN 1 AND 2010", 3000, 9, 1},
		{"k BETWEEN 2000 AND 2001 OR k > 2018", 3000, 3, 1},
		{"k BETWEEN SYMMETRIC 2003 AND 2000", 2001, 4, 1},
		{"k BETWEEN 2000 AND 2999", 2500, 20, 1},
		{"k > 1999 AND id BETWEEN 1 AND 99", 3000, 20, 1},
	} {
		read := "SELECT count(*) FROM :t WHERE " + c.condition
		w.Run("BEGIN ISOLATION LEVEL SERIALIZABLE")
		w.Want(fmt.Sprint(c.rows), w.sql(read))
		w.Run("COMMIT")
		insert := func(id int) string { return fmt.Sprintf("INSERT INTO :t (k, id) VALUES (%d, %d)", c.key, id) }
		if got := w.race(sessions, "BEGIN ISOLATION LEVEL SERIALIZABLE", [2][]string{{read}, {read}}, [2]string{insert(10 + id), insert(50 + id)}); got != c.commits {
			t.Errorf("%s, with the key %d: %d committed, want %d", c.condition, c.key, got, c.commits)
		}
		w.Run(w.sql("DELETE FROM :t WHERE id >= 10"))
	}
}
