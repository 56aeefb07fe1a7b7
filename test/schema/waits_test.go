package schema_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// keyOn returns a key of the given shard.
func (s session) keyOn(shard int) int {
	return s.Int("SELECT min(g) FROM generate_series(1, 100) g WHERE sluice.shard_of(g) = %d", shard)
}

func TestDDLLetsATableHolderGoOnToOtherShards(t *testing.T) {
	s, migrator := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY, v int)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 100), 0")
	keys := []int{s.keyOn(0), s.keyOn(1), s.keyOn(2)}
	for round, ddl := range []string{"ALTER TABLE t ADD a int", "CREATE INDEX ON t (v)", "DO $$ BEGIN ALTER TABLE t ADD b int; END $$"} {
		s.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", fmt.Sprintf("UPDATE t SET v = v + 1 WHERE k = %d", keys[round]))
		migrator.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", "SELECT 1")
		id, done := migrator.ID(), migrator.Start(ddl)
		// The first wait may be the short one, in which the DDL still holds the other shards.
		for range 2 {
			open(t, 0).AwaitBlocked(id)
			s.Run("SELECT pg_sleep(0.2)")
		}
		for _, k := range keys {
			s.Want("UPDATE 1", "UPDATE t SET v = v + 1 WHERE k = %d", k)
		}
		s.Run("COMMIT")
		_, err := done()
		testcluster.Check(t, err)
		migrator.Run("COMMIT")
	}
	s.Want("12|0|0", "SELECT sum(v), count(a), count(b) FROM t")
	s.Want("2", "SELECT count(*) FROM pg_indexes WHERE schemaname = current_schema")

	s.RunEach("BEGIN", fmt.Sprintf("UPDATE t SET v = 0 WHERE k = %d", keys[2]))
	migrator.Run("SET lock_timeout = '100ms'")
	migrator.Fails("55P03", "ALTER TABLE t ADD c int")
	s.Run("COMMIT")
}

func TestARoleWithoutRightsCannotHoldUpDDL(t *testing.T) {
	// In a shared cluster, whatever another test grants to PUBLIC would be a right of this role too.
	own := testcluster.Start(t, testcluster.Options{})
	s := own.Session(t, 0)
	s.RunEach("CREATE ROLE bystander LOGIN PASSWORD 'p'", "CREATE TABLE t (k int)", "GRANT SELECT ON t TO bystander", "SET statement_timeout = '30s'")
	other := testcluster.Dial(t, dsn(t, own, 1, url.UserPassword("bystander", "p")))
	for sql, code := range map[string]string{
		"DROP TABLE IF EXISTS missing":                                "",
		"DROP FUNCTION IF EXISTS missing":                             "",
		"DROP TABLE t":                                                "42501",
		"TRUNCATE t":                                                  "42501",
		"GRANT SELECT ON t TO PUBLIC":                                 "0A000",
		"ALTER ROLE bystander SET work_mem = '1MB'":                   "0A000",
		"ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC":   "0A000",
		"DO $$ BEGIN IF false THEN CREATE TABLE x (); END IF; END $$": "42501",
		"CREATE TABLE IF NOT EXISTS t AS SELECT 1":                    "42501",
	} {
		other.Run("BEGIN")
		if _, err := other.Try(sql); testcluster.SQLState(err) != code {
			t.Errorf("%s: got %v, want %q", sql, err, code)
		}
		s.Run("COMMENT ON TABLE t IS 'changed'")
		other.Run("ROLLBACK")
	}
	other.Run("ALTER ROLE bystander PASSWORD 'q'")
}

func TestRefreshHoldsUpNeitherDDLNorReaders(t *testing.T) {
	s, other, old := begin(t), open(t, 1), open(t, 1)
	s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')", "CREATE TABLE plain (k int)",
		"CREATE MATERIALIZED VIEW spread AS SELECT count(*) AS n FROM t", "CREATE MATERIALIZED VIEW local AS SELECT count(*) AS n FROM plain",
		"CREATE UNIQUE INDEX ON spread (n)")
	const both = "SELECT * FROM spread, local"
	old.Want("0|0", "BEGIN; "+both)
	s.RunEach("INSERT INTO t SELECT generate_series(1, 9)", "INSERT INTO plain VALUES (1)")
	s.Fails("55000", "REFRESH MATERIALIZED VIEW CONCURRENTLY local")
	s.RunEach("BEGIN", "REFRESH MATERIALIZED VIEW CONCURRENTLY spread", "REFRESH MATERIALIZED VIEW local")
	s.Want("9|1", both)
	other.RunEach("SET statement_timeout = '30s'", "CREATE TABLE unrelated ()")
	other.Want("0|0", both)
	s.Run("COMMIT")
	other.Want("9|1", both)
	old.Want("0|0", both+"; COMMIT")
	s.Fails("42809", "DELETE FROM spread")
	s.RunEach("REFRESH MATERIALIZED VIEW spread WITH NO DATA", "REFRESH MATERIALIZED VIEW spread")
	other.Want("9|1", both)
}

