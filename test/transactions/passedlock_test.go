package transactions

import (
	"fmt"
	"strings"
	"testing"
)

var bothLevels = []string{"BEGIN;", readCommitted}

// withRelations adds a relation of every kind, and functions that lock.
func (s *session) withRelations() *session {
	s.do(`CREATE VIEW @t_view AS TABLE @t_sales; CREATE MATERIALIZED VIEW @t_report AS SELECT 1 AS id; CREATE UNIQUE INDEX ON @t_report (id);
		CREATE TABLE @t_spare (id int); CREATE TABLE @t_copied (id int); SELECT create_reference_table('@t_copied');
		CREATE TABLE @t_days (id int) PARTITION BY LIST (id); CREATE TABLE @t_old PARTITION OF @t_days FOR VALUES IN (1);
		CREATE TABLE @t_new PARTITION OF @t_days FOR VALUES IN (2);
		CREATE FUNCTION @t_lock(really bool) RETURNS void LANGUAGE plpgsql AS 'BEGIN IF really THEN LOCK @t_plain; END IF; END';
		CREATE FUNCTION @t_count() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM @t_plain';
		CREATE FUNCTION @t_peek(really bool) RETURNS void LANGUAGE plpgsql STABLE AS 'BEGIN IF really THEN PERFORM FROM @t_plain; END IF; END';
		CREATE TABLE @t_parts (id int) PARTITION BY LIST (id); CREATE TABLE @t_part PARTITION OF @t_parts DEFAULT; SELECT create_distributed_table('@t_parts', 'id');
		CREATE PROCEDURE @t_empty() LANGUAGE plpgsql AS 'BEGIN TRUNCATE @t_old; END'`)
	return s
}

// orderAcross has a buyer read, another session run a job, and the buyer then order on shard 1. It wants that SQLSTATE of the commit.
func (s *session) orderAcross(want string, cases [][3]string) {
	buyer := s.another(1)
	for _, begin := range bothLevels {
		for _, c := range cases {
			read, job, undo := c[0], c[1], c[2]
			buyer.do(begin + read)
			s.do(job)
			if _, code := buyer.send("INSERT INTO @t_other VALUES (@1); COMMIT"); code != want {
				s.T.Errorf("%s %s, across %s: got %q", begin, read, job, code)
			}
			buyer.send("ROLLBACK")
			s.do(undo + ";SELECT")
		}
	}
}

func TestWriterRestartsIfATableThatItReadWasLocked(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther().withRelations()
	s.orderAcross("40001", [][3]string{
		{readSale, "BEGIN; LOCK @t_sales; COMMIT"},
		{readSale, "BEGIN; LOCK @t_sales; ROLLBACK"},
		{readSale, "BEGIN; LOCK @t_sales", "COMMIT"},
		{readSale, "BEGIN; LOCK @t_sales; SELECT FROM @t_other; INSERT INTO @t_other VALUES (@2); COMMIT"},
		{readSale, "BEGIN; LOCK @t_view; COMMIT"},
		{"SAVEPOINT a;" + readSale + "; ROLLBACK TO a", "BEGIN; LOCK @t_sales; COMMIT"},
		{"TABLE @t_view", "BEGIN; LOCK @t_sales; COMMIT"},
		{"COPY @t_sales TO STDOUT", "BEGIN; LOCK @t_sales; COMMIT"},
		{"DECLARE c CURSOR FOR SELECT FROM @t_sales, generate_series(1, 100000) WHERE id = @0; FETCH c; CLOSE c", "BEGIN; LOCK @t_sales; COMMIT"},
		{readSale, "BEGIN; ALTER TABLE @t_sales ADD c int; SELECT FROM @t_other; COMMIT", "ALTER TABLE @t_sales DROP c"},
		{readSale, "BEGIN; UPDATE @t_sales SET open = true; ALTER TABLE @t_sales ADD c int; COMMIT", "ALTER TABLE @t_sales DROP c"},
		{"TABLE @t_view", "BEGIN; CREATE OR REPLACE VIEW @t_view AS SELECT id, open FROM @t_sales; SELECT FROM @t_other; COMMIT"},
		{"TABLE @t_plain", "BEGIN; ALTER TABLE @t_plain RENAME TO @t_renamed; COMMIT; BEGIN; LOCK @t_renamed; COMMIT", "ALTER TABLE @t_renamed RENAME TO @t_plain"},
		{"TABLE @t_plain", "TRUNCATE @t_plain"},
		{"TABLE @t_spare", "ALTER TABLE @t_spare ALTER id TYPE bigint", "ALTER TABLE @t_spare ALTER id TYPE int"},
		{"TABLE @t_spare", "DROP TABLE @t_spare", "CREATE TABLE @t_spare (id int)"},
		{"TABLE @t_days", "BEGIN; LOCK @t_old; COMMIT"},
		{"TABLE @t_old", "BEGIN; LOCK @t_days; COMMIT"},
		{"TABLE @t_days", "ALTER TABLE @t_days DETACH PARTITION @t_old", "ALTER TABLE @t_days ATTACH PARTITION @t_old FOR VALUES IN (1)"},
		{"TABLE @t_report", "REFRESH MATERIALIZED VIEW @t_report"},
		{"TABLE @t_report", "BEGIN; REFRESH MATERIALIZED VIEW @t_report", "COMMIT"},
		{"SELECT @t_count()", "SELECT @t_lock(true)"},
		{"TABLE @t_plain", "BEGIN; SELECT @t_lock(true)", "COMMIT"},
		{"TABLE @t_days", "CALL @t_empty()"},
		{"SELECT FROM @t_days WHERE id = 1", "TRUNCATE @t_old"},
		{"SELECT FROM @t_parts WHERE id = @2", "TRUNCATE @t_part"},
		{"SELECT @t_peek(true)", "TRUNCATE @t_plain"},
		{"SELECT FROM @t_copied, @t WHERE @t.id = @2", "DO 'BEGIN LOCK @t_copied; END'"},
	})
	s.want("SELECT count(*) FROM @t_other WHERE id = @1", "0", "")
}

