package schema_test

import (
	"fmt"
	"testing"
)

// The DDL goes through another gateway, so the batch is planned for an old schema.
func TestALastStatementThatComesWithItsCommitAfterDDL(t *testing.T) {
	s, other := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE t (k int, n int)", "SELECT create_distributed_table('t', 'k')")
	n := 0
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED", "SERIALIZABLE"} {
		for _, ddl := range []string{"CREATE VIEW unrelated AS SELECT 1", "DROP VIEW unrelated"} {
			n++
			insert := fmt.Sprintf("INSERT INTO t VALUES (1, %d)", n)
			s.RunEach(insert, "BEGIN ISOLATION LEVEL "+level, insert)
			other.Run(ddl)
			s.Run("%s; COMMIT", insert)
			other.Want("3", "SELECT count(*) FROM t WHERE n = %d", n)
		}
	}
}

func withPartition(t *testing.T) (s, other session) {
	s = begin(t)
	s.RunEach("CREATE TABLE busy (k int); CREATE TABLE t (k int, day int) PARTITION BY LIST (day)",
		"SELECT create_distributed_table('t', 'k'), create_distributed_table('busy', 'k')",
		"CREATE TABLE first_day PARTITION OF t FOR VALUES IN (1)", "INSERT INTO t VALUES (1, 1)")
	return s, open(t, 0)
}

func TestAnOldSnapshotOfATableThatHasGainedAPartition(t *testing.T) {
	s, other := withPartition(t)
	s.RunEach("BEGIN", "TABLE busy")
	other.RunEach("CREATE TABLE gained_day PARTITION OF t FOR VALUES IN (2)")
	s.RunEach("INSERT INTO t SELECT k, 1 + k % 2 FROM generate_series(1, 20) k", "COMMIT", "BEGIN", "TABLE busy")
	other.RunEach("INSERT INTO busy VALUES (1)", "CREATE TABLE later_day PARTITION OF t FOR VALUES IN (3)", "INSERT INTO t VALUES (1, 3)")
	s.Want("21", "SELECT count(*) FROM t")
	s.Run("COMMIT")
}

// The snapshot's row is in the default partition, which the query no longer searches.
func TestAnOldSnapshotOfRowsThatHaveLeftTheDefaultPartition(t *testing.T) {
	s, other := withPartition(t)
	s.RunEach("CREATE TABLE other_days PARTITION OF t DEFAULT", "INSERT INTO t VALUES (1, 2)", "BEGIN", "TABLE busy")
	other.RunEach("INSERT INTO busy VALUES (1)", "DELETE FROM other_days", "CREATE TABLE emptied_day PARTITION OF t FOR VALUES IN (2)")
	s.Fails("40001", "SELECT count(*) FROM t WHERE day = 2")
	s.Run("ROLLBACK")
}

func TestALockBesideAWriteThatLeavesItsForeignKeyAlone(t *testing.T) {
	s, other := begin(t), open(t, 0)
	s.RunEach("CREATE TABLE busy (k int)", "CREATE TABLE parents (k int, id int PRIMARY KEY, n int)",
		"CREATE TABLE children (k int, parent int REFERENCES parents ON UPDATE CASCADE)", "CREATE TABLE wards (k int, parent int REFERENCES parents)")
	for _, table := range []string{"busy", "parents", "children", "wards"} {
		s.Run("SELECT create_distributed_table('%s', 'k')", table)
	}
	for _, pair := range [][2]string{
		{"UPDATE parents SET n = n + 1 WHERE id = 1", "LOCK children, wards IN EXCLUSIVE MODE"},
		{"DELETE FROM wards", "LOCK parents IN EXCLUSIVE MODE"},
	} {
		for first := range pair {
			s.RunEach("INSERT INTO parents VALUES (1, 1, 0) ON CONFLICT DO NOTHING", "INSERT INTO children VALUES (2, 1)", "INSERT INTO wards VALUES (3, 1)")
			s.RunEach("BEGIN", "TABLE busy")
			other.RunEach("BEGIN", pair[first], "INSERT INTO busy VALUES (1)", "COMMIT")
			s.RunEach(pair[1-first], "TABLE busy", "COMMIT")
		}
	}
}

func TestAChangeOfColumnsPassesALockOnAViewsOtherTable(t *testing.T) {
	s, locker := withOrders(t)
	s.RunEach("CREATE TABLE prices (k int, price int)", "SELECT create_distributed_table('prices', 'k')", "INSERT INTO prices SELECT k, 2 FROM t",
		"CREATE VIEW turnover AS SELECT sum(p.price) FROM t JOIN prices p ON p.k = t.k WHERE EXISTS (SELECT FROM t other WHERE other.k = 21 - t.k)")
	locker.Run("BEGIN; LOCK prices")
	s.RunEach("SET lock_timeout = '30s'", "ALTER TABLE t ADD price int", "ALTER TABLE t DROP v")
	locker.Run("COMMIT")
	s.Want("40", "TABLE turnover")
}
