package schema_test

import "testing"

// reader makes a role that may only look into the test's schema, and returns its session. Views read their tables for it with their owner's rights.
func (s session) reader(t *testing.T, name string) session {
	s.Run("CREATE USER %s PASSWORD 'p'; GRANT USAGE ON SCHEMA %s TO %[1]s", name, schemaOf(t))
	own := mustLogin(t, name, "p")
	own.Run("SET search_path = " + schemaOf(t))
	return own
}

func (s session) spread() {
	s.RunEach("CREATE TABLE t AS SELECT generate_series(1, 100) k", "SELECT create_distributed_table('t', 'k')")
}

func TestRefreshTakesNoOperatorFromTheSearchPath(t *testing.T) {
	s := begin(t)
	s.spread()
	s.RunEach("CREATE MATERIALIZED VIEW m AS SELECT concat(k) AS label, k + 0.5 AS half FROM t WHERE k = 1",
		"CREATE FUNCTION concat(int) RETURNS text LANGUAGE sql RETURN 'captured'",
		"CREATE FUNCTION plus(numeric, numeric) RETURNS numeric LANGUAGE sql RETURN 0", "CREATE OPERATOR + (LEFTARG = numeric, RIGHTARG = numeric, FUNCTION = plus)")
	defer s.Run("DROP FUNCTION plus CASCADE")
	s.RunEach("REFRESH MATERIALIZED VIEW m", "SET search_path = "+schemaOf(t)+", pg_catalog")
	s.refuses("REFRESH MATERIALIZED VIEW m")
	s.Want("1|1.5", "TABLE m")
}

func TestRefreshOfAViewThatAnotherGatewayHasReplaced(t *testing.T) {
	s, other := begin(t), open(t, 1)
	s.spread()
	for range 3 {
		s.Run("CREATE MATERIALIZED VIEW m AS SELECT count(*) FROM t WITH NO DATA")
		other.Run("REFRESH MATERIALIZED VIEW m")
		s.Want("100", "TABLE m")
		s.Run("DROP MATERIALIZED VIEW m; CREATE MATERIALIZED VIEW m AS SELECT sum(k) FROM t WITH NO DATA")
		other.Run("REFRESH MATERIALIZED VIEW m")
		s.Want("5050", "TABLE m")
		s.Run("DROP MATERIALIZED VIEW m")
		other.Run("SELECT FROM t")
	}
}

func TestACallersWithQueryReplacesNoCatalogInAView(t *testing.T) {
	s := begin(t)
	reader := s.reader(t, "member")
	s.RunEach("CREATE TABLE pay (k int, team name)", "SELECT create_distributed_table('pay', 'k')", "INSERT INTO pay VALUES (1, 'member'), (2, 'board')",
		`CREATE VIEW own WITH (security_barrier) AS WITH me AS (SELECT rolname FROM pg_roles WHERE rolname = current_user)
			SELECT team FROM pay WHERE team IN (TABLE me)`,
		"CREATE VIEW known WITH (security_barrier) AS SELECT team FROM pay WHERE team IN (SELECT rolname FROM pg_roles)",
		"GRANT SELECT ON own, known TO member")
	const forged = "WITH pg_roles AS (SELECT 'board'::name AS rolname), me AS (TABLE pg_roles) "
	reader.Want("member", forged+"TABLE own")
	reader.Want("member", forged+"TABLE known")
}

func TestATemporaryTableReplacesNoTypeInAView(t *testing.T) {
	s := begin(t)
	reader := s.reader(t, "counter")
	s.RunEach("CREATE TABLE cards (k int, card varchar(9), spare varchar(9))", "SELECT create_distributed_table('cards', 'k')",
		"INSERT INTO cards SELECT generate_series(1, 20), 'hidden', 'x'",
		"CREATE VIEW doubles AS SELECT count(*) FROM cards WHERE card = spare", "GRANT SELECT ON doubles TO counter")
	reader.Want("0", "TABLE doubles")
	reader.RunEach("BEGIN", "CREATE TEMP TABLE scratch (v int)")
	reader.Want("0", "TABLE doubles")
	reader.RunEach("CREATE TEMP TABLE text (v int)")
	reader.refuses("TABLE doubles")
	reader.Run("ROLLBACK")
}

func TestAViewMayCallAFunctionThatWasOverloadedBeforeIt(t *testing.T) {
	s := begin(t)
	s.spread()
	s.RunEach("CREATE FUNCTION label(anyelement) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT $1::text'",
		"CREATE FUNCTION label(boolean) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'yes'", "CREATE VIEW report AS SELECT label(sum(k)), label(true) AS other FROM t",
		"CREATE VIEW total AS SELECT label(sum(k)) FROM t")
	s.Want("5050|yes|5050", "SELECT * FROM report, total")
	s.Run("CREATE FUNCTION label(bigint) RETURNS text LANGUAGE sql IMMUTABLE RETURN 'captured'")
	s.refuses("TABLE total")
}

// A dump refreshes under an empty search path.
func TestRefreshNeedsNoPathToAnOperatorThatIsWrittenOut(t *testing.T) {
	s := begin(t)
	s.spread()
	s.RunEach("CREATE TYPE mood AS ENUM ('glad')", "CREATE FUNCTION same(int, mood) RETURNS bool LANGUAGE sql IMMUTABLE RETURN $1 = 7",
		"CREATE OPERATOR = (LEFTARG = int, RIGHTARG = mood, FUNCTION = same)",
		"CREATE MATERIALIZED VIEW written AS SELECT sum(k) FROM t JOIN t u USING (k) WHERE k = 'glad'::mood",
		"CREATE MATERIALIZED VIEW implied AS SELECT sum(nullif(k, 'glad'::mood)) FROM t WHERE k = 'glad'::mood OR k < 3", "SET search_path = ''")
	defer s.Run("DROP FUNCTION %s.same CASCADE", schemaOf(t))
	s.Want("7", "REFRESH MATERIALIZED VIEW %s.written; TABLE %[1]s.written", schemaOf(t))
	s.refuses("REFRESH MATERIALIZED VIEW " + schemaOf(t) + ".implied")
}