func TestWriterCommitsAcrossLocksThatDoNotCount(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther().withRelations()
	s.orderAcross("", [][3]string{
		{readSale, "BEGIN; LOCK @t_other; SELECT FROM @t; INSERT INTO @t_other VALUES (@2); COMMIT"},
		{readSale, "BEGIN; LOCK @t_sales IN EXCLUSIVE MODE; SELECT FROM @t_other; INSERT INTO @t_other VALUES (@2); COMMIT"},
		{readSale, "ALTER TABLE @t_sales ADD c int", "ALTER TABLE @t_sales DROP c"},
		{readSale, "BEGIN; ALTER TABLE @t_sales ADD c int; SELECT count(*) FROM pg_class; CREATE INDEX ON @t_sales (c)", "ROLLBACK"},
		{readSale, "DO $$BEGIN EXECUTE 'ALTER TABLE @t_sales ADD c int'; END$$", "ALTER TABLE @t_sales DROP c"},
		{readSale, "ANALYZE @t_sales"},
		{readSale, "TRUNCATE @t_plain"},
		{readSale, "SELECT @t_lock(true)"},
		{readSale + "; LOCK @t_sales", "SELECT"},
		{"TABLE @t_plain; SELECT @t_lock(true)", "SELECT"},
		{"TABLE @t_plain", "SELECT @t_lock(false)"},
		{"SELECT pg_advisory_xact_lock(hashtext('@t')), @t_count()", "BEGIN; LOCK @t_sales; COMMIT"},
		{"TABLE @t_view", "CREATE OR REPLACE VIEW @t_view AS SELECT id, open FROM @t_sales"},
		{"TABLE @t_new", "BEGIN; LOCK @t_old; COMMIT"},
		{"TABLE @t_new", "BEGIN; LOCK ONLY @t_days; COMMIT"},
		{"TABLE @t_new", "CALL @t_empty()"},
		{"SELECT FROM @t_days WHERE id = 2", "TRUNCATE @t_old"},
		{"UPDATE @t_days SET id = id WHERE id = 2", "TRUNCATE @t_old"},
		{"SELECT @t_peek(false)", "TRUNCATE @t_plain"},
		{"TABLE @t_report", "REFRESH MATERIALIZED VIEW CONCURRENTLY @t_report"},
	})
}