func TestStatementsOutsideTransactionsHaveOutcomes(t *testing.T) {
	s, holder := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE t (k int)", "SELECT create_distributed_table('t', 'k')", "CREATE TABLE parts (k int PRIMARY KEY) PARTITION BY RANGE (k)")
	for _, sql := range []string{"CREATE INDEX CONCURRENTLY i ON t (k)", "CREATE INDEX CONCURRENTLY IF NOT EXISTS i ON t (k)", "REINDEX INDEX CONCURRENTLY i",
		"DROP INDEX CONCURRENTLY i", "VACUUM t", "VACUUM FULL t", "REINDEX TABLE parts", "CREATE UNIQUE INDEX CONCURRENTLY i ON t (k)"} {
		id := s.ID()
		s.Run(sql)
		if got := holder.Outcome(id); got != "committed" {
			t.Errorf("%s reads as %s", sql, got)
		}
	}

	holder.RunEach("BEGIN", fmt.Sprintf("INSERT INTO t VALUES (%d)", s.keyOn(1)))
	s.Run("SET statement_timeout = '1s'")
	id := s.ID()
	s.Fails("57014", "DROP INDEX CONCURRENTLY i")
	holder.Run("ROLLBACK")
	if got := holder.Outcome(id); got != "aborted" {
		t.Errorf("a drop that has changed nothing reads as %s", got)
	}
	s.Want("t", "RESET statement_timeout; SELECT indisvalid FROM pg_index WHERE indexrelid = 'i'::regclass")
	s.RunEach("DROP INDEX CONCURRENTLY i", "INSERT INTO t SELECT g FROM generate_series(1, 30) g, generate_series(1, 2)")
}

func TestARebuildThatWaitsForOtherDDLFailsPlainly(t *testing.T) {
	s, holder := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE t (k int PRIMARY KEY)", "SELECT create_distributed_table('t', 'k')", "INSERT INTO t SELECT generate_series(1, 9)")
	for setting, code := range map[string]string{"statement_timeout": "57014", "lock_timeout": "55P03"} {
		for _, sql := range []string{"VACUUM FULL t", "REINDEX TABLE t", "CLUSTER t USING t_pkey"} {
			holder.RunEach("BEGIN ISOLATION LEVEL READ COMMITTED", "CREATE TABLE unrelated ()")
			s.Run("SET %s = '500ms'", setting)
			id := s.ID()
			s.Fails(code, sql)
			s.Run("RESET %s", setting)
			holder.Run("ROLLBACK")
			if got := holder.Outcome(id); got != "aborted" {
				t.Errorf("%s has failed, and reads as %s", sql, got)
			}
			s.Want("9", "SELECT count(*) FROM t")
		}
	}
}

func TestAttachingMovesRowsBeforeCheckingThem(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE account (id int PRIMARY KEY)", "CREATE TABLE sale (account int REFERENCES account, month int) PARTITION BY LIST (month)",
		"SELECT create_distributed_table('account', 'id'), create_distributed_table('sale', 'account')", "INSERT INTO account SELECT generate_series(1, 12)",
		"CREATE TABLE may AS SELECT generate_series(1, 12) AS account, 5 AS month", "CREATE TABLE june AS SELECT generate_series(2, 13) AS account, 6 AS month")
	s.refuses("DO $$ BEGIN ALTER TABLE sale ATTACH PARTITION may FOR VALUES IN (5); END $$")
	s.Want("ALTER TABLE", "ALTER TABLE sale ATTACH PARTITION may FOR VALUES IN (5)")
	s.Fails("23503", "ALTER TABLE sale ATTACH PARTITION june FOR VALUES IN (6)")
	s.placed("sale", "account", 12)
	s.Want("12|0", "SELECT count(*), (SELECT count(*) FROM pg_seclabels WHERE objname ~ 'june') FROM june")
}

