package schema_test

import (
	"testing"
)

func TestABlockHidesNoReadBesideARebuild(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d (k int PRIMARY KEY, v int)", "CREATE INDEX ON d (v)", "SELECT create_distributed_table('d', 'k')", "INSERT INTO d SELECT generate_series(1, 100)")
	for _, rebuild := range []string{"REINDEX TABLE d", "REINDEX INDEX d_pkey", "CLUSTER d USING d_pkey"} {
		s.refuses(inBlock("CREATE VIEW keys AS SELECT k FROM d", rebuild, "IF (SELECT count(*) FROM keys) < 60 THEN ALTER TABLE d ADD small bool; END IF", "DROP VIEW keys"))
		s.Run(inBlock("CREATE VIEW keys AS SELECT k FROM d", rebuild, "DROP VIEW keys"))
	}
	s.refuses(inBlock("CREATE FUNCTION keys() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM d'", "REINDEX TABLE d",
		"IF keys() < 60 THEN ALTER TABLE d ADD small bool; END IF", "DROP FUNCTION keys"))
	s.Want("1|", "SELECT * FROM d WHERE k = 1")
}

func TestABlocksOwnFunctionGetsTheTransactionsTime(t *testing.T) {
	helpers := []string{
		"CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE plpgsql AS 'BEGIN RETURN CURRENT_TIMESTAMP; END'",
		"CREATE FUNCTION stamp() RETURNS timestamptz STABLE LANGUAGE sql AS $f$ SELECT 'now'::timestamptz $f$",
		"CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE sql RETURN CURRENT_TIMESTAMP",
	}
	eachForm(t, func(s session, form func(...string) string) {
		s.Run("ALTER TABLE d ADD a timestamptz")
		for _, helper := range helpers {
			s.RunEach("BEGIN", form(helper, "ALTER TABLE d ALTER a TYPE timestamptz USING stamp()", "ALTER TABLE d ADD b timestamptz DEFAULT stamp()"))
			s.Want("30", "SELECT count(*) FROM d WHERE a = now() AND b = now()")
			s.RunEach("ROLLBACK", "BEGIN", form(helper, "ALTER TABLE d ALTER a TYPE timestamptz USING stamp()", "DROP FUNCTION stamp"))
			s.Want("30", "SELECT count(*) FROM d WHERE a = now()")
			s.Run("ROLLBACK")
		}
	})
}

// The gateway cannot rewrite such a function before it runs.
func TestAFunctionFromAStringFillsNoRowsFromAShardsClock(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d (k int, a timestamptz)", "SELECT create_distributed_table('d', 'k')", "INSERT INTO d SELECT generate_series(1, 30)")
	helper := "EXECUTE format('CREATE FUNCTION stamp() RETURNS timestamptz LANGUAGE sql AS %L', 'SELECT CURRENT_TIMESTAMP')"
	s.refuses(inBlock(helper, "ALTER TABLE d ALTER a TYPE timestamptz USING stamp()"), inBlock(helper, "ALTER TABLE d ADD b timestamptz DEFAULT stamp()"))
	s.Run(inBlock(helper, "ALTER TABLE d ADD b int DEFAULT 1 + 1, ALTER k TYPE bigint"))
}

func TestAValueThatABlockMakesIsTheSameOnAllShards(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TABLE d AS SELECT generate_series(1, 30) k, 'same' AS email", "CREATE TABLE r AS SELECT 1 AS id",
		"SELECT create_distributed_table('d', 'k'), create_reference_table('r')",
		inBlock("EXECUTE format('ALTER TABLE d ALTER email TYPE text USING md5(email || %L)', gen_random_uuid())"),
		inBlock("EXECUTE format('ALTER TABLE r ADD batch text DEFAULT %L', gen_random_uuid())", "ALTER TABLE r ALTER batch DROP DEFAULT"))
	s.Want("1|1", "SELECT count(DISTINCT email), count(DISTINCT batch) FROM d, r")
}