// Claims have one bit for every 61st OID, so some of these tables share the sale's.
// The lock comes after the buyer's snapshot, and has ended before its read.
func TestWriterThatReadsAfterALockCommitsIfItsSnapshotCanPassIt(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("CREATE TABLE @t_sale (open bool); INSERT INTO @t_sale VALUES (true); CREATE TABLE @t_log (n int)")
	const read, write = "TABLE @t_sale;", "UPDATE @t SET n = n + 1 WHERE id = @1;"
	buyer := s.another(1)
	for job, want := range map[string]string{
		"BEGIN; LOCK @t_sale; COMMIT":                                  "",
		"BEGIN; LOCK @t_sale; ROLLBACK":                                "",
		"BEGIN; LOCK @t_sale; INSERT INTO @t_log VALUES (1); COMMIT":   "",
		"BEGIN; LOCK @t_sale; UPDATE @t_sale SET open = false; COMMIT": "40001",
	} {
		for _, batches := range [][]string{{read, write, "COMMIT"}, {write, read, "COMMIT"}, {read, write + "COMMIT"}, {write, read + "COMMIT"}, {read, "COMMIT"}} {
			buyer.do("BEGIN; SELECT FROM @t WHERE id = @2")
			s.do(job)
			var code string
			for _, sql := range batches {
				if code == "" {
					_, code = buyer.send(sql)
				}
			}
			if onlyReads := !strings.Contains(strings.Join(batches, ""), write); onlyReads && code != "" || !onlyReads && code != want {
				t.Errorf("%q after %s: got %q", batches, job, code)
			}
			buyer.send("ROLLBACK")
		}
	}
}

func TestLocksOnOtherTablesRestartNobody(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	var names []string
	for i := range 122 {
		names = append(names, fmt.Sprintf("@t_many.t%d", i))
	}
	s.do("CREATE SCHEMA @t_many CREATE TABLE " + strings.Join(names, " () CREATE TABLE ") + " ()")
	defer s.do("DROP SCHEMA @t_many CASCADE")
	if s.int("SELECT count(*) FROM pg_class WHERE relnamespace = '@t_many'::regnamespace AND oid::bigint % 61 = '@t_sales'::regclass::oid::bigint % 61") == 0 {
		t.Fatal("no table shares the bit")
	}
	s.orderAcross("", [][3]string{{readSale, "BEGIN; LOCK " + strings.Join(names, ", ") + "; SELECT FROM @t_other; UPDATE @t SET n = 1; COMMIT"}})
}

func TestLockThatWasRolledBackDoesNotCountAtItsTransactionsCommit(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther().withRelations()
	buyer := s.another(1)
	for _, lock := range []string{"LOCK @t_copied", "DO 'BEGIN LOCK @t_copied; END'"} {
		s.do("BEGIN; SAVEPOINT a;" + lock + "; ROLLBACK TO a")
		buyer.do("BEGIN; SET LOCAL lock_timeout = '10s'; SELECT FROM @t_copied, @t")
		s.do("INSERT INTO @t_other VALUES (@1); COMMIT")
		buyer.do("INSERT INTO @t_other VALUES (@1); COMMIT")
	}
}

// No shard knows of the lock until the function has ended, and by then it has counted.
func TestWriterMeetsTheLockOfAFunctionThatIsStillRunning(t *testing.T) {
	s := setUp(t, withTurns).withSale().withRelations()
	buyer, brake := s.another(1), s.another(1)
	s.do(`CREATE FUNCTION @t_close() RETURNS bigint LANGUAGE plpgsql AS $$DECLARE n bigint; BEGIN
		LOCK @t_plain; SELECT count(*) INTO n FROM @t_spare; PERFORM pg_advisory_xact_lock(hashtext('@t')); RETURN n; END$$`)
	for _, begin := range bothLevels {
		buyer.do(begin + "TABLE @t_plain")
		brake.do("BEGIN; SELECT pg_advisory_xact_lock(hashtext('@t'))")
		id := s.ID()
		closed := start(func() { s.want("SELECT @t_close()", "0", "") })
		s.another(0).AwaitBlocked(id)
		s.another(0).do(begin + "TABLE @t_days; TABLE @t_view; TABLE @t_report; INSERT INTO @t_old VALUES (1); COMMIT")
		buyer.want("INSERT INTO @t_spare VALUES (1); COMMIT", "", "40001")
		buyer.send("ROLLBACK")
		brake.do("COMMIT")
		closed()
	}
}

