package calls

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Code locks a table only when it comes to it, which may be after a call, and after DDL.
func TestResumedCodeMeetsDDL(t *testing.T) {
	s, worker, watcher := openBank(t, cluster), join(t, cluster, 1), join(t, cluster, 0)
	s.Run(`CREATE FUNCTION count_plain() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM plain); END'`)
	for _, c := range []struct{ level, ddl, work, check, want string }{
		{"read committed", "SELECT create_distributed_table('plain', 'id')", "DO $$ BEGIN PERFORM count(*) FROM accounts; UPDATE plain SET n = 1; END $$",
			"SELECT sum(n) FROM plain", "8"},
		{"repeatable read", "SELECT create_reference_table('plain')", "DO $$ BEGIN PERFORM count(*) FROM accounts; UPDATE plain SET n = 1; END $$",
			"SELECT sum(n) FROM plain JOIN accounts USING (id)", "8"},
		{"repeatable read", "ALTER TABLE plain ALTER n TYPE bigint", "SELECT total(), count_plain()", "", "800|8"},
	} {
		s.RunEach("DROP TABLE IF EXISTS plain", "CREATE TABLE plain (id int PRIMARY KEY, n int); INSERT INTO plain SELECT generate_series(0, 7), 0")
		worker.Run("SET default_transaction_isolation = '%s'", c.level)
		s.RunEach("BEGIN", c.ddl)
		pid := worker.Int("SELECT pg_backend_pid()")
		wait := worker.Start("%s", c.work)
		watcher.Await("t", "SELECT cardinality(pg_blocking_pids(%d)) > 0", pid)
		s.Run("COMMIT")
		got, err := wait()
		testcluster.Check(t, err)
		if c.check != "" {
			got = s.Run("%s", c.check)
		}
		if got != c.want {
			t.Errorf("beside %s: got %s, want %s", c.ddl, got, c.want)
		}
	}
}
