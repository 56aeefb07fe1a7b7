package transactions

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// plain makes @t_plain, a table on shard 0 with the rows (1, 0) to (100, 0).
func (s *session) plain() {
	s.do("CREATE TABLE @t_plain (id int PRIMARY KEY, n int); INSERT INTO @t_plain SELECT generate_series(1, 100), 0")
}

// behind sends a batch that has to wait for a change, which then commits.
func (s *session) behind(change, batch string) (rows, code string) {
	other := s.another(1)
	s.do("BEGIN; " + change)
	wait := start(func() { rows, code = other.send(batch) })
	s.another(0).Await("t", "SELECT count(*) > 0 FROM sluice.lock_waits")
	s.do("COMMIT")
	wait()
	return rows, code
}

func TestCodeThatHasSentOutputSeesTheDistributionThatItWaitsFor(t *testing.T) {
	for name, call := range map[string]string{
		"block":      "DO $$ BEGIN UPDATE @t_plain SET n = 1; END $$",
		"notice":     "CALL @t_job()",
		"in a block": "BEGIN; CALL @t_job(); COMMIT",
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			s.plain()
			s.do("CREATE PROCEDURE @t_job() LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'starting'; UPDATE @t_plain SET n = 1; END $$")
			// Planned again, the code calls for the rows of all shards.
			if _, code := s.behind("SELECT create_distributed_table('@t_plain', 'id')", call); code != "" || s.do("SELECT sum(n) FROM @t_plain") != "100" {
				t.Errorf("the call ended with %q, and changed %s of 100 rows", code, s.do("SELECT sum(n) FROM @t_plain"))
			}
		})
	}
}