func TestLockSeesAHolderThatMatchedNoRow(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	buyer := s.another(1)
	s.do("CREATE FUNCTION @t_share() RETURNS void LANGUAGE plpgsql AS 'BEGIN LOCK @t_plain IN SHARE MODE; END'")
	for _, c := range [][2]string{
		{"UPDATE @t_sales SET open = true WHERE id = @0 AND NOT open", "LOCK @t_sales IN SHARE MODE"},
		{"SELECT FROM @t_sales WHERE NOT open FOR UPDATE", "LOCK @t_sales IN EXCLUSIVE MODE"},
		{"DELETE FROM @t_plain", "LOCK @t_plain IN SHARE MODE"},
		{"DELETE FROM @t_plain", "CREATE INDEX ON @t_plain (id)"},
		{"DELETE FROM @t_plain", "SELECT @t_share()"},
		{"LOCK @t_plain IN ACCESS SHARE MODE", "LOCK @t_plain"},
		{"LOCK @t_plain", "LOCK @t_plain IN ACCESS SHARE MODE"},
	} {
		s.do("DELETE FROM @t_other")
		buyer.do("BEGIN;" + c[0] + "; INSERT INTO @t_other VALUES (@1)")
		s.do("BEGIN; SELECT FROM @t WHERE id = @2")
		id := s.ID()
		locked := start(func() { s.want(c[1], "", "") })
		s.another(0).AwaitBlocked(id)
		buyer.do("COMMIT")
		locked()
		if rows, code := s.send("SELECT count(*) FROM @t_other"); rows != "1" && code != "40001" {
			t.Errorf("%s, and then %s: got %q, %q", c[0], c[1], rows, code)
		}
		s.do("ROLLBACK")
	}
}

// On PostgreSQL's default level a read takes its snapshot once it has its tables, and its transaction can then write.
func TestReadThatHasWaitedForALockSeesItsHolder(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	buyer := s.another(1)
	s.do("INSERT INTO @t_sales VALUES (@1, true), (@2, true); INSERT INTO @t_plain VALUES (1)")
	const scan, wrote = "SELECT bool_or(open) FROM @t_sales", readCommitted + "INSERT INTO @t_other SELECT generate_series(1, 20)"
	for _, c := range [][3]string{
		{"SELECT", scan, "@t_sales"},
		{"BEGIN", scan, "@t_sales"},
		{readCommitted + "SELECT", scan, "@t_sales"},
		{wrote, scan, "@t_sales"},
		{wrote, scan + " LEFT JOIN @t_other USING (id)", "@t_sales"},
		{"SELECT", scan + ", @t_plain", "@t_sales"},
		{"SELECT", scan + ", @t_plain", "@t_plain"},
		{wrote, scan + ", @t_plain", "@t_sales"},
		{wrote, scan + ", @t_plain", "@t_plain"},
		{wrote, "DECLARE c CURSOR FOR SELECT open FROM @t_sales, generate_series(1, 100000); FETCH c", "@t_sales"},
		{readCommitted, "DECLARE c CURSOR FOR SELECT unnest(array_fill(open, ARRAY[100000])) FROM @t_sales WHERE id = @0; FETCH c; CLOSE c", "@t_sales"},
	} {
		begin, read := c[0], c[1]
		s.do("UPDATE @t_sales SET open = true")
		buyer.do("BEGIN;" + read + "; ROLLBACK") // or the lock would already stop its description
		buyer.do(begin)
		s.do("BEGIN; LOCK " + c[2] + "; UPDATE @t_sales SET open = false")
		var open, code string
		asked := start(func() { open, code = buyer.send(read) })
		s.another(0).awaitBlocked()
		s.do("COMMIT")
		if asked(); code == "" {
			_, code = buyer.send("INSERT INTO @t_other VALUES (@1); COMMIT")
		}
		if open != "f" || code != "" {
			t.Errorf("%q: got %q, %q", c, open, code)
		}
		buyer.send("ROLLBACK")
	}
}

// PostgreSQL would make this read wait. Here it gets the old rows.
func TestWriterThatReadsDuringARefreshRestarts(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther().withRelations()
	buyer := s.another(1)
	order := func(code string) {
		t.Helper()
		buyer.want("BEGIN; TABLE @t_report", "1", "")
		buyer.want("INSERT INTO @t_other VALUES (@1); COMMIT", "", code)
		buyer.send("ROLLBACK")
	}
	s.do("BEGIN; SAVEPOINT a; REFRESH MATERIALIZED VIEW @t_report")
	order("40001")
	s.do("ROLLBACK TO a")
	order("")
	s.do("ROLLBACK; REFRESH MATERIALIZED VIEW @t_report")
	order("")
}

// A lock that is spelled out lasts, so lockers wait for its transaction and cannot restart it.
func TestLockInAccessShareModeKeepsLockersWaiting(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	buyer := s.another(1)
	for _, begin := range bothLevels {
		s.do("BEGIN; LOCK @t_sales; DELETE FROM @t_other; COMMIT")
		buyer.do(begin + "LOCK @t_sales IN ACCESS SHARE MODE;" + readSale)
		counted := start(func() { s.want("BEGIN; LOCK @t_sales; SELECT count(*) FROM @t_other", "1", "") })
		s.another(0).awaitBlocked()
		buyer.do("INSERT INTO @t_other VALUES (@1); COMMIT")
		counted()
		s.do("COMMIT")
	}
}