func TestLargeObjectsHaveRights(t *testing.T) {
	s := begin(t)
	s.RunEach("SELECT lo_create(424242)", "GRANT SELECT ON LARGE OBJECT 424242 TO PUBLIC", "COMMENT ON LARGE OBJECT 424242 IS 'kept'")
	s.Want("t|kept", "SELECT lomacl IS NOT NULL, obj_description(oid, 'pg_largeobject') FROM pg_largeobject_metadata WHERE oid = 424242")
	s.Run("SELECT lo_unlink(424242)")
}

// The update leaves a row version that only the old snapshot sees, and that the new index lacks.
func TestANewIndexLeavesAnOpenReaderAlone(t *testing.T) {
	s, old := begin(t), open(t, 1)
	k := s.keyOn(1)
	s.RunEach("CREATE TABLE t (k int, c int) WITH (fillfactor = 50)", "SELECT create_distributed_table('t', 'k')",
		fmt.Sprintf("INSERT INTO t SELECT %d, generate_series(1, 5000)", k), "ANALYZE t")
	read := fmt.Sprintf("SELECT count(*) FROM t WHERE k = %d AND c = 1", k)
	old.Want("1", "BEGIN READ ONLY; "+read)
	s.RunEach("UPDATE t SET c = -1 WHERE c = 1", "CREATE INDEX ON t (c)")
	for range 8 {
		s.Want("0", "BEGIN; "+read+"; COMMIT")
	}
	old.Want("1", read)
	old.Want("1", "SELECT count(*) FROM t WHERE c = 1; COMMIT")
}

// Each migration waits for a writer, whose row it must then find. Some have an older snapshot, which may restart them.
func TestDDLMissesNoRowCommittedWhileItWaited(t *testing.T) {
	s, migrator := begin(t), open(t, 1)
	const distribute, copies = "SELECT create_distributed_table('t', 'k')", "SELECT create_reference_table('t')"
	for _, c := range []struct{ place, migrate, check, want, code string }{
		{distribute, "ALTER TABLE t ADD w int; UPDATE t SET w = v; ALTER TABLE t DROP v", "SELECT count(w) FROM t", "20", ""},
		{distribute, "ALTER TABLE t RENAME TO u; CREATE TABLE t AS TABLE u; DROP TABLE u", "SELECT count(*) FROM t", "20", ""},
		{distribute, "ALTER TABLE t ADD id serial", "SELECT count(DISTINCT id) FROM t", "20", ""},
		{distribute, "ALTER TABLE t ADD CHECK (v < 20)", "SELECT count(*) FROM t", "20", "23514"},
		{"SELECT", distribute, "SELECT count(*) FROM t JOIN probe USING (k)", "20", ""},
		{"SELECT", copies, "SELECT count(*) FROM t JOIN probe USING (k)", "20", ""},
		{copies, "ALTER TABLE t ADD r float8 DEFAULT random()", "SELECT count(DISTINCT r) FROM t, probe", "20", ""},
	} {
		for _, start := range []string{"BEGIN", "BEGIN; SELECT count(*) FROM probe"} {
			s.RunEach("DROP TABLE IF EXISTS t, probe", "CREATE TABLE t (k int, v int)", c.place, "INSERT INTO t SELECT g, g FROM generate_series(1, 10) g",
				"CREATE TABLE probe AS SELECT generate_series(1, 20) AS k", "SELECT create_distributed_table('probe', 'k')",
				"BEGIN", "INSERT INTO t SELECT g, g FROM generate_series(11, 20) g")
			migrator.Run(start)
			id, done := migrator.ID(), migrator.Start(c.migrate+"; COMMIT")
			open(t, 0).AwaitBlocked(id)
			s.Run("COMMIT")
			_, err := done()
			migrator.Run("ROLLBACK")
			if code := testcluster.SQLState(err); code == "40001" && start != "BEGIN" {
				continue
			} else if code != c.code {
				t.Errorf("%s; %s: got %v", start, c.migrate, err)
			} else {
				s.Want(c.want, c.check)
			}
		}
	}
}

func TestCopyTakesNoTimeFromShardsClocks(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE t (k int, note text, at timestamptz)", "SELECT create_distributed_table('t', 'k')")
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader("1\tnow\t2020-01-01\n"), "COPY t FROM STDIN")
	testcluster.Check(t, err)
	_, err = s.PgConn().CopyFrom(t.Context(), strings.NewReader("1\ta\tnow\n2\tb\tnow\n"), "COPY t FROM STDIN")
	testcluster.WantError(t, err, "0A000")
	s.Want("1", "SELECT count(*) FROM t")
}