func TestCodeThatHasSentOutputFindsTheRowsOfARewrittenTable(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE FUNCTION @t_get(k int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'get'; RETURN (SELECT n FROM @t WHERE id = k); END $$;
		CREATE FUNCTION @t_add(k int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'add'; UPDATE @t SET n = n + 1 WHERE id = k; END $$`)
	if rows, code := s.behind("ALTER TABLE @t ALTER n TYPE bigint", "SELECT @t_get(@1)"); rows != "0" || code != "" {
		t.Errorf("the read gave %q, %q", rows, code)
	}
	if _, code := s.behind("ALTER TABLE @t ALTER n TYPE int", "BEGIN; SELECT @t_add(@1); COMMIT"); code != "" {
		t.Errorf("the write gave %q", code)
	}
	s.want(values, "0 1 0", "")
}

func TestNoReaderFindsATableEmptyThatCodeHasRefilled(t *testing.T) {
	for name, emptied := range map[string]string{"table": "@t_plain", "partition": "@t_part"} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			if name == "table" {
				s.plain()
			} else {
				s.do(`CREATE TABLE @t_plain (id int, n int) PARTITION BY RANGE (id); CREATE TABLE @t_part PARTITION OF @t_plain DEFAULT;
					INSERT INTO @t_plain SELECT generate_series(1, 100), 0`)
			}
			s.do("CREATE PROCEDURE @t_refill() LANGUAGE plpgsql AS $$ BEGIN TRUNCATE " + emptied + "; INSERT INTO @t_plain SELECT generate_series(1, 100), 0; END $$")
			older, bystander := s.another(1), s.another(1)
			older.do("BEGIN; " + values)
			bystander.do("BEGIN; " + values)
			s.do("CALL @t_refill()")
			older.want("SELECT count(*) FROM @t_plain", "", "40001")
			bystander.want(values, "0 0 0", "")
			older.do("ROLLBACK")
			bystander.do("COMMIT")

			// The function comes to the table late, so the read cannot be put off until the lock is free.
			s.do("CREATE FUNCTION @t_count() RETURNS bigint STABLE LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'count'; RETURN (SELECT count(*) FROM @t_plain); END $$")
			if rows, code := s.behind("CALL @t_refill()", "SELECT @t_count()"); rows != "100" || code != "" {
				t.Errorf("the read that waited gave %q, %q", rows, code)
			}
		})
	}
}

func TestDDLElsewhereEndsNoExportWhoseFunctionUsesNoTable(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`INSERT INTO @t SELECT generate_series(1001, 21000), 0;
		CREATE FUNCTION @t_label(i int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN repeat('x', 3000) || i; END $$`)
	rows, err := s.Query(t.Context(), s.names.Replace("SELECT @t_label(id) FROM @t"))
	testcluster.Check(t, err)
	rows.Next()
	s.another(1).do("CREATE VIEW @t_view AS SELECT 1")
	got := 1
	for rows.Next() {
		got++
	}
	if got != 20003 || rows.Err() != nil {
		t.Errorf("%d rows came, and %v", got, rows.Err())
	}
}

func TestHarmlessDDLEndsNoExportWhoseFunctionReadsATable(t *testing.T) {
	s := setUp(t, withTurns).withRate()
	s.do("INSERT INTO @t SELECT generate_series(1001, 21000), 0")
	other := s.another(1)
	t.Cleanup(func() { other.do("DROP VIEW @t_view") })
	rows, err := s.Query(t.Context(), s.names.Replace("SELECT repeat('x', 3000) || @t_rate() FROM @t"))
	testcluster.Check(t, err)
	rows.Next()
	other.do("CREATE VIEW @t_view AS SELECT id FROM @t")
	other.do("COMMENT ON VIEW @t_view IS 'new'")
	other.do("GRANT SELECT ON @t_view TO PUBLIC")
	other.do("CREATE FUNCTION @t_unrelated() RETURNS int LANGUAGE sql RETURN 1")
	got := 1
	for rows.Next() {
		got++
	}
	if got != 20003 || rows.Err() != nil {
		t.Errorf("%d rows came, and %v", got, rows.Err())
	}
}

func TestAReplacedFunctionBesideAnExportWhoseFunctionReadsATable(t *testing.T) {
	s := setUp(t, withTurns).withRate()
	s.do(`INSERT INTO @t SELECT generate_series(1001, 21000), 0;
		CREATE FUNCTION @t_label(i int) RETURNS text STABLE LANGUAGE plpgsql AS $$ BEGIN RETURN repeat('x', 3000) || i || @t_rate(); END $$;
		CREATE FUNCTION @t_unrelated() RETURNS int LANGUAGE sql RETURN 0`)
	rows, err := s.Query(t.Context(), s.names.Replace("SELECT @t_label(id) FROM @t"))
	testcluster.Check(t, err)
	rows.Next()
	s.another(1).do("CREATE OR REPLACE FUNCTION @t_unrelated() RETURNS int LANGUAGE sql RETURN 1")
	for rows.Next() {
	}
	testcluster.KnownBug(t, "replaced-function-ends-export", testcluster.SQLState(rows.Err()) == "40001")
}

func TestAFunctionIsReplacedByOneThatReadsDuringAnExport(t *testing.T) {
	s := setUp(t, withTurns).withPlainRate()
	s.do(`INSERT INTO @t SELECT generate_series(1001, 41000), 0;
		CREATE FUNCTION @t_inner() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
		CREATE FUNCTION @t_outer(i int) RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN
			IF i > 40000 THEN RETURN @t_inner() * cbrt(1); END IF; -- planning this reads the catalog
			RETURN 1; END'`)
	rows, err := s.Query(t.Context(), s.names.Replace("SELECT @t_outer(id), repeat('x', 3000) FROM @t"))
	testcluster.Check(t, err)
	rows.Next()
	s.another(1).do("CREATE OR REPLACE FUNCTION @t_inner() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM @t_plain); END'")
	wrong := 0
	for rows.Next() {
		var n int64
		if testcluster.Check(t, rows.Scan(&n, nil)); n != 1 {
			wrong++
		}
	}
	if err := rows.Err(); wrong > 0 || err != nil && testcluster.SQLState(err) != "40001" {
		t.Errorf("%d rows counted another shard's empty table, and then %v", wrong, rows.Err())
	}
}