// These reach their shards without the relation that PostgreSQL would lock, or never run the step that would.
func TestRewrittenStatementsKeepTheirLocks(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther().withRelations()
	buyer := s.another(1)
	s.do("CREATE VIEW @t_total AS SELECT count(*) FROM @t_sales")
	// meets runs steps, and reports whether one has had to wait for a lock or was restarted.
	meets := func(by *session, steps ...string) bool {
		for _, step := range steps {
			if _, code := by.send(step); code != "" {
				return code == "55P03" || code == "40001"
			}
		}
		return false
	}
	const brief, order = "SET LOCAL lock_timeout = '200ms';", "INSERT INTO @t_other VALUES (@1); COMMIT"
	for _, begin := range bothLevels {
		for _, read := range []string{"TABLE @t_total", "SELECT FROM @t_total, @t_plain", "SELECT FROM @t, @t_total"} {
			buyer.do(read)
			s.do(begin + "CREATE OR REPLACE VIEW @t_total AS SELECT count(*) FROM @t_sales; SELECT FROM @t_other")
			if !meets(buyer, begin+brief+read, order) {
				t.Errorf("%s %s has passed the view's lock", begin, read)
			}
			buyer.send("ROLLBACK")
			s.do("ROLLBACK")
		}
		for _, write := range []string{
			"INSERT INTO @t_sales SELECT id FROM @t_plain",
			"UPDATE @t_sales SET open = false WHERE id IN (SELECT n FROM @t WHERE n < 0)",
			"UPDATE @t_sales SET id = id + 1 WHERE open IS NULL",
			"DELETE FROM @t_sales WHERE id = ANY ('{}'::int[])",
			"DELETE FROM @t_sales WHERE id = (SELECT min(id) FROM @t_plain)",
			"SELECT FROM @t_sales WHERE open IS NULL ORDER BY id LIMIT 1 FOR UPDATE",
		} {
			buyer.do(begin + write)
			if !meets(s, begin+brief+"LOCK @t_sales IN EXCLUSIVE MODE; COMMIT") && !meets(buyer, order) {
				t.Errorf("%s a lock has passed %s", begin, write)
			}
			buyer.send("ROLLBACK")
			s.send("ROLLBACK")
		}
	}
}

func TestRetryWaitsForTheRefreshThatHasFailedIt(t *testing.T) {
	s := setUp(t, withTurns).withSale().withRelations()
	buyer := s.another(1)
	s.do("BEGIN; REFRESH MATERIALIZED VIEW @t_report")
	id := buyer.ID()
	copied := start(func() { buyer.want("INSERT INTO @t_spare TABLE @t_report", "", "") })
	s.another(0).AwaitBlocked(id)
	s.do("COMMIT")
	copied()
	s.want("TABLE @t_spare", "1", "")
}

// Such commits take real locks on what they have read.
func TestCommitBesideCodeThatMayLockTables(t *testing.T) {
	s := setUp(t, withTurns).withSale().withRelations()
	buyer, brake, migration := s.another(1), s.another(1), s.another(0)
	s.do(`CREATE ROLE @t_owner; GRANT @t_owner TO CURRENT_USER; GRANT CREATE ON SCHEMA public TO @t_owner; GRANT SELECT (id) ON @t_plain TO @t_owner;
		CREATE VIEW @t_granted AS TABLE @t_plain; ALTER VIEW @t_granted OWNER TO @t_owner;
		CREATE FUNCTION @t_later(really bool) RETURNS void LANGUAGE sql AS $$SELECT pg_advisory_xact_lock(hashtext('@t')); SELECT @t_lock(really)$$`)
	brake.do("BEGIN; SELECT pg_advisory_xact_lock(hashtext('@t'))")
	id := s.ID()
	ended := start(func() { s.want("SELECT @t_later(true)", "", "") })
	migration.AwaitBlocked(id)

	buyer.do("BEGIN; TABLE @t_granted")
	buyer.do("INSERT INTO @t_spare VALUES (1); COMMIT")

	buyer.do("BEGIN; TABLE @t_plain")
	migration.do("BEGIN; ALTER TABLE @t_plain ADD c int")
	buyer.do("INSERT INTO @t_spare VALUES (1); COMMIT")
	migration.do("ROLLBACK")
	brake.do("COMMIT")
	ended()
}
